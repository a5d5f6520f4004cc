#pragma once

#include "tessera/tickets/moves/shipment.h"

namespace tessera::moves {

// Carries out what a group's log says is to be moved, and clears up what others left unfinished.
// The group's leader runs one. Safety does not depend on that: any number may run, on any replicas.
// It has no sockets, clocks or threads, and one thread drives it.
class Mover {
 public:
  // `name` is not 0, and no other mover has had it.
  Mover(GroupId group, uint64_t name, MoveLimits limits, MoverPorts& ports);

  // Call after any completion. Returns when to poll again. It may wait for the disk.
  Instant poll(Instant now);

 private:
  // One step at a time, each sent again until it is answered.
  struct Errand {
    bool busy = false;
    Instant due;
  };
  struct Job {
    Agenda::Transit transit;
    Instant changed;
    std::shared_ptr<Shipment> shipment;
    bool shipped = false;
    std::optional<api::StepTaken> verdict;
    api::MoveProblem failure = api::MoveProblem::kNone;
    Errand errand;
  };
  struct Visit;

  void visit();
  void follow(Visit& visit);
  void end_job(const Job& job);
  void run(const std::shared_ptr<Errand>& errand, GroupId to, const Step& step,
           std::function<void(api::StepTaken)> then = {});
  void send_off(const std::shared_ptr<Job>& job, size_t& under_way);
  void tend_group();
  Instant send_pieces();
  [[nodiscard]] api::GroupNames names_of(GroupId group) const;

  GroupId group_;
  uint64_t name_;
  MoveLimits limits_;
  MoverPorts& ports_;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();
  Instant now_;

  Agenda agenda_;  // Without its transits.
  std::map<api::EventId, std::shared_ptr<Job>> jobs_;
  bool visiting_ = false;
  Instant visited_ = Instant::min();
  Instant eager_until_;  // A step was taken, and this replica's state is about to show it.
  Instant paced_until_;
  size_t turn_ = 0;

  std::shared_ptr<Errand> errand_ = std::make_shared<Errand>();  // For the group as a whole.
  uint64_t noted_arrivals_ = 0;
  std::optional<api::EventId> bequeathed_ = 0;  // Absent once all is.
};

}  // namespace tessera::moves
