#include "tessera/compat/service/unstated_additions.h"

#include "tessera/base/codec.h"
#include "tessera/tickets/api/result.h"

namespace tessera::service {
namespace {

struct KeptAnswer final : AnswerSink {
  void answer(Stamp stamp, ByteView result) override {
    get = [kept = Answer{stamp, copy_of(result)}] { return kept; };
  }
  void defer(LateAnswer answer) override {
    get = std::move(answer);
    late = true;
  }

  LateAnswer get;
  bool late = false;
};

bool says_reused(const Answer& answer) {
  return answer.result == encode(api::Result{api::Status::kIdReused});
}

// No result has this encoding. Each status that 0.2.0 takes for unknown would give a false reason.
Bytes unreadable_result() { return {UINT8_MAX}; }

// Only then can another reading of its file have been added.
bool may_be_misread(ByteView packed_manifest, size_t seats) {
  size_t listed = 0;
  const api::Manifest manifest = api::unpack(packed_manifest).value_or(api::Manifest{});
  for (const api::Section& section : manifest.sections) {
    for (const api::Row& row : section.rows) listed += row.seats.size();
  }
  return listed > 0 && listed <= seats;
}

}  // namespace

void apply_reservation(const inventory::Catalogue& catalogue, tenants::Tenant& tenant,
                       const Request& request, Stamp stamp, AnswerSink& sink,
                       absl::FunctionRef<api::Result(tenants::Turn&)> decide) {
  const std::optional<api::Command> command = decode<api::Command>(request.command);
  if (!command || !catalogue.is_older_reading(std::get<api::ReserveEvent>(*command)))
    return tenant.apply(request, stamp, sink, decide);
  KeptAnswer kept;
  tenant.apply(request, stamp, kept, decide);
  const auto soften = [get = kept.get] {
    Answer answer = get();
    if (says_reused(answer) || answer.result == encode(api::Result{api::Status::kNameTaken}))
      answer.result = unreadable_result();
    return answer;
  };
  if (kept.late) return sink.defer(soften);
  const Answer answer = soften();
  sink.answer(answer.stamp, answer.result);
}

void apply_unstated_addition(tenants::Tenant& tenant, const Request& request, Stamp stamp,
                             AnswerSink& sink,
                             absl::FunctionRef<api::Result(tenants::Turn&)> decide) {
  std::optional<api::Command> command = decode<api::Command>(request.command);
  if (!command) return tenant.apply(request, stamp, sink, decide);
  KeptAnswer as_sent;
  tenant.apply(request, stamp, as_sent, decide);
  if (!as_sent.late) {
    const Answer answer = as_sent.get();
    if (!says_reused(answer)) return sink.answer(answer.stamp, answer.result);
  }

  std::get<api::AddSeats>(*command).listing = api::Listing::kWholeVenue;
  const Bytes whole = encode(*command);
  Request stated = request;
  stated.command = whole;
  KeptAnswer as_stated;
  tenant.apply(stated, stamp, as_stated, decide);
  const inventory::Event* event = tenant.show(request.scope).seats();
  const auto choose = [sent = as_sent.get, restated = as_stated.get,
                       packed = std::move(std::get<api::AddSeats>(*command).packed_manifest),
                       seats = event != nullptr ? event->state().layout().seat_count : 0] {
    Answer answer = sent();
    if (says_reused(answer)) answer = restated();
    if (says_reused(answer) && may_be_misread(packed, seats)) answer.result = unreadable_result();
    // That program cannot read the longer refusal.
    const auto result = decode<api::Result>(answer.result);
    if (result && std::holds_alternative<api::Unlisted>(*result))
      answer.result = encode(api::Result{api::Status::kMismatch});
    return answer;
  };
  if (as_sent.late || as_stated.late) return sink.defer(choose);
  const Answer answer = choose();
  sink.answer(answer.stamp, answer.result);
}

}  // namespace tessera::service
