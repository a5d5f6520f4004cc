#include "tessera/tools/check/model.h"

#include "tessera/base/codec.h"
#include "tessera/tools/check/tag.h"

namespace tessera::check {

using api::Status;

namespace {

bool needs_format_6(const api::Command& command) {
  return std::visit(
      []<class T>(const T&) {
        return api::ListCommand<T> ||
               api::OneOf<T, api::FreezeHolds, api::ThawHolds, api::ReadFreeze, api::ReadSeat>;
      },
      command);
}

}  // namespace

api::Result Model::apply(const Recorded& call) {
  const api::EventId event = call.event;
  if (archived_.contains(event) || archived_.contains(api::tenant_of(event)))
    return Status::kEventArchived;
  const std::optional<api::Command> command = decode<api::Command>(call.command);
  if (!command || call.write == (kind_of(*command) == RequestKind::kRead)) return Status::kInvalid;
  if (may_be_in_older_format() && needs_format_6(*command) && call.got(Status::kInvalid))
    return Status::kInvalid;
  if (is_operator_only(*command) && !call.from_operator) return Status::kForbidden;
  if (event == api::kCatalogue) {
    return catalogue_.apply(*command, decode<api::Result>(call.result).value_or(Status::kInvalid));
  }
  if (is_for_catalogue(*command)) {
    return Status::kInvalid;
  }
  pass_time(call.stamp.time);
  if (const auto* creation = std::get_if<api::CreateEvent>(&*command))
    return create(event, *creation, call.stamp.time);
  const auto* archiving = std::get_if<api::Archive>(&*command);
  if (archiving != nullptr && api::is_series(event) && live_.size() > 1) return Status::kDatesLive;
  const auto found = live_.find(event);
  if (found == live_.end()) {
    if (archiving == nullptr || !archiving->listed || api::is_group_scope(event) ||
        (api::is_date(event) && !live_.contains(api::tenant_of(event))))
      return Status::kUnknownEvent;
    archive(event);
    return Status::kOk;
  }
  Sale& sale = *found->second;

  api::Result result = sale.apply(*command, circumstances_of(call, sale));
  // A read goes by its replica's format, which can be ahead of the state that it reads.
  if (call.write) {
    has_shown_format_6_ |= std::holds_alternative<api::SoldOut>(result) ||
                           (needs_format_6(*command) && status_of(result) == Status::kOk);
  }
  if (sale.has_list()) with_lists_.emplace(event, &sale);
  if (archiving != nullptr && status_of(result) == Status::kOk) archive(event);
  return result;
}

Circumstances Model::circumstances_of(const Recorded& call, const Sale& sale) const {
  Circumstances circumstances{call.stamp.time, call.payload};
  if (call.result_is_digest) return circumstances;
  if (holds<api::Held, api::Result>(call.result)) {
    api::HoldId id;
    (void)Reader(call.result.subspan(call.result[0] < codec::kExtendedTag
                                         ? 1
                                         : std::min<size_t>(2, call.result.size())))
        .get(id);
    circumstances.new_hold = sale.unissued(id);
  }
  if (background_.loss_accepted && holds<api::Purchased, api::Result>(call.result)) {
    if (const std::optional<api::Result> got = decode<api::Result>(call.result))
      circumstances.new_order = std::get<api::Purchased>(*got).order;
  }
  if (may_be_in_older_format()) circumstances.older_answer = call.result;
  return circumstances;
}

// The lists have a round in each millisecond. After one that took nothing, the others can take
// nothing either until a hold expires or a sale opens.
void Model::pass_time(UnixMs now) {
  for (bool busy = true; now_ != now;) {
    UnixMs next = now;
    for (const auto& [id, sale] : with_lists_)
      next = std::min(next, busy ? std::max(now_, no_rounds_through_) + 1 : sale->next_change());
    const bool goes_on = next > std::exchange(now_, next) && next > no_rounds_through_;
    for (const auto& [id, sale] : live_) sale->pass_time(now_);
    if (!goes_on) continue;
    constexpr uint32_t kEntriesOfAllDates = 100;
    uint32_t taken = 0;
    for (const auto& [id, sale] : with_lists_) taken += sale->run_round(kEntriesOfAllDates - taken);
    busy = taken > 0;
  }
}

void Model::move_holds(UnixMs from, UnixMs to) {
  // An event that has come from a group with later clocks shows its time of arrival until its new
  // group has caught up. A step back takes that time along.
  const UnixMs shown = std::max({from, now_, no_rounds_through_});
  pass_time(from);
  no_rounds_through_ = to < from ? to + (shown - from) : shown;
  now_ = to;
  for (const auto& [id, sale] : live_) sale->skip_time(to);
}

bool Model::has_holds_at(UnixMs time) {
  pass_time(time);
  return std::ranges::any_of(live_, [](auto sale) { return sale.second->has_holds(); });
}

void Model::archive(api::EventId event) {
  archived_.insert(event);
  if (live_.contains(event)) live_[event]->release_packages();
  live_.erase(event);
  with_lists_.erase(event);
}

api::Result Model::create(api::EventId event, const api::CreateEvent& command, UnixMs now) {
  if (api::is_date(event) && !live_.contains(api::tenant_of(event))) return Status::kUnknownEvent;
  const std::optional<api::Manifest> manifest =
      api::unpack(command.packed_manifest, api::kMaxManifestBytes);
  if (api::is_group_scope(event) || !manifest ||
      !(api::is_series(event) ? api::validate_series : api::validate_content)(*manifest).empty()) {
    return Status::kInvalid;
  }
  const api::Reading reading = api::reading_of(manifest_digest(*manifest), command.packed_manifest);
  if (live_.contains(event))
    return are_of_one_file(reading, manifests_[event]) ? Status::kOk : Status::kEventExists;
  if (api::is_series(event)) series_decimals_ = manifest->decimals;
  if (api::is_date(event) && (manifest->decimals_assumed || manifest->decimals != series_decimals_))
    return Status::kInvalid;
  manifests_[event] = reading;
  const uint64_t base = api::follows_restore(event) ? leap_at(now) : 0;
  live_[event] = &sales_.emplace_back(event, live_, *manifest, command.packed_manifest, keep_feed_,
                                      base, disclosures_[event]);
  sales_.back().begin(now);
  return Status::kOk;
}

}  // namespace tessera::check
