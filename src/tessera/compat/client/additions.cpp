#include "tessera/compat/client/additions.h"

namespace tessera::client {

Callback with_older_addition(EmbeddedClient& client, const Request& request, Callback done) {
  if (std::get<api::AddSeats>(request.command).listing != api::Listing::kWholeVenue) return done;
  return [&client, older = request, done = std::move(done)](Reply&& reply) mutable {
    if (!reply.is(api::Status::kIdReused)) return done(std::move(reply));
    std::get<api::AddSeats>(older.command).listing = api::Listing::kUnstated;
    reply.encoded = {};
    client.submit(std::move(older),
                  [first = std::move(reply), done = std::move(done)](Reply&& second) mutable {
                    // The group takes this program for 0.2.0 now, and may hide that it refuses.
                    const bool hidden = second.cause == Cause::kAnswered && !second.result;
                    done(std::move(hidden ? first : second));
                  });
  };
}

}  // namespace tessera::client
