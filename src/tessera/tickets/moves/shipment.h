#pragma once

#include <map>

#include "tessera/tickets/moves/mover_ports.h"

namespace tessera::moves {

struct MoveLimits {
  // What a group sends for all its moves together. The end of a move does not wait for this.
  size_t bytes_per_s = 64 * kMiB;
  size_t window_bytes = 2 * kMiB;  // Unanswered, also for all together.
  size_t piece_bytes = 48 * kKiB;  // It fits a body of the usual size.
  size_t moves = 8;                // At once.
  // The move of a smaller event mostly waits for its steps' commits, so it counts as an eighth.
  size_t small_bytes = 256 * kKiB;
  // Well over a change of leader.
  Duration patience = 8s;
};

// What a pace lets go at once after a pause.
constexpr Duration kBurst = 2ms;

// Sends one attempt's copy to its target, and has the source freeze the event once little is left.
class Shipment : public std::enable_shared_from_this<Shipment> {
 public:
  // It sends Open at its first poll. The attempt's Claim was sent at `claimed`. `blank` is what
  // all its steps have in common.
  Shipment(MoverPorts& ports, const MoveLimits& limits, api::MoveStep blank, Open open,
           GroupId target, Instant claimed, Instant now);

  // When it next needs a round, or kNever.
  [[nodiscard]] Instant round_due() const;
  [[nodiscard]] inventory::CopyStage stage() const { return stage_; }  // Of that round.
  // When its next piece may go, unless the event is freezing. kNever without a round.
  [[nodiscard]] Instant piece_due() const { return round_ ? piece_due_ : kNever; }
  // As Custody::next_round gave it.
  void take(std::optional<Round> round, Instant now);
  // Sends the round's next piece, and returns its size. 0 if there is none. It may wait for the
  // disk.
  size_t send_piece(Instant now);
  // Sends again what was lost. Returns when to poll again.
  Instant poll(Instant now);

  [[nodiscard]] bool freezing() const { return freezing_; }
  // The source's time that the target was last given is from no earlier than this.
  [[nodiscard]] Instant timed() const { return timed_; }
  [[nodiscard]] size_t unanswered_bytes() const { return unanswered_bytes_; }
  // With either of these it is over. The verdict is the target's.
  [[nodiscard]] const std::optional<api::StepTaken>& verdict() const { return verdict_; }
  [[nodiscard]] api::MoveProblem failure() const { return failure_; }

 private:
  struct Letter {
    GroupId to = 0;
    Bytes step;
    Instant due;  // kNever while it is on its way.
  };
  // Letters by number: the pieces, and these two.
  static constexpr int64_t kOpen = -2;
  static constexpr int64_t kFreeze = -1;

  void post(int64_t number, GroupId to, const Step& step, Instant now);
  void send(int64_t number, Letter& letter);
  void on_answer(int64_t number, const std::optional<api::StepTaken>& answer);
  void end_round(Instant now);
  // Whether the round so far is clearly smaller than the last.
  [[nodiscard]] bool gains(Instant now) const;

  MoverPorts& ports_;
  const MoveLimits& limits_;
  api::MoveStep blank_;
  Attempt attempt_;
  GroupId target_;
  std::vector<api::GroupNames> source_;
  Instant timed_;

  std::map<int64_t, Letter> letters_;
  size_t unanswered_bytes_ = 0;
  Instant now_;
  Instant heard_;  // From the target, or when nothing was awaited from it.
  bool answered_ = false;

  std::optional<Round> round_;
  inventory::CopyStage stage_ = inventory::CopyStage::kBulk;
  uint64_t rounds_ = 0;  // Since the image, once that has gone.
  Instant round_began_;
  uint64_t round_bytes_ = 0;
  uint64_t crates_ = 0;  // That this round has packed.
  uint64_t bytes_to_beat_ = UINT64_MAX;
  Instant losing_since_ = kNever;  // No round has gained on the event since then.
  Instant piece_due_;
  Instant paused_until_;
  Duration
      load_allowance_{};  // How much longer answers may take, while the target loads the image.
  Bytes crate_;
  size_t crate_sent_ = 0;
  int64_t pieces_ = 0;
  int64_t whole_pieces_ = 0;         // Through the round that loads the copy.
  int64_t bulk_pieces_ = INT64_MAX;  // Later ones are urgent.
  bool freezing_ = false;
  bool complete_ = false;

  std::optional<api::StepTaken> verdict_;
  api::MoveProblem failure_ = api::MoveProblem::kNone;
};

}  // namespace tessera::moves
