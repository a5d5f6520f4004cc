#include "tessera/replication/channel/credit.h"

namespace tessera::channel {
namespace {

constexpr Duration kGrantLife = 500ms;
// A grant allows a longer wait than this only for a queue that may come from a fault.
constexpr Duration kLongestWaitInARush = 100ms;
// Taken off each client's part of the relays' queue, so that equal clients keep to their windows.
constexpr size_t kWindowsOfAnEqual = 3;

}  // namespace

void Credit::hear(const wire::Feedback& feedback, Instant now, bool shedding) {
  if (!feedback.live && last_word_was_live_ && now < heard_ + timing_.lease()) return;
  const ReplicaSet open = grant_.open;
  grant_ = feedback.grant;
  // What a replica behind a queue has heard of the others is old.
  if (!contains(grant_.open, feedback.from)) {
    grant_.open = (open & ~only(feedback.from)) | (grant_.open & only(feedback.leader));
    if (contains(open, feedback.from))
      just_shut_ = {only(feedback.from), now + timing_.usual_wait()};
  }
  // The others take a moment to hear of that.
  if (now < just_shut_.until) grant_.open &= ~just_shut_.replica;
  if (!feedback.live) outage_heard_ = now;
  const Duration passed = now - std::max(heard_, now - wire::kRelayQueue);
  answered_bytes_ -= answered_bytes_ * passed / wire::kRelayQueue;
  heard_ = now;
  const bool was_live = std::exchange(last_word_was_live_, feedback.live) && live(now);
  if (feedback.live) {
    live_until_ = now + timing_.lease();
    overloaded_ = shedding || grant_.shed_after_ms * 1ms <= kLongestWaitInARush;
    if (!was_live) resends_paid_ = std::min(resends_paid_, now);
  }
  reserve_bytes_ = whole_reserve_ = feedback.reserve_bytes;
  probe_gap_ = feedback.probe_gap_ms * 1ms;
}

bool Credit::recent(Instant now) const {
  return heard_ >= now - std::max(kGrantLife, 16 * probe_gap_);
}

Credit::Room Credit::room(Instant now) const {
  const size_t allowed = windows_ * grant_.window_bytes;
  const size_t bytes = allowed - std::min(open_bytes_, allowed);
  if (!live(now) && !idle()) {
    // With thousands of clients one call is many reserves.
    if (whole_reserve_ < wire::kBodyCharge && now < resends_paid_) return {};
    return {std::min(bytes, reserve_bytes_), reserve_bytes_ > 0 && (bytes > 0 || open_bytes_ == 0)};
  }
  return {bytes, open_bytes_ == 0};
}

size_t Credit::room_at_relay(size_t backlog_bytes, Instant now) const {
  // With a larger window a heavy client multicasts, and its bodies tell the leader what it needs.
  if (!live(now) || grant_.window_bytes > wire::kThinBytes) return 0;
  // Its backlog counts too, or a longer queue than kRelayQueue would shrink its part to nothing.
  const size_t part = answered_bytes_ + std::min(backlog_bytes, answered_bytes_);
  const size_t taken = open_bytes_ + kWindowsOfAnEqual * grant_.window_bytes;
  return std::min(part - std::min(part, taken), wire::kThinBytes);
}

void Credit::on_sent(size_t charge, Instant now) {
  if (idle()) {
    live_until_ = now + timing_.lease();
    if (!recent(now)) {
      grant_.window_bytes = std::min(grant_.window_bytes, wire::Grant{}.window_bytes);
      grant_.open = wire::Grant{}.open;
    }
    if (heard_ < now - kGrantLife) grant_.shed_after_ms = wire::Grant::kNoShedding;
  }
  answered_ = false;
  open_bytes_ += charge;
  if (live(now)) return;
  if (reserve_bytes_ > 0 && whole_reserve_ < wire::kBodyCharge) on_resent(charge, now);
  reserve_bytes_ -= std::min(reserve_bytes_, charge);
}

void Credit::on_resent(size_t bytes, Instant now) {
  const Duration period = live(now) ? timing_.usual_wait() : Timing::kLongestProbeGap;
  const size_t allowed = live(now) ? grant_.window_bytes : whole_reserve_;
  const Duration cost = period * bytes / std::max<size_t>(allowed, 1);
  resends_paid_ = std::max(resends_paid_, now - period) +
                  std::min<Duration>(cost, (live(now) ? 2 : 8) * kGrantLife);
}

void Credit::on_ended(size_t charge, bool answered) {
  open_bytes_ -= charge;
  if (!answered) return;
  answered_ = true;
  answered_bytes_ += charge;
}

std::optional<Duration> Credit::shed_after(bool shedding, Instant now) const {
  // However seldom it hears the group, older word may be of a rush that is over.
  const bool current = last_word_was_live_ && (shedding ? recent(now) : heard_ >= now - kGrantLife);
  if (!current || !grant_.sheds()) return std::nullopt;
  return grant_.shed_after_ms * 1ms;
}

}  // namespace tessera::channel
