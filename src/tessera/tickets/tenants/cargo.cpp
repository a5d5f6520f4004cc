#include "tessera/tickets/tenants/cargo.h"

#include "tessera/base/codec.h"

namespace tessera::tenants {
namespace {

// A hold's, in a page.
constexpr size_t kUsualOutcomeBytes = 32;
// The event's own records are short, and each misses the cache a few times.
constexpr size_t kUsualRecordBytes = 12;
constexpr size_t kRecordWeight = 6;

}  // namespace

Round::Round(api::EventId event, std::shared_ptr<const state::View> view,
             const inventory::CopyUpdate& update, inventory::CopyStage stage, results::Trail trail,
             api::Rate rate, std::optional<Complete> complete)
    : event_(event),
      view_(std::move(view)),
      gone_(update.gone),
      ranges_(update.ranges.begin(), update.ranges.end()),
      replayed_(stage > inventory::CopyStage::kImage),
      whole_(stage == inventory::CopyStage::kLoad),
      pause_(update.time_to_load),
      trail_(std::move(trail)),
      rate_(rate),
      complete_(complete),
      is_last_(complete.has_value()) {}

void Round::pack_range(size_t bytes, Bytes& crate) {
  const inventory::KeyRange range = std::move(ranges_.front());
  ranges_.pop_front();
  view_->scan(state::Key::whole_event(event_), range.from, [&](ByteView suffix, ByteView value) {
    if (!range.until.empty() && text_of(suffix) >= text_of(range.until)) return false;
    Writer(crate).put(Item{Pair{suffix, value}});
    if (replayed_ && suffix.front() == inventory::kJournalTable)
      replay_work_ += kRecordWeight * value.size();
    if (std::max(crate.size(), replay_work_) < bytes) return true;
    ranges_.push_front({copy_of(suffix), range.until});
    ranges_.front().from.push_back(0);
    return false;
  });
}

size_t Round::replay_work_per_s() const {
  return rate_.requests_per_s * (kUsualOutcomeBytes + kRecordWeight * kUsualRecordBytes);
}

void Round::add_date(Round date) {
  pause_ += date.pause_;
  dates_.push_back(std::move(date));
}

Bytes Round::pack_dates(size_t bytes) {
  Bytes crate;
  for (const api::DateNumber date : std::exchange(archived_, {}))
    Writer(crate).put(Item{OfDate{date, true}});
  while (!dates_.empty() && std::max(crate.size(), replay_work_) < bytes) {
    Round& date = dates_.front();
    const Bytes items = date.pack(bytes - std::max(crate.size(), replay_work_));
    if (items.empty()) {
      dates_.pop_front();
      continue;
    }
    Writer(crate).put(Item{OfDate{api::date_of(date.event_)}});
    append(crate, items);
    replay_work_ += date.replay_work_;
  }
  return crate;
}

Bytes Round::pack(size_t bytes) {
  replay_work_ = 0;
  Bytes crate = pack_dates(bytes);
  if (!crate.empty()) return crate;
  while (std::max(crate.size(), replay_work_) < bytes) {
    if (std::exchange(whole_, false)) {
      Writer(crate).put(Item{Whole{}});
    } else if (!gone_.empty()) {
      Writer(crate).put(Item{Gone{gone_.back()}});
      gone_.pop_back();
    } else if (!ranges_.empty()) {
      pack_range(bytes, crate);
    } else if (auto streaks = trail_.take((bytes - crate.size()) / kUsualOutcomeBytes + 64);
               !streaks.empty()) {
      for (results::Streak& streak : streaks) {
        replay_work_ += streak.page.size();
        Writer(crate).put(Item{std::move(streak)});
      }
    } else {
      if (complete_) Writer(crate).put(Item{*complete_});
      complete_.reset();
      break;
    }
  }
  return crate;
}

}  // namespace tessera::tenants
