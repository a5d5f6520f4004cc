#include "tessera/host/server/moving.h"

#include <future>

#include "host/server/rig.h"
#include "tessera/host/config/address.h"
#include "tessera/host/net/socket.h"
#include "tessera/host/server/marks_folder.h"
#include "tessera/host/server/recover.h"
#include "tessera/tickets/moves/custody.h"

namespace tessera::server {
namespace {

// The end of a visit holds a view of the state, which keeps erased payloads in its files. The mover
// pays another visit only once it has taken that end.
TEST(Moving, AVisitThatOutlastsTheLeadIsNotLeftLying) {
  const Scratch scratch;
  const net::Socket replica{{config::kLoopback, 0}, kMiB};
  Options options{.cluster = {.groups = {{{config::to_string(replica.address())}}}},
                  .keys = config::generate_keys(),
                  .data_folder = scratch / "data",
                  .marks_folder = scratch / "marks",
                  .listen_ip = config::kLoopback};
  options.cluster.settings.warm_bytes = 0;
  options.cluster.settings.log_bytes = 16 * kMiB;
  Whereabouts whereabouts(options);
  storage::RealDisk disk;
  storage::DataDirectory directory(disk, directory_options(options));
  StatusBoard board;
  const Host host{options, whereabouts, disk, directory, board};
  Recovered recovered = recover(directory, options);
  net::Mailbox home;
  ThreadedMachine machine(recovered.backend, {std::move(recovered.service), recovered.checkpoint},
                          home);
  Moving moving(host, machine, home);

  std::promise<void> deposed;
  machine.on_apply_thread([wait = deposed.get_future().share()] { wait.wait(); });
  moving.set_leading(true);
  // It asks for its first visit before it sends anything.
  net::wait_readable(replica.fd(), net::now() + 30s);
  moving.set_leading(false);
  deposed.set_value();

  // Each visit replaces the stalls.
  std::atomic<int> visits = 0;
  EXPECT_TRUE(eventually([&] {
    machine.visit([&](moves::Custody& custody) {
      if (custody.load(net::now(), {}).stalls.empty()) ++visits;
      custody.note_stalls({"unvisited"});
    });
    return visits > 3;
  }));
  machine.stop();
}

}  // namespace
}  // namespace tessera::server
