#include "tessera/host/net/endpoint.h"

#include <gtest/gtest.h>

#include <thread>

#include "tessera/host/config/address.h"
#include "tessera/host/net/mailbox.h"
#include "tessera/replication/wire/limits.h"

namespace tessera::net {
namespace {

class Endpoints : public testing::Test {
 protected:
  Endpoint make(Loss loss = {}) {
    return {keyring_, {.local = {config::kLoopback, 0}, .accepts = {KeyKind::kSale}, .loss = loss}};
  }

  static std::vector<Bytes> take(Endpoint& endpoint, size_t datagrams) {
    std::vector<Bytes> messages;
    const Instant deadline = now() + 10s;
    while (endpoint.received().datagrams < datagrams && now() < deadline) {
      wait_readable(endpoint.socket().fd(), deadline);
      endpoint.receive(1, [&](GroupId /*group*/, const Datagram& datagram) {
        messages.push_back(copy_of(datagram.message));
      });
    }
    return messages;
  }

  Keyring keyring_{config::random_uid(), config::generate_keys()};
};

TEST_F(Endpoints, EachReceiverGetsItsDatagramsWholeAndInOrder) {
  Endpoint sender = make();
  Endpoint first = make();
  Endpoint second = make();
  const std::array both{first.socket().address(), second.socket().address()};
  // Runs of equal sizes are batched, and must be cut apart again at the right places.
  std::vector<size_t> sizes{0, 0, 9, 1400, 1400, 700, 700, 1400, kMaxDatagramBytes - kSealBytes};
  sizes.insert(sizes.end(), 70, 20);
  std::vector<Bytes> to_first;
  std::vector<Bytes> to_second;
  for (const size_t size : sizes) {
    const Bytes& message = to_first.emplace_back(size, to_first.size());
    const size_t receivers = to_first.size() % 3 == 0 ? 1 : 2;
    if (receivers == 2) to_second.push_back(message);
    sender.send(0, std::span(both).first(receivers), KeyKind::kSale, {}, message);
  }
  sender.flush();
  EXPECT_EQ(take(first, to_first.size()), to_first);
  EXPECT_EQ(take(second, to_second.size()), to_second);
  EXPECT_EQ(sender.sent().bytes, first.received().bytes + second.received().bytes);
}

class Generations : public Endpoints {
 protected:
  Endpoint make(std::vector<KeyKind> accepts, uint64_t generation) {
    return {keyring_,
            {.local = {config::kLoopback, 0},
             .max_datagram_bytes = 1472,
             .accepts = std::move(accepts),
             .on_generation = [this, generation](GroupId, Generation later, Address) {
               heard_.emplace_back(generation, number(later));
             }}};
  }

  // Returns what arrives.
  static std::vector<Bytes> pass(Endpoint& from, Endpoint& to, KeyKind key, const Bytes& message) {
    const Address address = to.socket().address();
    const uint64_t before = to.received().datagrams - from.sent().datagrams;
    from.send(0, {&address, 1}, key, message, {});
    from.flush();
    std::vector<Bytes> arrived = take(to, before + from.sent().datagrams);
    to.flush();
    return arrived;
  }

