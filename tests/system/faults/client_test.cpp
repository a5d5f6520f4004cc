// Clients that die, contradict themselves, send too much, or send nonsense.
#include <sys/socket.h>

#include "system/faults/rig.h"
#include "tessera/host/client/embedded_client.h"
#include "tessera/host/config/address.h"
#include "tessera/host/net/socket.h"

namespace tessera::faults {
namespace {

class Clients : public Rig {
 protected:
  // The sealed datagrams that a client would send to one replica. None reaches the cluster.
  std::vector<Bytes> datagrams_of(const client::Request& request, client::Options options) {
    std::deque<net::Socket> taps;
    for (std::string& name : options.cluster.groups[0].names) {
      name = config::to_string(taps.emplace_back(Address{config::kLoopback, 0}, kMiB).address());
    }
    options.cluster.settings.copies = Copies::kAll;
    client::EmbeddedClient client(options);
    client.submit(request, [](client::Reply&&) {});
    client.poll();
    std::vector<Bytes> sealed;
    net::wait_readable(taps[0].fd(), net::now() + 30s);
    taps[0].receive(64, [&](Address, ByteView datagram) { sealed.push_back(copy_of(datagram)); });
    return sealed;
  }

  void send_to_all(ByteView datagram) {
    for (const ReplicaId id : all) {
      const Address replica = admin->address_of({0, id});
      for (const Address address : {replica, control_of(replica)}) {
        const sockaddr_in to = net::to_sockaddr(address);
        sendto(socket_.fd(), datagram.data(), datagram.size(), 0,
               reinterpret_cast<const sockaddr*>(&to), sizeof to);
      }
    }
  }

  api::Counts places() {
    return result_of<api::Availability>(call({event, api::ReadAvailability{}})).total;
  }

 private:
  net::Socket socket_{{INADDR_LOOPBACK, 0}, kMiB};
};

TEST_F(Clients, OneThatDiesMidBodyLeavesNothingBehind) {
  start();
  const client::Request request = purchase_of(hold_the_seats(), "half sent");
  const std::vector<Bytes> datagrams = datagrams_of(request, client_options());
  ASSERT_GT(datagrams.size(), 4);
  for (size_t i = 0; i < datagrams.size() / 2; ++i) send_to_all(datagrams[i]);
  wait(500ms);
  EXPECT_EQ(places().sold, 0);
  const api::ReadOrder read{result_of<api::Purchased>(call(request)).order};
  EXPECT_EQ(result_of<api::Order>(call({event, read})).payload, request.payload);
}

TEST_F(Clients, ManyDieWithRequestsOpen) {
  traffic.changes = {"traffic.client_lifetime_s=0.2", "network.shared_loss=0.02",
                     "traffic.payload_bytes=[[1000, 0.9], [16384, 0.1]]"};
  start();
  wait(1500ms);
  EXPECT_GT(finish().tally.clients_replaced, 10);
}

TEST_F(Clients, OneIdWithTwoBodiesAtOnceHasOneWinner) {
  start();
  std::array<std::future<client::Reply>, 2> calls;
  without_a_majority([&] {
    inject(all, {.disk_hung = true});  // So that neither is answered before both are sent.
    for (uint16_t i = 0; i < 2; ++i) {
      const api::HoldBest hold{.buyer = 1, .count = static_cast<uint16_t>(i + 1)};
      const client::Request request{event, hold, {}, client::id_from_key("contested")};
      calls[i] = std::async(std::launch::async, [this, request] { return call(request); });
    }
    EXPECT_EQ(calls[0].wait_for(100ms), std::future_status::timeout);
    heal(all);
  });
  const std::array replies{calls[0].get(), calls[1].get()};
  const size_t winner = replies[0].get<api::Held>() != nullptr ? 0 : 1;
  EXPECT_EQ(result_of<api::Status>(replies[1 - winner]), api::Status::kIdReused);
  EXPECT_EQ(places().held, winner + 1);
}

TEST_F(Clients, TruncatedWronglyKeyedRandomAndReplayedDatagramsChangeNothing) {
  start();
  const client::Request request{
      event, api::HoldBest{.buyer = 1, .count = 1}, {}, client::id_from_key("replayed")};
  const Bytes genuine = datagrams_of(request, client_options()).at(0);
  client::Options stranger = client_options();
  stranger.keys = config::generate_keys();
  send_to_all(datagrams_of(request, stranger).at(0));
  std::mt19937 random(1);
  for (size_t size = 1; size < genuine.size(); ++size, wait(1ms)) {
    send_to_all(ByteView(genuine).first(size));
    Bytes noise(1 + random() % 1400);
    for (uint8_t& byte : noise) byte = random();
    send_to_all(noise);
  }
  EXPECT_EQ(places().held, 0);
  for (const ReplicaId id : all) EXPECT_GE(status(id).host.datagrams_rejected, genuine.size());

  send_to_all(genuine);
  until("the genuine one to take effect", [&] { return places().held == 1; });
  // Restarted replicas have forgotten the body, so only the stored result can stop it.
  without_a_majority([&] {
    power_cut(all);
    restart(all);
  });
  await_ready(all);
  for (int i = 0; i < 10; ++i, wait(20ms)) send_to_all(genuine);
  EXPECT_NE(call(request).get<api::Held>(), nullptr);
  EXPECT_EQ(places().held, 1);
}

// Slow disks bring the capacity down to what a small machine can offer twice over.
TEST_F(Clients, TwiceTheCapacityWithImpatientRetries) {
  setup.settings.reply_queue_bound = 1;
  traffic.changes = {"traffic.retry_after_ms=100", "traffic.retry_max=3"};
  start();
  inject(all, {.sync_delay_ms = 200});
  constexpr size_t kSeconds = 4;
  const size_t last_second = load->elapsed() / 1s + kSeconds;
  wait((last_second + 1) * 1s - load->elapsed());
  heal(all);
  const auto admitted = [&] {
    return call(hold_of_the_seats(1)).cause == client::Cause::kAnswered;
  };
  until("normal service", admitted, kResumeLimit);

  const bench::Tally& tally = finish().tally;
  uint64_t answered = 0;
  for (size_t second = last_second + 1 - kSeconds; second <= last_second; ++second) {
    EXPECT_GT(tally.groups[0].seconds.at(second).answered, 0) << "in second " << second;
    answered += tally.groups[0].seconds.at(second).answered;
  }
  const double mean = static_cast<double>(answered) / kSeconds;
  print_figure("answered a second during the overload", mean);
  // Answers come in two or three bursts a second, so one second is no measure of the capacity.
  EXPECT_LT(mean, traffic.rate_per_s / 2);
  EXPECT_GT(tally.retries, 0);
  EXPECT_GT(tally.of(bench::Outcome::kShed), 0);
}

}  // namespace
}  // namespace tessera::faults
