// How the model's holds age: expiry, standstills and freezes, from docs/inventory.md.
#include <algorithm>

#include "tessera/tools/check/sale.h"

namespace tessera::check {

using api::ChangeKind;
using api::Result;
using api::Status;

void Sale::begin(UnixMs now) {
  at_.now = now;
  if (is_frozen()) catch_up(/*always_tells=*/true);
}

void Sale::pass_time(UnixMs now) {
  if (is_frozen()) {
    still_ms_ += now - at_.now;
    untold_ms_ += static_cast<int64_t>(now - at_.now);
  }
  at_.now = now;
  draw_if_due();
  while (next_deadline() <= now) {
    const uint32_t number = deadlines_.top().second;
    Hold& hold = holds_[number - 1];
    end_hold(hold, Status::kExpired);
    give_back(hold.info.buyer, hold.channel, api::SeatState::kHeld,
              {ChangeKind::kExpired, info_of(hold).deadline, hold.info.places, number, 0, 0, 0,
               hold.info.revision});
  }
}

UnixMs Sale::next_deadline() {
  for (; !deadlines_.empty(); deadlines_.pop()) {
    const auto [deadline, number] = deadlines_.top();
    const Hold& hold = holds_[number - 1];
    if (hold.status == Status::kOk && hold.info.deadline == deadline) return deadline + still_ms_;
  }
  return kNoTime;
}

UnixMs Sale::next_change() {
  const UnixMs opens_at = editions_.back().terms.opens_at;
  return std::min(is_frozen() ? kNoTime : next_deadline(), opens_at > at_.now ? opens_at : kNoTime);
}

void Sale::skip_time(UnixMs to) {
  const UnixMs from = at_.now;
  if (has_holds() && to != from) {
    note({.kind = to < from ? ChangeKind::kRewound : ChangeKind::kReturned,
          .time = to,
          .rewound_ms = std::max(from, to) - std::min(from, to)});
  }
  if (has_holds()) still_ms_ += to - from;
  at_.now = to;
  draw_if_due();
}

api::HoldInfo Sale::info_of(const Hold& hold) const {
  api::HoldInfo info = hold.info;
  info.deadline += still_ms_;
  return info;
}

bool Sale::is_frozen() const { return (series() != nullptr ? series() : this)->frozen_; }

void Sale::catch_up(bool always_tells) {
  const int64_t untold_ms = std::exchange(untold_ms_, 0);
  const int64_t told_ms = has_holds() ? untold_ms : 0;
  if (told_ms == 0 && !always_tells) return;
  // A gap returns too much to an event whose time was ahead of its new group's.
  note({.kind = told_ms < 0 ? ChangeKind::kRewound : ChangeKind::kReturned,
        .time = at_.now,
        .rewound_ms = static_cast<uint64_t>(std::abs(told_ms))});
}

Result Sale::set_frozen(bool frozen) {
  if (frozen == is_frozen()) return Status::kOk;
  (series() != nullptr ? series() : this)->frozen_ = frozen;
  for (const auto& [id, sale] : kin_) {
    sale->catch_up(/*always_tells=*/true);
    if (!frozen)
      sale->holds_thawed_ += std::ranges::count(sale->holds_, Status::kOk, &Hold::status);
  }
  return Status::kOk;
}

Result Sale::run(const api::FreezeHolds& /*command*/) { return set_frozen(true); }
Result Sale::run(const api::ThawHolds& /*command*/) { return set_frozen(false); }
Result Sale::run(const api::ReadFreeze& /*command*/) { return api::FreezeInfo{is_frozen()}; }

}  // namespace tessera::check
