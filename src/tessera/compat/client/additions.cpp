#include "tessera/compat/client/additions.h"

namespace tessera::client {

Callback with_older_addition(EmbeddedClient& client, const Request& request, Callback done) {
  if (std::get<api::AddSeats>(request.command).listing != api::Listing::kWholeVenue) return done;
  return [&client, older = request, done = std::move(done)](Reply&& reply) mutable {
    if (!reply.is(api::Status::kIdReused)) return done(std::move(reply));
    std::get<api::AddSeats>(older.command).listing = api::Listing::kUnstated;
    client.submit(std::move(older), std::move(done));
  };
}

}  // namespace tessera::client