  const std::vector<KeyKind> replicas_{KeyKind::kSale, KeyKind::kReplica};
  const Bytes request_{1, 2, 3};
  std::vector<std::pair<uint64_t, uint64_t>> heard_;  // By whom, and what.
};

TEST_F(Generations, ACallerIsToldOfALaterOneAndNeverGoesBack) {
  Endpoint caller = make({KeyKind::kSaleReply}, 0);
  Endpoint old = make(replicas_, 3);
  Endpoint next = make(replicas_, 5);
  old.raise_generation(0, Generation{3});
  next.raise_generation(0, Generation{5});
  EXPECT_TRUE(pass(caller, next, KeyKind::kSale, request_).empty());
  EXPECT_TRUE(take(caller, 1).empty());
  EXPECT_EQ(caller.generation(0), Generation{5});
  EXPECT_EQ(caller.generation(1), Generation{});
  EXPECT_EQ(pass(caller, next, KeyKind::kSale, request_), std::vector<Bytes>{request_});
  EXPECT_EQ(pass(next, caller, KeyKind::kSaleReply, request_), std::vector<Bytes>{request_});

  EXPECT_TRUE(pass(caller, old, KeyKind::kSale, request_).empty());
  EXPECT_TRUE(pass(old, caller, KeyKind::kSaleReply, request_).empty());
  EXPECT_EQ(heard_, (decltype(heard_){{0, 5}}));  // A caller's word stops no replica.
}

TEST_F(Generations, AReplicaLearnsOfALaterOneFromAPeer) {
  Endpoint old = make(replicas_, 0);
  Endpoint next = make(replicas_, 5);
  next.raise_generation(0, Generation{5});
  EXPECT_TRUE(pass(old, next, KeyKind::kReplica, request_).empty());
  EXPECT_TRUE(take(old, 1).empty());
  EXPECT_TRUE(pass(next, old, KeyKind::kReplica, request_).empty());
  EXPECT_EQ(heard_, (decltype(heard_){{0, 5}, {0, 5}}));
  EXPECT_EQ(old.generation(0), Generation{});
}

TEST_F(Generations, OperatorMessagesPassBetweenThemAndOthersStillFitThePath) {
  Endpoint one = make(replicas_, 5);
  Endpoint other = make(replicas_, 0);
  one.raise_generation(0, Generation{5});
  for (const size_t size : {size_t{10}, size_t{5000}}) {
    const Bytes message(size, kFirstAdminTag);
    EXPECT_EQ(pass(one, other, KeyKind::kSale, message), std::vector<Bytes>{message});
    EXPECT_EQ(pass(other, one, KeyKind::kSale, message), std::vector<Bytes>{message});
  }
  other.raise_generation(0, Generation{5});
  const Address to = other.socket().address();
  const Bytes largest(one.datagram_bytes({&to, 1}) - kSealBytes, 1);
  const uint64_t sliced = one.messages_sliced();
  EXPECT_EQ(pass(one, other, KeyKind::kSale, largest), std::vector<Bytes>{largest});
  EXPECT_EQ(one.messages_sliced(), sliced);
  const Bytes larger(largest.size() + 1, 1);
  EXPECT_EQ(pass(one, other, KeyKind::kSale, larger), std::vector<Bytes>{larger});
  EXPECT_EQ(one.messages_sliced(), sliced + 1);
}

TEST_F(Endpoints, ARefusalNamesThePortAndCostsNoOtherDatagram) {
  Endpoint sender = make();
  Endpoint receiver = make();
  // A connected socket holds its port, and refuses every other sender.
  const Endpoint closed = make();
  const std::array both{closed.socket().address(), receiver.socket().address()};
  const sockaddr_in other = to_sockaddr(both[1]);
  ASSERT_EQ(connect(closed.socket().fd(), reinterpret_cast<const sockaddr*>(&other), sizeof other),
            0);
  sender.socket().keep_errors(true);
  std::vector<Bytes> messages;
  for (uint8_t i = 0; i < 20; ++i) {
    const Bytes& message = messages.emplace_back(1, i);
    sender.send(0, std::span(both).first(1), KeyKind::kSale, {}, message);
    if (i % 2 == 0) sender.flush();
    sender.send(0, std::span(both).last(1), KeyKind::kSale, {}, message);
    sender.flush();
  }
  EXPECT_EQ(take(receiver, messages.size()), messages);
  EXPECT_EQ(sender.sent().failed, 0);
  wait_readable(sender.socket().fd(), now() + 10s);
  const std::vector<Address> refused = sender.socket().take_refusals();
  ASSERT_FALSE(refused.empty());
  EXPECT_EQ(refused, std::vector(refused.size(), both[0]));
}

// As when the kernel gives up hundreds of datagrams for a host that is off.
TEST_F(Endpoints, ABurstOfErrorsCostsOtherReceiversNothing) {
  Endpoint sender = make();
  Endpoint receiver = make();
  const Address to = receiver.socket().address();
  const Endpoint refuser = make();  // Connected to the receiver, it refuses every other sender.
  const sockaddr_in other = to_sockaddr(to);
  ASSERT_EQ(connect(refuser.socket().fd(), reinterpret_cast<const sockaddr*>(&other), sizeof other),
            0);
  const sockaddr_in closed = to_sockaddr(refuser.socket().address());
  sender.socket().keep_errors(true);
  const auto cause_errors = [&, fd = sender.socket().fd()](const std::stop_token& stop) {
    while (!stop.stop_requested())
      sendto(fd, "", 0, 0, reinterpret_cast<const sockaddr*>(&closed), sizeof closed);
  };
  const std::array<std::jthread, 3> others{std::jthread(cause_errors), std::jthread(cause_errors),
                                           std::jthread(cause_errors)};
  for (int i = 0; i < 20'000; ++i) {
    sender.send(0, {&to, 1}, KeyKind::kSale, bytes_of("x"), {});
    sender.flush();
  }
  EXPECT_EQ(sender.sent().unsent, 0);
}

TEST_F(Endpoints, WhatTheKernelWillNotSegmentGoesSingly) {
  Endpoint sender = make();
  Endpoint receiver = make();
  const Address to = receiver.socket().address();
  const int on = 1;  // It segments nothing without checksums.
  ASSERT_EQ(setsockopt(sender.socket().fd(), SOL_SOCKET, SO_NO_CHECK, &on, sizeof on), 0);
  const std::vector<Bytes> messages{Bytes(900, 1), Bytes(900, 2), Bytes(900, 3), Bytes(40, 4)};
  for (const Bytes& message : messages) sender.send(0, {&to, 1}, KeyKind::kSale, {}, message);
  sender.flush();
  EXPECT_EQ(take(receiver, messages.size()), messages);
}

TEST_F(Endpoints, AReceiverThatCannotBeSentToDoesNotHoldUpTheOthers) {
  Endpoint sender = make();
  Endpoint receiver = make();
  const std::array to{Address{config::kLoopback, 0}, receiver.socket().address()};
  for (int i = 0; i < 3; ++i) sender.send(0, to, KeyKind::kSale, bytes_of("x"), {});
  sender.flush();
  EXPECT_EQ(take(receiver, 3).size(), 3);
  EXPECT_EQ(sender.sent().unsent, 3);
}

TEST_F(Endpoints, AMessageOverTheLimitArrivesWholeInSmallDatagrams) {
  Endpoint sender(keyring_, {.max_datagram_bytes = kMinDatagramBytes});
  Endpoint receiver = make();
  const Address to = receiver.socket().address();
  Bytes message(kMaxDatagramBytes - kSealBytes);
  std::ranges::generate(message, std::mt19937(1));
  sender.send(0, {&to, 1}, KeyKind::kSale, ByteView(message).first(9),
              ByteView(message).subspan(9));
  sender.flush();
  EXPECT_GE(sender.sent().datagrams * kMinDatagramBytes, sender.sent().bytes);
  EXPECT_EQ(take(receiver, sender.sent().datagrams), std::vector<Bytes>{message});
}

TEST_F(Endpoints, OneOnEveryAddressAnswersFromTheOneThatWasAsked) {
  const uint16_t port = make().socket().address().port;
  Endpoint server(keyring_, {.local = {0, port}, .accepts = {KeyKind::kSale}});
  Endpoint caller = make();
  const Address asked{config::kLoopback + 8, port};
  const Address back = caller.socket().address();
  caller.send(0, {&asked, 1}, KeyKind::kSale, bytes_of("?"), {});
  caller.flush();
  take(server, 1);
  server.send(0, {&back, 1}, KeyKind::kSale, bytes_of("!"), {});
  server.flush();
  Address answered;
  wait_readable(caller.socket().fd(), now() + 10s);
  caller.receive(1, [&](GroupId /*group*/, const Datagram& in) { answered = in.from; });
  EXPECT_EQ(answered, asked);
}

TEST_F(Endpoints, ACallerSaltsOnceItsGroupHasSwitched) {
  Endpoint replica = make();
  Endpoint caller(keyring_, {.local = {config::kLoopback, 0}, .accepts = {KeyKind::kSaleReply}});
  // Returns what the seal took.
  const auto pass = [](Endpoint& from, Endpoint& to, KeyKind key, GroupId group = 0) {
    const Received before = to.received();
    const Address address = to.socket().address();
    from.send(group, {&address, 1}, key, {}, {});
    from.flush();
    EXPECT_EQ(take(to, before.datagrams + 1).size(), 1);
    return to.received().bytes - before.bytes;
  };
  EXPECT_EQ(pass(caller, replica, KeyKind::kSale), 44);
  EXPECT_EQ(pass(replica, caller, KeyKind::kSaleReply), 44);
  EXPECT_EQ(pass(caller, replica, KeyKind::kSale), 44);
  replica.start_salting(0);
  EXPECT_EQ(pass(replica, caller, KeyKind::kSaleReply), 52);
  EXPECT_EQ(pass(caller, replica, KeyKind::kSale), 52);
  EXPECT_EQ(pass(caller, replica, KeyKind::kSale, 1), 44);
  Endpoint unheard(keyring_, {.local = {config::kLoopback, 0}, .accepts = {KeyKind::kSaleReply}});
  EXPECT_EQ(pass(replica, unheard, KeyKind::kSaleReply), 52);
}

TEST_F(Endpoints, CountsAndDropsWhatIsNotAuthentic) {
  Endpoint receiver = make();
  const Socket stranger({config::kLoopback, 0}, kMiB);
  const sockaddr_in to = to_sockaddr(receiver.socket().address());
  for (const size_t size : {0, 1, 44, 1472}) {
    const Bytes junk(size, kWireVersion);
    sendto(stranger.fd(), junk.data(), size, 0, reinterpret_cast<const sockaddr*>(&to), sizeof to);
  }
  EXPECT_TRUE(take(receiver, 4).empty());
  EXPECT_EQ(receiver.received().rejected, 4);
}

TEST_F(Endpoints, InjectedLossStrikesReceiversApart) {
  Endpoint sender = make({.rate = 0.5, .seed = 1});
  Endpoint first = make();
  Endpoint second = make();
  const std::array both{first.socket().address(), second.socket().address()};
  for (uint8_t i = 0; i < 100; ++i) sender.send(0, both, KeyKind::kSale, {&i, 1}, {});
  sender.flush();
  EXPECT_NEAR(sender.sent().datagrams, 100, 30);
  EXPECT_NE(take(first, 1), take(second, 1));
}

TEST_F(Endpoints, APortInUseIsNamed) {
  const Endpoint holder = make();
  const Address taken = holder.socket().address();
  try {
    const Socket second(taken, kMiB);
    FAIL();
  } catch (const std::system_error& error) {
    EXPECT_NE(std::string(error.what()).find(config::to_string(taken)), std::string::npos);
  }
}

TEST(LossModel, KeepsItsRateAtAnyBurstLength) {
  for (const double burst : {1.0, 8.0}) {
    LossModel model({.rate = 0.05, .burst = burst, .duplicate = 0.01, .seed = 7});
    constexpr int kDatagrams = 1'000'000;
    std::array<double, 3> by_copies{};
    double runs = 0;
    for (int i = 0, last = 1; i < kDatagrams; ++i) {
      const int copies = model.copies_for({});
      ++by_copies.at(copies);
      if (copies == 0 && last != 0) ++runs;
      last = copies;
    }
    EXPECT_NEAR(by_copies[0] / kDatagrams, 0.05, 0.003);
    EXPECT_NEAR(by_copies[0] / runs, burst, 0.07 * burst);
    EXPECT_NEAR(by_copies[2] / kDatagrams, 0.0095, 0.001);
  }
}

TEST(Mailbox, APatientPostWakesOnlyAThreadThatWouldSleepPastIt) {
  for (const Duration sleep : {Duration(200ms), Duration(1h)}) {
    Mailbox mailbox;
    pollfd mail{mailbox.fd(), POLLIN};
    const std::jthread poster([&] {
      std::this_thread::sleep_for(20ms);
      mailbox.post([] {}, now() + 1min);
    });
    bool signalled = false;
    const Instant start = now();
    while (mailbox.run_tasks() == 0) {
      mailbox.wait({&mail, 1}, now() + sleep);
      signalled |= mail.revents != 0;
    }
    EXPECT_LT(now() - start, 1min);
    EXPECT_TRUE(sleep > 1min || !signalled);
  }
}

TEST(Mailbox, NoPostIsSleptThrough) {
  constexpr int kTasks = 20'000;
  Mailbox mailbox;
  std::atomic<int> done = 0;
  std::thread poster([&] {
    for (int i = 0; i < kTasks; ++i) {
      mailbox.post([&] {
        ++done;
        done.notify_one();
      });
      done.wait(i);
    }
  });
  std::array<pollfd, 1> inputs{{{mailbox.fd(), POLLIN}}};
  size_t ran = 0;
  while (done < kTasks) {
    mailbox.wait(inputs, kNever);
    ran += mailbox.run_tasks();
  }
  poster.join();
  EXPECT_EQ(ran, kTasks);
}

}  // namespace
}  // namespace tessera::net
