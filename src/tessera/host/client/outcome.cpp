#include "tessera/host/client/outcome.h"

#include "tessera/base/codec.h"
#include "tessera/tickets/api/damaged_page.h"

namespace tessera::client {
namespace {

constexpr std::string_view kMetDamage =
    "The next order's payload is damaged on the replica that was asked last";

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

// Whether the reply shows that no try of the request has taken effect, wherever it was made.
bool is_proof(const Reply& reply) {
  if (!reply.result) return false;
  switch (api::status_of(*reply.result)) {
    // Archiving drops the stored results, and with them the answer to an earlier copy. Even a body
    // that was sent once can be ordered twice.
    case api::Status::kEventArchived:
    case api::Status::kNameReused:
      return false;
    // Another host may have a newer cluster file, or a better token.
    case api::Status::kUnknownEvent:
    case api::Status::kGroupClosed:
    case api::Status::kForbidden:
      return reply.cause == Cause::kAnswered;
    default:
      return true;
  }
}

}  // namespace

Reply judge(const channel::Completion& completion, RequestId id, bool fresh, bool harmless) {
  Reply reply{.outcome = Outcome::kUnknown, .cause = cause_of(completion.ending), .id = id};
  if (reply.cause == Cause::kAnswered) {
    reply.stamp = completion.stamp;
    reply.encoded = completion.result;
    reply.stages = completion.stages;
    Reader reader(completion.result);
    if (!reader.get(reply.result.emplace()) || !reader.done()) reply.result.reset();
    if (reply.is(api::Status::kOk)) {
      reply.outcome = Outcome::kDone;
    } else if (fresh && reply.is(api::Status::kIdReused)) {
      reply.detail = "a copy of this process has made up the same request ID";
    } else if (is_proof(reply) || (reply.result && harmless)) {
      reply.outcome = Outcome::kNotDone;
    }
  } else if (fresh && !completion.sent) {
    reply.outcome = Outcome::kNotDone;
  }
  if (reply.cause == Cause::kShed &&
      std::ranges::equal(completion.result, bytes_of(api::kDamagedPage)))
    reply.detail = kMetDamage;
  return reply;
}

Shedding shedding_of(const Reply& reply) {
  if (reply.detail == kMetDamage) return {"payload_damaged", kMetDamage};
  return {"overloaded", "The event's group is past its capacity"};
}

Reply rejection(api::Status status, std::string detail) {
  return {.outcome = Outcome::kNotDone,
          .cause = Cause::kRejected,
          .result = status,
          .detail = std::move(detail)};
}

Callback as_a_repeat(Callback done) {
  return [done = std::move(done)](Reply&& reply) {
    if (!reply.result) reply.outcome = Outcome::kUnknown;
    done(std::move(reply));
  };
}

Reply Operation::after_write(Reply reply) {
  const bool unproven = may_have_effect_ || (tries_ == Tries::kKeyed && !is_proof(reply));
  if (reply.outcome == Outcome::kNotDone && unproven) reply.outcome = Outcome::kUnknown;
  may_have_effect_ |= reply.outcome != Outcome::kNotDone;
  return reply;
}

Reply Operation::after_look_up(Reply reply) const {
  if (reply.outcome == Outcome::kDone) return reply;
  const bool unproven = may_have_effect_ || (tries_ == Tries::kKeyed && !is_proof(reply));
  reply.outcome = unproven ? Outcome::kUnknown : Outcome::kNotDone;
  reply.stamp = {};
  return reply;
}

Reply Operation::after_bad_file(bool may_have_it) const {
  Reply reply = rejection(api::Status::kInvalid);
  if (tries_ == Tries::kKeyed && may_have_it) reply.outcome = Outcome::kUnknown;
  return reply;
}

}  // namespace tessera::client
