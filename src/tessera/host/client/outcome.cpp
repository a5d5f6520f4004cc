#include "tessera/host/client/outcome.h"

#include "tessera/base/codec.h"

namespace tessera::client {
namespace {

Cause cause_of(channel::Ending ending) {
  switch (ending) {
    case channel::Ending::kAnswered:
      return Cause::kAnswered;
    case channel::Ending::kShed:
      return Cause::kShed;
    case channel::Ending::kTimedOut:
      return Cause::kTimedOut;
    case channel::Ending::kClosed:
      break;
  }
  return Cause::kClosed;
}

Outcome outcome_of(api::Status status, bool harmless) {
  if (status == api::Status::kOk) return Outcome::kDone;
  // Archiving drops the stored results, and with them the answer to an earlier copy. Even a body
  // that was sent once can be ordered twice.
  return status == api::Status::kEventArchived && !harmless ? Outcome::kUnknown : Outcome::kNotDone;
}

}  // namespace

Reply judge(const channel::Completion& completion, RequestId id, bool fresh, bool harmless) {
  Reply reply{.outcome = Outcome::kUnknown, .cause = cause_of(completion.ending), .id = id};
  if (reply.cause == Cause::kAnswered) {
    reply.stamp = completion.stamp;
    reply.encoded = completion.result;
    reply.stages = completion.stages;
    reply.result = decode<api::Result>(completion.result);
    if (reply.result) reply.outcome = outcome_of(api::status_of(*reply.result), harmless);
  } else if (fresh && !completion.sent) {
    reply.outcome = Outcome::kNotDone;
  }
  return reply;
}

Reply rejection(api::Status status, std::string detail) {
  return {.outcome = Outcome::kNotDone,
          .cause = Cause::kRejected,
          .result = status,
          .detail = std::move(detail)};
}

}  // namespace tessera::client
