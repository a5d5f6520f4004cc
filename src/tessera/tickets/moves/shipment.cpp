#include "tessera/tickets/moves/shipment.h"

namespace tessera::moves {
namespace {

using api::MoveProblem;
using inventory::CopyStage;

constexpr Duration kCallTimeout = 2s;
constexpr Duration kResendAfter = 20ms;
constexpr Duration kRoundGap = 5ms;
// The event may be frozen already, and only a round finds that out.
constexpr Duration kLastRoundsGap = 1ms;
// The last round will be no longer than one that took this.
constexpr Duration kShortRound = 15ms;
// On a path so slow that none is, waiting longer gains nothing.
constexpr uint64_t kMaxRounds = 100;
// The same two for the image, whose round is what the target will have to replay.
constexpr Duration kShortStoredRound = 200ms;
constexpr uint64_t kMaxStoredRounds = 10;
// Changes cost the target's apply thread nearly as much as their requests would, and at the full
// pace they would take all its time. So they go only this much faster than the event makes them.
// Each round goes faster still, in case that was guessed too low.
constexpr size_t kCatchUpSpeed = 2;
constexpr size_t kLeastReplayWorkPerS = 16 * kMiB;
// Each round sends what changed during the last, so a move ends only if the rounds shrink. It is
// given up once they have failed to for this long, which outlasts a burst or a change of leader.
constexpr Duration kLongestLoss = 10s;
// The size of a shorter round is mostly chance, and the limits on rounds end a series of those.
constexpr Duration kTellingRound = 500ms;
// A busy target may take this many times the least that loading an image takes.
constexpr int kSlowestLoad = 50;

}  // namespace

Shipment::Shipment(MoverPorts& ports, const MoveLimits& limits, api::MoveStep blank, Open open,
                   GroupId target, Instant claimed, Instant now)
    : ports_(ports),
      limits_(limits),
      blank_(std::move(blank)),
      attempt_(open.attempt),
      target_(target),
      source_{open.source},
      timed_(claimed),
      now_(now),
      heard_(now) {
  post(kOpen, target_, std::move(open), now);
}

void Shipment::post(int64_t number, GroupId to, const Step& step, Instant now) {
  if (letters_.empty()) heard_ = now;
  const Letter& letter = letters_[number] = {to, encode(step), now};
  unanswered_bytes_ += letter.step.size();
}

void Shipment::send(int64_t number, Letter& letter) {
  letter.due = kNever;
  api::MoveStep step = blank_;
  step.step = letter.step;
  step.can_wait = number >= 0 && number < bulk_pieces_;
  // A target that refuses the attempt sends callers here too.
  if (number == kOpen) step.groups = source_;
  ports_.send(letter.to, std::move(step), kCallTimeout + load_allowance_ / 4,
              [weak = weak_from_this(), number](const std::optional<api::StepTaken>& answer) {
                if (const auto self = weak.lock()) self->on_answer(number, answer);
              });
}

void Shipment::on_answer(int64_t number, const std::optional<api::StepTaken>& answer) {
  if (!answer) return void(letters_.at(number).due = now_ + kResendAfter);
  unanswered_bytes_ -= letters_.extract(number).mapped().step.size();
  answered_ = true;
  if (number == kFreeze) {
    failure_ = answer->problem;
  } else if (answer->arrived || answer->problem != MoveProblem::kNone) {
    verdict_ = answer;
  }
}

Instant Shipment::round_due() const {
  if (round_ || complete_ || letters_.contains(kOpen)) return kNever;
  if (stage_ == CopyStage::kBulk) return now_;
  // The target answers the last piece of a large image once it has loaded it.
  if (stage_ == CopyStage::kLoad && round_bytes_ > inventory::kLargeImageBytes && !letters_.empty())
    return kNever;
  return std::max(paused_until_, round_began_ + (freezing_ ? kLastRoundsGap : kRoundGap));
}

void Shipment::take(std::optional<Round> round, Instant now) {
  if (!round)
    failure_ = stage_ != CopyStage::kBulk && now > round_began_ + 1s ? MoveProblem::kTooFast
                                                                     : MoveProblem::kInterrupted;
  round_ = std::move(round);
  round_began_ = now;
  round_bytes_ = crates_ = 0;
  load_allowance_ = round_ ? kSlowestLoad * round_->pause() : 0us;
  ++rounds_;
}

bool Shipment::gains(Instant now) const {
  // The image is no round of changes, so neither it nor the next can be compared with the last.
  if (stage_ == CopyStage::kImage || stage_ == CopyStage::kLoad) return true;
  return round_bytes_ < bytes_to_beat_ || now < round_began_ + kTellingRound;
}

void Shipment::end_round(Instant now) {
  complete_ = round_ && round_->is_last();
  if (round_) paused_until_ = now + round_->pause();
  round_.reset();
  if (gains(now)) losing_since_ = kNever;
  bytes_to_beat_ = round_bytes_ - round_bytes_ / 10;
  if (stage_ < CopyStage::kImage) {
    const bool close = now <= round_began_ + kShortStoredRound || rounds_ > kMaxStoredRounds;
    stage_ = close ? CopyStage::kImage : CopyStage::kMore;
    return;
  }
  if (stage_ == CopyStage::kImage) {
    stage_ = CopyStage::kLoad;
    rounds_ = 0;
    return;
  }
  if (std::exchange(stage_, CopyStage::kChanges) == CopyStage::kLoad) whole_pieces_ = pieces_;
  const auto answered = [&](int64_t pieces) {
    return letters_.empty() || letters_.begin()->first >= pieces;
  };
  // Its last crate is the empty one. The rest of its time went on other moves' turns.
  const bool small = crates_ <= 2 && round_bytes_ <= limits_.piece_bytes;
  const bool close = small || now <= round_began_ + kShortRound || rounds_ > kMaxRounds;
  // Once the target has loaded the event, it is alive and has little left to do.
  if (freezing_ || !close || !answered(whole_pieces_)) return;
  // A frozen event must not wait for a piece that can be shed.
  bulk_pieces_ = std::min(bulk_pieces_, pieces_);
  if (!answered(bulk_pieces_)) return;
  freezing_ = true;
  timed_ = now;
  post(kFreeze, attempt_.source, Freeze{attempt_}, now);
  send(kFreeze, letters_.at(kFreeze));
}

size_t Shipment::send_piece(Instant now) {
  if (!round_) return 0;
  if (crate_sent_ == crate_.size()) {
    // A round waits behind the source's queue of requests, and no further round would shorten that.
    if (crates_++ == 0) round_began_ = now;
    // Short of a piece, so that its last item seldom makes it two.
    crate_ = round_->pack(limits_.piece_bytes * 3 / 4);
    crate_sent_ = 0;
    const size_t per_s =
        std::max((kCatchUpSpeed + rounds_ - 1) * round_->replay_work_per_s(), kLeastReplayWorkPerS);
    piece_due_ = std::max(piece_due_, now - kBurst) + Duration(1s) * round_->replay_work() / per_s;
  }
  if (crate_.empty()) {
    end_round(now);
    return 0;
  }
  const size_t size = std::min(crate_.size() - crate_sent_, limits_.piece_bytes);
  const ByteView bytes =
      ByteView(crate_).subspan(std::exchange(crate_sent_, crate_sent_ + size), size);
  round_bytes_ += size;
  if (!freezing_ && !gains(now)) {
    // All of this round was in vain, though that shows only near its end.
    losing_since_ = std::min(losing_since_, round_began_);
    if (now > losing_since_ + kLongestLoss) failure_ = MoveProblem::kTooFast;
  }
  const int64_t number = pieces_++;
  post(number, target_,
       Piece{attempt_, static_cast<uint64_t>(number), crate_sent_ == crate_.size(), bytes}, now);
  send(number, letters_.at(number));
  return size;
}

Instant Shipment::poll(Instant now) {
  now_ = now;
  if (std::exchange(answered_, false)) heard_ = now;
  if (letters_.empty()) return kNever;
  Instant next = heard_ + limits_.patience + load_allowance_;
  if (now >= next) failure_ = MoveProblem::kUnreachable;
  for (auto& [number, letter] : letters_) {
    if (letter.due <= now) send(number, letter);
    next = std::min(next, letter.due);
  }
  return next;
}

}  // namespace tessera::moves
