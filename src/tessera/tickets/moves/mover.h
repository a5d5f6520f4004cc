#pragma once

#include "tessera/tickets/moves/settler.h"
#include "tessera/tickets/moves/shipment.h"

namespace tessera::moves {

// Carries out what a group's log says is to be moved, and clears up what others left unfinished.
// Each replica runs one. Safety does not depend on which leads: any number may do so.
// It has no sockets, clocks or threads, and one thread drives it.
class Mover {
 public:
  enum class Role : uint8_t {
    kLeads,
    // It only settles a frozen event, enlists or sends a bequest, if the leader's is slow. That one
    // may lack a path, or have an old cluster file.
    kAssists,
  };
  // A freeze lasts a few commits. This leaves time to end it within the bound on a failover.
  static constexpr Duration kAssistAfter = 1500ms;
  // What has waited this long for another group is reported.
  static constexpr Duration kStalledAfter = 3s;
  // Its client counts as this many in a full group. With one client's share among fifty, the copy
  // of a busy event would never catch up.
  static constexpr uint8_t kWindows = 4;

  // `name` is not 0, and no other mover has had it.
  Mover(GroupId group, uint64_t name, Role role, MoveLimits limits, MoverPorts& ports);

  // Call after any completion. Returns when to poll again. It may wait for the disk.
  // While `log_rests`, no entry changes the state.
  Instant poll(Instant now, bool log_rests = false);
  // As of its last look at the state, and without the transits.
  [[nodiscard]] const Agenda& agenda() const { return agenda_; }

 private:
  // One step at a time, each sent again until it is answered.
  struct Errand {
    bool busy = false;
    Instant due;
    int silences = 0;  // In a row.
  };
  struct Job {
    Agenda::Transit transit;
    Instant changed;
    Instant claimed;
    Instant frozen = kNever;  // When this mover first saw it so.
    std::shared_ptr<Shipment> shipment;
    bool shipped = false;
    std::optional<api::StepTaken> verdict;
    api::MoveProblem failure = api::MoveProblem::kNone;
    Errand errand;
    std::map<GroupId, Errand> questions;  // Whether the frozen event has arrived.
  };
  // A group that may send callers here.
  struct Partner {
    std::vector<std::string> told;  // This group's names.
    Errand errand;
  };
  struct Visit;

  void visit();
  void follow(Visit& visit);
  void end_job(const Job& job);
  void run(const std::shared_ptr<Errand>& errand, GroupId to, const Step& step,
           std::function<void(const api::StepTaken&)> then = {});
  // Returns false if the group's log has all that the heir's answer to an Enlist tells.
  bool log_briefing(ByteView answer);
  // What it counts for among the moves under way.
  [[nodiscard]] double weight_of(const Job& job) const;
  void send_off(const std::shared_ptr<Job>& job, double& under_way);
  void settle(const std::shared_ptr<Job>& job);
  // Returns false once the heir has them all.
  bool send_refusals();
  void tend_group();
  void tell_partners();
  [[nodiscard]] std::vector<std::string> stalls() const;
  // Itself too, but none that is retired.
  [[nodiscard]] std::vector<GroupId> known_groups() const;
  Instant send_pieces();
  [[nodiscard]] api::GroupNames names_of(GroupId group) const;
  [[nodiscard]] bool is_retired(GroupId group) const;

  GroupId group_;
  uint64_t name_;
  Role role_;
  MoveLimits limits_;
  MoverPorts& ports_;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();
  Instant now_;

  Agenda agenda_;
  std::map<api::EventId, std::shared_ptr<Job>> jobs_;
  bool visiting_ = false;
  bool warned_ = false;  // That the group is unheard.
  Instant visited_ = Instant::min();
  Instant eager_until_;  // A step was taken, and this replica's state is about to show it.
  Instant paced_until_;
  size_t turn_ = 0;

  std::shared_ptr<Errand> errand_ = std::make_shared<Errand>();  // For the group as a whole.
  // While a backup keeps the copies of events that have left, only one at a time asks to go.
  std::shared_ptr<Errand> kept_errand_ = std::make_shared<Errand>();
  uint64_t noted_arrivals_ = 0;
  std::optional<api::EventId> bequeathed_ = 0;  // Absent once all is.
  std::shared_ptr<results::Remains> remains_;   // Once its group has closed.
  std::optional<Refusals> refusals_;            // The part of those that the heir is to take next.
  Instant needs_heir_ = kNever;     // When this mover first saw that the group needs the heir.
  std::optional<Enrol> enrolment_;  // The heir's answer.
  std::map<GroupId, std::shared_ptr<Partner>> partners_;
  std::optional<Settler> settler_;  // While it leads an unsettled group.
  std::vector<std::string> stalls_;
};

}  // namespace tessera::moves
