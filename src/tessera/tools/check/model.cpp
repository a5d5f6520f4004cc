#include "tessera/tools/check/model.h"

#include "tessera/base/codec.h"
#include "tessera/tools/check/tag.h"

namespace tessera::check {

using api::Status;

api::Result Model::apply(const Recorded& call) {
  const api::EventId event = call.event;
  if (archived_.contains(event) || archived_.contains(api::tenant_of(event)))
    return Status::kEventArchived;
  const std::optional<api::Command> command = decode<api::Command>(call.command);
  if (!command || call.write == (kind_of(*command) == RequestKind::kRead)) return Status::kInvalid;
  if (is_operator_only(*command) && !call.from_operator) return Status::kForbidden;
  if (event == api::kCatalogue) {
    return catalogue_.apply(*command, decode<api::Result>(call.result).value_or(Status::kInvalid));
  }
  if (is_for_catalogue(*command)) {
    return Status::kInvalid;
  }
  if (std::exchange(now_, call.stamp.time) != call.stamp.time) {
    for (const auto& [id, sale] : live_) sale->has_holds_at(now_);
  }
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

  Circumstances circumstances{call.stamp.time, call.payload};
  if (!call.result_is_digest && holds<api::Held, api::Result>(call.result)) {
    api::HoldId& id = circumstances.new_hold.emplace();
    (void)Reader(call.result.subspan(call.result[0] < codec::kExtendedTag
                                         ? 1
                                         : std::min<size_t>(2, call.result.size())))
        .get(id);
    // An ID that was given out before must not match.
    while (sale.has_issued(id)) ++id.value;
  }
  api::Result result = sale.apply(*command, circumstances);
  if (archiving != nullptr && status_of(result) == Status::kOk) archive(event);
  return result;
}

void Model::archive(api::EventId event) {
  archived_.insert(event);
  if (live_.contains(event)) live_[event]->release_packages();
  live_.erase(event);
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
  // As docs/backup.md has it.
  constexpr UnixMs kStartOf2020 = 1'577'836'800'000;
  const uint64_t base = api::follows_restore(event) ? (now - kStartOf2020) * 4096 : 0;
  live_[event] =
      &sales_.emplace_back(event, live_, *manifest, command.packed_manifest, keep_feed_, base);
  sales_.back().has_holds_at(now);
  return Status::kOk;
}

}  // namespace tessera::check
