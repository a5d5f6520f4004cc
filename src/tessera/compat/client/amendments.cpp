#include "tessera/compat/client/amendments.h"

namespace tessera::client {
namespace {

// A change of nothing shows whether a second step was ever logged.
void repeat_second_step(Submitter& client, const Amendment& amendment, const Reply& amended,
                        const Reply& refusal, const Callback& done) {
  const Request probe{.command = api::AmendEntry{amendment.event},
                      .id = id_in_catalogue(amendment.event, amendment.id.value_or(RequestId{})),
                      .timeout = amendment.timeout};
  Request step = probe;
  step.command = api::AmendEntry{amendment.event, amendment.name, amendment.expected_demand};
  client.submit(probe, [&client, step, amended, refusal, done](const Reply& probed) {
    if (!probed.is(api::Status::kIdReused)) return done(Reply(probed.result ? refusal : probed));
    client.submit(step, [amended, done](const Reply& noted) {
      done(Reply(noted.outcome == Outcome::kDone ? amended : noted));
    });
  });
}

}  // namespace

void repeat_bare_amendment(Submitter& client, const Amendment& amendment, Reply refusal,
                           Callback done) {
  // If the key has made this very amendment, nothing says whether it was sent with the rest.
  refusal.outcome = Outcome::kUnknown;
  refusal.detail = "this key has made the amendment, but with no expected demand or payload";
  client.submit(
      {amendment.event, amendment.amend, {}, amendment.id, amendment.timeout},
      [&client, amendment, refusal = std::move(refusal), done = std::move(done)](Reply&& reply) {
        if (reply.outcome != Outcome::kDone) return done(std::move(reply));
        if (!amendment.expected_demand) return done(Reply(refusal));
        repeat_second_step(client, amendment, reply, refusal, done);
      });
}

}  // namespace tessera::client
