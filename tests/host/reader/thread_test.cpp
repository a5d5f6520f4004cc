#include "tessera/host/reader/thread.h"

#include <gtest/gtest.h>

#include <numeric>

#include "tessera/host/config/address.h"

namespace tessera::reader {
namespace {

class Readers : public testing::Test {
 protected:
  net::Endpoint make() {
    return {keyring_, {.local = {config::kLoopback, 0}, .accepts = {KeyKind::kSale}}};
  }

  // Each is a packet of its own, which holds its number.
  void send_numbers(size_t count) {
    for (size_t i = 0; i < count; ++i) {
      sender_.send(0, {&address_, 1}, KeyKind::kSale, encode(wire::ToReplica(wire::Probe{})),
                   encode(sent_++));
      sender_.flush();
    }
  }

  static wire::BuiltBody make_body(size_t payload_bytes) {
    wire::BodyBuilder builder({});
    builder.add(RequestKind::kWrite, 1, {{}, 1}, {}, Bytes(payload_bytes, 7));
    return builder.finish();
  }

  // Queues the pieces that lie in `range`.
  void queue_pieces(net::Endpoint& from, const wire::BuiltBody& body, uint64_t sequence,
                    wire::Range range = wire::kEverything) {
    const auto extra_size = static_cast<uint32_t>(body.bytes.size() - body.core_size);
    wire::for_each_piece_of(
        {sequence, body.digest, body.core_size, extra_size, 0, 1}, body.bytes, 1, kPieceBytes,
        [&](ReplicaSet to, const auto& head, ByteView bytes) {
          if (to == 0 || head.offset < range.begin || head.offset >= range.end) return;
          from.send(0, {&address_, 1}, KeyKind::kSale, encode(wire::ToReplica(head)), bytes);
        });
  }

  // It waits as a replica does: for the thread while that is the source, or else for the socket.
  void take_until(uint64_t datagrams) {
    const Instant deadline = net::now() + 10s;
    while (receiver_.received().datagrams < datagrams) {
      if (!more_) net::wait_readable(thread_.fd() >= 0 ? thread_.fd() : socket_fd(), deadline);
      ASSERT_LT(net::now(), deadline) << "nothing woke it";
      more_ = thread_.receive(1, [&](const Datagram& datagram, bodies::Bundle* bundle) {
        waited_ = datagram.waited;
        if (bundle != nullptr) return bundles_.push_back(std::move(*bundle));
        wire::ToReplica message;
        Reader reader(datagram.message);
        ASSERT_TRUE(reader.get(message));
        if (std::holds_alternative<wire::BodyPiece>(message)) return void(++lone_pieces_);
        numbers_.push_back(*decode<uint64_t>(reader.rest()));
      });
    }
  }

  void expect_all_in_order() {
    std::vector<uint64_t> all(sent_);
    std::iota(all.begin(), all.end(), 0);
    EXPECT_EQ(numbers_, all);
  }

  void start_and_await_a_read() {
    thread_.start();
    net::wait_readable(thread_.fd(), net::now() + 10s);
  }
  [[nodiscard]] int socket_fd() const { return receiver_.socket().fd(); }

  static constexpr uint32_t kPieceBytes = 100;
  net::Keyring keyring_{config::random_uid(), config::generate_keys()};
  net::Endpoint sender_ = make();
  net::Endpoint receiver_ = make();
  const Address address_ = receiver_.socket().address();
  Thread thread_{receiver_};
  bool more_ = false;
  uint64_t sent_ = 0;
  std::vector<uint64_t> numbers_;
  std::vector<bodies::Bundle> bundles_;
  size_t lone_pieces_ = 0;
  Duration waited_{};
};

TEST_F(Readers, NoDatagramIsLostOrOvertakenAsTheThreadStartsAndStops) {
  for (size_t round = 0; round < 60; ++round) {
    send_numbers(40);
    round % 2 == 0 ? thread_.start() : thread_.stop();
    send_numbers(40);
    take_until(sent_ - round % 3 * 30);
  }
  take_until(sent_);
  expect_all_in_order();
}

TEST_F(Readers, ABodyComesAsOneBundleAndCountsAsItsDatagrams) {
  const wire::BuiltBody body = make_body(1000);
  queue_pieces(sender_, body, 1);
  sender_.flush();
  send_numbers(1);
  thread_.start();
  take_until(sender_.sent().datagrams);
  ASSERT_EQ(bundles_.size(), 1);
  ASSERT_TRUE(bundles_[0].content().has_extra());
  EXPECT_EQ(copy_of(bundles_[0].content().extra()), Bytes(1000, 7));
  EXPECT_EQ(lone_pieces_, 0);
  EXPECT_EQ(receiver_.received().bytes, sender_.sent().bytes);
  expect_all_in_order();
}

TEST_F(Readers, AnotherSendersPiecesStayOutOfABundle) {
  const wire::BuiltBody body = make_body(1000);
  net::Endpoint other = make();
  queue_pieces(sender_, body, 1, {0, 5 * kPieceBytes});
  sender_.flush();
  queue_pieces(other, body, 1, {5 * kPieceBytes, UINT32_MAX});
  other.flush();
  thread_.start();
  take_until(sender_.sent().datagrams + other.sent().datagrams);
  ASSERT_EQ(bundles_.size(), 1);
  EXPECT_EQ(bundles_[0].end(), 5 * kPieceBytes);
  EXPECT_EQ(lone_pieces_, other.sent().datagrams);
}

TEST_F(Readers, TheFirstPiecesOfManyBodiesDoNotAllGetMemory) {
  const wire::BuiltBody body = make_body(1000);
  for (uint64_t sequence = 1; sequence <= 60; ++sequence)
    queue_pieces(sender_, body, sequence, {0, 1});
  sender_.flush();  // As one packet, and so in one read.
  thread_.start();
  take_until(60);
  EXPECT_LT(bundles_.size(), 30);
  EXPECT_EQ(bundles_.size() + lone_pieces_, 60);
}

TEST_F(Readers, WhatTheOwnerDoesNotTakeStaysInTheSocket) {
  thread_.start();
  const auto socket_is_emptied = [&] {
    pollfd socket{.fd = socket_fd(), .events = POLLIN};
    for (const Instant patience = net::now() + 200ms; net::now() < patience;) {
      if (poll(&socket, 1, 0) == 0) return true;
      std::this_thread::yield();
    }
    return false;
  };
  // Nearly each of these makes a batch of its own.
  do {
    send_numbers(1);
  } while (sent_ < 1000 && socket_is_emptied());
  EXPECT_LT(sent_, 1000);
  take_until(sent_);
  expect_all_in_order();
}

TEST_F(Readers, AWaitIncludesTheTimeInTheThreadsQueue) {
  send_numbers(1);
  start_and_await_a_read();
  std::this_thread::sleep_for(5ms);
  take_until(1);
  EXPECT_GE(waited_, 5ms);
}

TEST_F(Readers, NothingGetsThroughOnceItsKeyIsRetired) {
  send_numbers(1);
  start_and_await_a_read();
  thread_.stop_and_discard();
  EXPECT_EQ(thread_.fd(), -1);
  receiver_.set_keys(config::generate_keys());
  thread_.start();
  send_numbers(1);
  take_until(1);
  EXPECT_TRUE(numbers_.empty());
  EXPECT_EQ(receiver_.received().rejected, 1);
}

}  // namespace
}  // namespace tessera::reader
