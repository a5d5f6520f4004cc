// `tessera recover`: fences a group's replicas, and founds its next generation from the best log.
#pragma once

#include "tessera/replication/ports/operator.h"
#include "tessera/replication/recovery/witnesses.h"

namespace tessera::recovery {

class RecovererPorts : public OperatorPorts {
 public:
  struct Addressed {
    std::string name;
    Call call;
  };

  // Makes the calls at once, and answers in their order. It waits about a second for silent ones.
  virtual std::vector<std::optional<Holding>> ask(const std::vector<Addressed>& calls) = 0;
  // Makes that call to every machine of the other groups.
  virtual OtherGroups call_other_groups(const Call& call) = 0;
  // The newest generation of this group that any host has heard of, and its names.
  virtual Charter ask_other_groups() = 0;
};

struct Plan {
  std::vector<std::string> listed;  // By place, as the operator's cluster file has them.
  std::vector<std::string> names;   // By place: where the group is to be.
  std::vector<std::string> others;  // More machines to ask.
  bool accept_loss = false;
  std::string from;   // The machine whose history is to stand, if there are two.
  size_t groups = 0;  // How many the operator's cluster file lists.
  // The operator has given no addresses, and so does not mean the group to move.
  bool in_place = false;
  GroupId group = 0;
  size_t counted_groups = 0;  // The operator's own word on how many there are, or 0.
};

struct Outcome {
  Generation generation{};
  bool founded = false;  // If not, the group had a leader there already.
  // The log time of the last entry that was kept, if later ones may be lost.
  std::optional<UnixMs> lost_after;
  ReplicaSet absent = 0;  // The places that are not ready.
  bool switched = false;  // The group had an older format.
  // Otherwise it can speak only for the history of the machines that it has fenced.
  bool has_witness = false;
};

// Returns once a quorum is ready at the new names. Throws std::runtime_error, with a text for the
// operator. It may be cut short anywhere, and repeated.
Outcome recover(const Plan& plan, RecovererPorts& ports);

// What the operator gives up, as a sentence without its full stop. `kept` is the time of the last
// entry that stays, if that is known.
std::string describe_loss(const Plan& plan, std::optional<UnixMs> kept);

}  // namespace tessera::recovery
