// `tessera replace`: moves places of one group to new machines, while the group sells.
#pragma once

#include <map>

#include "tessera/replication/ports/operator.h"
#include "tessera/replication/replica/replica.h"

namespace tessera::succession {

// Whatever runs as that place under that name.
struct Seat {
  ReplicaId place = 0;
  std::string name;  // "HOST:PORT".
};

struct Sighting {
  bool runs = false;  // Something answers there, if only that it is still starting.
  Incarnation incarnation = Incarnation::kNone;
  std::optional<replica::Report> report;
  std::string problem;  // Why there is no report.
};

// Each call asks all its seats at once, and waits for them until the timeout.
class ReplacerPorts : public OperatorPorts {
 public:
  virtual std::vector<Sighting> look(const std::vector<Seat>& seats, Duration timeout) = 0;
  // These two return the first seat's refusal, or nothing. See replica::Replica.
  virtual std::string tutor(const std::vector<Seat>& seats, const Replacement& replacement,
                            Duration timeout) = 0;
  virtual std::string replace(const Seat& leader, const Replacement& replacement,
                              Duration timeout) = 0;
  virtual void hand_over(const Seat& leader, Duration timeout) = 0;
  // The group has committed that this is where the place is.
  virtual void record(const Seat& seat) = 0;
};

// For each place in turn, it has the group tutor the successor until that has caught up. Then it
// asks the leader to take the old incarnation's vote, and waits until the successor has one. It
// keeps nothing: if it is cut short, the next run sees from the members how far the last one got.
class Replacer {
 public:
  // What to do for a successor that does not run yet, or that an older release cannot tutor.
  enum class IfAbsent : uint8_t {
    kRefuse,
    kEmptyThePlace,  // The group has one vote fewer until it has started and caught up.
  };
  // How long it goes on without any progress.
  static constexpr Duration kPatience = 10s;

  // `listed` are the group's names in the operator's cluster file.
  Replacer(ReplacerPorts& ports, std::vector<std::string> listed, IfAbsent if_absent);

  // Returns whether all the successors vote. If not, one has yet to be started. Throws
  // std::runtime_error with what stands in the way.
  bool run(std::vector<Seat> successors);

 private:
  // One place's way to its new machine.
  struct Move {
    Seat seat;
    bool has_run = false;                    // The successor has been seen.
    std::optional<std::string> first_moved;  // The place's `moved_to` at the first look.
    std::optional<Index> asked_at;           // The members' `since` when it asked for the change.
    bool recorded = false;
    // The successor has caught up if it reaches the leader's commit of a moment ago.
    Index goal{};
    Instant goal_due = Instant::min();
    Duration allowed_lag{};
    uint64_t progress = 0;
    Instant give_up_at;
    std::string obstacle;
    std::map<std::string, size_t> obstacles;  // How often each was met since the last progress.
  };

  [[nodiscard]] std::vector<Seat> seats() const;
  // Looks at the group, and at these. Returns what it saw of these.
  std::vector<Sighting> survey(const std::vector<Seat>& others);
  [[nodiscard]] const replica::Report& led() const { return *group_[leader_].report; }
  [[nodiscard]] std::string lack_of_leader() const;
  [[nodiscard]] bool can_tutor(const Sighting& successor) const;
  void await_all(const std::vector<Seat>& successors);
  [[nodiscard]] int turn_of(const Seat& successor) const;

  bool move(const Seat& successor);
  // These return whether the move is over.
  bool step(Move& move, const Sighting& successor);
  bool empty_for_absent(Move& move);
  bool await_vote(Move& move, const Sighting& successor);

  void wait_anew(Move& move);
  void note_progress(Move& move, const replica::Report& report);
  [[nodiscard]] bool has_caught_up(Move& move, const replica::Report& report);
  void tutor(Move& move, const Sighting& successor);
  void ask(Move& move, Incarnation successor);
  [[nodiscard]] Replacement replacement(const Move& move, Incarnation successor) const;
  [[nodiscard]] bool is_committed() const { return led().membership.since <= led().commit; }

  ReplacerPorts& ports_;
  std::vector<std::string> listed_;
  IfAbsent if_absent_;
  Membership members_;           // The newest committed ones that it has seen.
  std::vector<Sighting> group_;  // By place, at the last survey.
  ReplicaId leader_ = kNoReplica;
  Duration timeout_;
};

}  // namespace tessera::succession
