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

}  // namespace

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
  const auto choose = [sent = as_sent.get, restated = as_stated.get] {
    Answer answer = sent();
    if (says_reused(answer)) answer = restated();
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
