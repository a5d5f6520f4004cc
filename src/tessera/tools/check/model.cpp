#include "tessera/tools/check/model.h"

#include "tessera/base/codec.h"
#include "tessera/tools/check/tag.h"

namespace tessera::check {

using api::Status;

api::Result Model::apply(const Recorded& call) {
  if (archived_) return Status::kEventArchived;
  const std::optional<api::Command> command = decode<api::Command>(call.command);
  if (!command || call.write == (kind_of(*command) == RequestKind::kRead)) return Status::kInvalid;
  if (is_operator_only(*command) && !call.from_operator) return Status::kForbidden;
  if (event_ == api::kCatalogue) {
    return catalogue_.apply(*command, decode<api::Result>(call.result).value_or(Status::kInvalid));
  }
  if (is_for_catalogue(*command)) {
    return Status::kInvalid;
  }
  if (const auto* creation = std::get_if<api::CreateEvent>(&*command))
    return create(*creation, call.stamp.time);
  if (!sale_) {
    const auto* archive = std::get_if<api::Archive>(&*command);
    archived_ = archive != nullptr && archive->listed && !api::is_group_scope(event_);
    return archived_ ? Status::kOk : Status::kUnknownEvent;
  }

  Circumstances circumstances{call.stamp.time, call.payload};
  if (!call.result_is_digest && holds<api::Held, api::Result>(call.result)) {
    (void)Reader(call.result.subspan(call.result[0] < codec::kExtendedTag
                                         ? 1
                                         : std::min<size_t>(2, call.result.size())))
        .get(circumstances.new_hold);
    // An ID that was given out before must not match.
    while (sale_->has_issued(circumstances.new_hold)) ++circumstances.new_hold.value;
  }
  api::Result result = sale_->apply(*command, circumstances);
  archived_ = std::holds_alternative<api::Archive>(*command) && status_of(result) == Status::kOk;
  return result;
}

api::Result Model::create(const api::CreateEvent& command, UnixMs now) {
  const std::optional<api::Manifest> manifest =
      api::unpack(command.packed_manifest, api::kMaxManifestBytes);
  if (event_ == api::event_id(0, api::group_of(event_)) || !manifest ||
      !api::validate_content(*manifest).empty()) {
    return Status::kInvalid;
  }
  const api::Reading reading = api::reading_of(manifest_digest(*manifest), command.packed_manifest);
  if (sale_) return are_of_one_file(reading, manifest_) ? Status::kOk : Status::kEventExists;
  manifest_ = reading;
  // As docs/backup.md has it.
  constexpr UnixMs kStartOf2020 = 1'577'836'800'000;
  const uint64_t base = api::follows_restore(event_) ? (now - kStartOf2020) * 4096 : 0;
  sale_.emplace(*manifest, command.packed_manifest, keep_feed_, base);
  return Status::kOk;
}

}  // namespace tessera::check
