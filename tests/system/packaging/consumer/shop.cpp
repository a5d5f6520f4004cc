// Creates an event in the cluster whose file is the argument.
#include <iostream>

// All the paths that the manual shows.
#include "tessera/api/command.h"
#include "tessera/api/limits.h"
#include "tessera/api/result.h"
#include "tessera/api/seat_index.h"
#include "tessera/client/client.h"
#include "tessera/client/embedded_client.h"
#include "tessera/net/poll.h"

int create_event(const char* cluster_file) {
  using namespace tessera;
  client::Client client(client::load_options(cluster_file, KeyKind::kOperator));
  const client::Reply reply = client.create_event({"show", api::grid_manifest(1, 1, 10)});
  std::cout << name_of(reply.outcome) << '\n';
  return reply.outcome == client::Outcome::kDone ? 0 : 1;
}
