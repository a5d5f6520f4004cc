#pragma once

#include <deque>
#include <set>

#include "tessera/tickets/moves/mover_ports.h"
#include "tessera/tickets/moves/plan.h"

namespace tessera::moves {

// Settles a group that has lost part of its log. In one round it has every group bar the earlier
// generations, reads their stakes, and takes the steps that follow from those. If any step fails it
// begins a new round. So it keeps nothing that must last, and any number may run at once.
class Settler {
 public:
  Settler(GroupId group, MoverPorts& ports) : group_(group), ports_(ports) {}

  // Call after any completion. Returns when to poll again.
  Instant poll(const Agenda& agenda, Instant now);
  [[nodiscard]] Instant began() const { return began_; }
  // The group that last failed to answer, until it does.
  [[nodiscard]] std::optional<GroupId> silent() const { return silent_; }

 private:
  struct Sitting {
    Uid pass;
    Survey survey;
    std::set<GroupId> awaited;
    std::map<GroupId, Account> accounts;
    std::optional<std::vector<Stake>> stakes;  // Read under `survey`.
    std::deque<std::pair<GroupId, Step>> steps;
    bool reopens = false;
  };

  // `then` gets the answer's bytes, and returns whether it could read them.
  void send(GroupId to, const Step& step, std::function<bool(ByteView)> then);
  void give_up(Duration pause);
  void bar();
  [[nodiscard]] Survey survey() const;
  void on_accounts();
  void read(GroupId group, api::EventId after);
  void rule();
  void take_next_step();

  GroupId group_;
  MoverPorts& ports_;
  std::shared_ptr<Sitting> round_;  // Null between two. Answers to an earlier one are ignored.
  std::optional<Duration> pause_;   // From the next poll until the next round.
  Instant began_ = kNever;
  Instant due_ = Instant::min();
  std::optional<GroupId> silent_;
};

}  // namespace tessera::moves
