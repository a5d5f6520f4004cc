#include "tessera/host/server/announcer.h"

#include <sys/resource.h>

#include <condition_variable>

#include "tessera/host/net/outbox.h"
#include "tessera/host/net/sealing.h"
#include "tessera/replication/wire/peer_messages.h"

namespace tessera::server {
namespace {

// Judges by the whole process, so that no step of a start has to report, not even RocksDB's.
class Progress {
 public:
  // When the process was last seen to get on.
  Instant latest(Instant now) {
    if (now < sampled_ + kWindow) return latest_;
    const Sample sample = take_sample();
    if (sample.blocks != last_.blocks || sample.work - last_.work >= kLeastWork) latest_ = now;
    last_ = sample;
    sampled_ = now;
    return latest_;
  }

 private:
  static constexpr Duration kWindow = 500ms;
  // Well above what health checks and the idle threads take.
  static constexpr Duration kLeastWork = kWindow / 50;

  struct Sample {
    Duration work{};  // Of all threads but this one.
    int64_t blocks = 0;
  };

  static Sample take_sample() {
    const auto time_in = [](const rusage& usage) {
      return (usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) * 1s +
             (usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) * 1us;
    };
    rusage all{};
    rusage own{};
    getrusage(RUSAGE_SELF, &all);
    getrusage(RUSAGE_THREAD, &own);
    return {time_in(all) - time_in(own), all.ru_inblock + all.ru_oublock};
  }

  Sample last_ = take_sample();
  Instant sampled_ = net::now();
  Instant latest_ = sampled_;
};

void announce(const std::stop_token& stop, const Options& options, Whereabouts& whereabouts,
              const net::Socket& socket) {
  pthread_setname_np(pthread_self(), "announce");
  const ReplicaSet peers = first_replicas(options.group_size()) & ~only(options.replica);
  const Bytes message = encode(wire::PeerHeader{.from = options.replica, .to = peers},
                               wire::PeerMessage(wire::Starting{}));
  net::Sealer sealer({options.cluster.id, options.keys});
  net::Sources sources;
  net::Outbox outbox(socket, sources);
  if (socket.address().ip == 0 && !net::is_loopback(whereabouts.home())) {
    sources.set_usual(whereabouts.home());
  }
  Progress progress;
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any never;
  do {
    const Instant now = net::now();
    if (now - progress.latest(now) > Announcer::kStuckAfter) continue;
    sealer.seal(options.group, KeyKind::kReplica, message, {},
                outbox.compose(message.size() + kSealBytes));
    const std::vector<Address> addresses = whereabouts.addresses();
    for (size_t id = 0; id < addresses.size(); ++id) {
      if (contains(peers, id) && addresses[id] != Address{}) {
        outbox.address_to(control_of(addresses[id]));
      }
    }
    outbox.flush();
  } while (!never.wait_for(lock, stop, options.cluster.settings.heartbeat,
                           [&] { return stop.stop_requested(); }));
}

}  // namespace

Announcer::Announcer(const Options& options, Whereabouts& whereabouts, const net::Socket& socket)
    : thread_(announce, std::cref(options), std::ref(whereabouts), std::cref(socket)) {}

}  // namespace tessera::server
