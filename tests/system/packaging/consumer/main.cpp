// Creates an event in the cluster whose file is the argument.
#include <iostream>

#include "tessera/client/client.h"

int main(int argc, char** argv) {
  using namespace tessera;
  if (argc != 2) return 2;
  client::Client client(client::load_options(argv[1], KeyKind::kOperator));
  const client::Reply reply = client.create_event({"show", api::grid_manifest(1, 1, 10)});
  std::cout << name_of(reply.outcome) << '\n';
  return reply.outcome == client::Outcome::kDone ? 0 : 1;
}
