// An operator who runs the real `tessera replace`.
#pragma once

#include "sim/harness/fiber.h"
#include "sim/harness/node.h"
#include "tessera/replication/succession/replacer.h"

namespace tessera::sim {

// Its calls pass through partitions, as an operator's do through injected faults, but some are
// lost. To destroy it is to interrupt the command.
class Replacing final : private succession::ReplacerPorts {
 public:
  using Seat = succession::Seat;
  // The machine with that name, if there is one.
  using Machines = std::function<Node*(const std::string& name)>;

  Replacing(Scheduler& scheduler, Machines machines, std::vector<std::string> listed,
            std::vector<Seat> successors, succession::Replacer::IfAbsent if_absent);

  [[nodiscard]] bool done() const { return fiber_.done(); }
  // Why it has failed, or nothing.
  [[nodiscard]] const std::string& failure() const { return failure_; }

 private:
  using Command = std::function<std::string(replica::Replica&)>;

  Instant now() override { return scheduler_.now(); }
  UnixMs wall_clock() override { return true_time(now()); }
  uint64_t draw() override { return random_.next(); }
  void pause(Duration time) override { fiber_.sleep(time); }
  void say(std::string_view line) override { scheduler_.trace(1, "replace: {}", line); }

  std::vector<succession::Sighting> look(const std::vector<Seat>& seats, Duration timeout) override;
  std::string tutor(const std::vector<Seat>& seats, const Replacement& replacement,
                    Duration timeout) override;
  std::string replace(const Seat& leader, const Replacement& replacement,
                      Duration timeout) override;
  void hand_over(const Seat& leader, Duration timeout) override;
  void record(const Seat& /*seat*/) override {}

  Node* reach(const Seat& seat);
  std::string call(const std::vector<Seat>& seats, Duration timeout, const Command& command);

  Scheduler& scheduler_;
  Machines machines_;
  Random random_{scheduler_.random().next()};
  std::string failure_;
  Fiber fiber_;
};

}  // namespace tessera::sim
