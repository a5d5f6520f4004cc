// One event asks for three times what its group can answer.
#include "sim/scenario.h"

namespace tessera::sim {
namespace {

using OneShowsRush = Scenario;
INSTANTIATE_TEST_SUITE_P(Seeds, OneShowsRush, script_seeds(2));

TEST_P(OneShowsRush, FailsNoCallOfTheOtherShows) {
  setup.clients = 8;
  setup.settings.log_bytes = 64 * kMiB;
  start();
  for (const ReplicaId id : world->all()) node(id).paces().per_request = 200us;
  Clients& clients = world->clients();
  clients.set_load(
      {.calls_per_s = 23'000, .patience = 5s, .gives_up = true, .most_open = 1'000'000});
  // The group has no such events, but a call takes the same way to that answer.
  std::vector<const Attempt*> others;
  for (size_t call = 0; call < 2000; ++call, wait(1ms)) {
    Operation read = Tickets::operation(api::ReadAvailability{});
    read.scope *= 2 + call % 10;
    others.push_back(&clients.call(1 + call % 7, std::move(read)));
  }
  clients.set_load({});
  wait(500ms);
  EXPECT_GT(std::ranges::count(clients.history(), channel::Ending::kShed, &Attempt::ending),
            28'000);
  EXPECT_EQ(std::ranges::count_if(others, &Attempt::answered), others.size());
  for (const ReplicaId id : world->all()) node(id).paces().per_request = {};
}

}  // namespace
}  // namespace tessera::sim
