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

int main(int argc, char** argv) {
  using namespace tessera;
  if (argc != 2) return 2;
  client::Client client(client::load_options(argv[1], KeyKind::kOperator));
  const client::Reply reply = client.create_event({"show", api::grid_manifest(1, 1, 10)});
  std::cout << name_of(reply.outcome) << '\n';
  return reply.outcome == client::Outcome::kDone ? 0 : 1;
}
