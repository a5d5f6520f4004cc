// The production service under a small, crowded on-sale, verified by the benchmark's checker.
#pragma once

#include <map>

#include "sim/harness/workload.h"
#include "tessera/tickets/api/command.h"
#include "tessera/tools/check/checker.h"

namespace tessera::sim {

class Tickets final : public Workload {
 public:
  using EntryTimes = std::map<Index, EntryStart>;

  static constexpr api::EventId kEvent = api::event_id(1, 0);
  // The first of a row that next() never asks for.
  static constexpr api::SeatNumber kSpareSeat = 144;

  static constexpr std::string_view kSecret = "the simulator's secret";
  // Sees a replica's state after each entry.
  using Watcher = std::function<void(Index, moves::Custody&)>;

  explicit Tickets(Duration hold_time, GroupId group = 0, Watcher watcher = {})
      : hold_time_(hold_time), group_(group), watcher_(std::move(watcher)) {}

  // An operation on kEvent, without an ID or a payload.
  static Operation operation(const api::Command& command);
  static Operation creation(Duration hold_time, UnixMs opens_at = 0);

  std::unique_ptr<StateMachine> open(std::shared_ptr<state::Backend> backend) override;
  [[nodiscard]] std::optional<Operation> opening() const override { return creation(hold_time_); }
  Operation next(Random& random) override;
  void learn(const Attempt& answered) override;
  void verify(const History& history) const override;
  api::Command next_command(Random& random);
  // The same as verify, for several groups.
  static void verify(const History& history, check::Background background);
  // The gaps and the steps back in this group's log, by its times. For a shorter gap it goes by
  // the leader's flag, which the oracle checks.
  [[nodiscard]] std::vector<api::Standstill> standstills() const;

 private:
  Duration hold_time_;
  GroupId group_;
  Watcher watcher_;
  EntryTimes entry_times_;  // As any replica applied them.
  // Only its own, so that it leaves alone what a script buys.
  std::vector<api::HoldId> holds_{{1}};
  std::vector<api::OrderId> orders_{0};
};

}  // namespace tessera::sim
