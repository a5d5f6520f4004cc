// One replica's parts on fake ports, for tests of a single part. The simulator tests them together.
#pragma once

#include <gtest/gtest.h>

#include "tessera/replication/bodies/intake.h"
#include "tessera/replication/consensus/node.h"

namespace tessera {

class BenchTop : public testing::Test, Observer, Network, Directory, public Log {
 protected:
  static Address address_of(ReplicaId id) { return {1, static_cast<uint16_t>(10 * id + 10)}; }
  static peers::Sender header(ReplicaId id, uint64_t term) {
    return {{id, Incarnation::kFounder, tag_of(std::to_string(id)), Term{term}}, address_of(id)};
  }
  static CheckpointMeta founding() { return {.membership = founding_membership(5)}; }
  BenchTop() { roster.poll(); }

  struct MadeBody {
    wire::BodyRef ref;
    Bytes bytes;
  };
  static MadeBody make_body(uint64_t sequence, std::string_view payload = "payload",
                            ReplicaSet keepers = 0b11111) {
    wire::BodyBuilder builder({});
    builder.add(RequestKind::kWrite, 1, {{}, sequence}, {}, bytes_of(payload));
    wire::BuiltBody built = builder.finish();
    const auto extra_size = static_cast<uint32_t>(payload.size());
    return {{{{{5, 5}, sequence}, built.digest}, {{9, 9}}, {built.core_size, extra_size, keepers}},
            std::move(built.bytes)};
  }
  void deliver(const MadeBody& body, wire::Demand demand = {}) {
    const auto& [key, origin, shape] = body.ref;
    intake.on_piece(key.id.run, origin,
                    {key.id.sequence, key.digest, shape.core_size, shape.extra_size, 0,
                     shape.keepers, 0, demand},
                    body.bytes);
  }

  void hear(ReplicaId id, wire::Status status = {}, tessera::Run run = {}) {
    status.serial = roster[id].status.serial + 1;
    status.sent_us = context.now.time_since_epoch().count();
    wire::Status own;
    roster.stamp(own);
    status.echoes_us[context.id] = own.sent_us;
    roster.hear(header(id, static_cast<uint64_t>(context.term)), run, status);
    roster.poll();
  }
  void hear_everyone() {
    for (ReplicaId id = 0; id < 5; ++id) hear(id, {.clock = 1000});
  }

  wire::StayAnswer answer_of(ReplicaId id, wire::Stay synced = {}) {
    return {0,
            context.run,
            id,
            Incarnation::kFounder,
            log.stays(),
            synced,
            {},
            {},
            std::vector(5, Incarnation::kFounder),
            false,
            true};
  }

  // Takes the messages of one kind sent to peers so far, each with its receiver.
  template <class Message>
  std::vector<std::pair<ReplicaId, Message>> take_sent() {
    std::vector<std::pair<ReplicaId, Message>> found;
    for (auto& [to, message] : std::exchange(sent_, {})) {
      if (auto* wanted = std::get_if<Message>(&message)) found.emplace_back(to, *wanted);
    }
    return found;
  }

  peers::Context context{0, Incarnation::kFounder, tag_of("0"), {}, *this, {}, {}, Instant(1h)};
  peers::Roster roster{context, *this};
  peers::Post post{context, roster, *this};
  bodies::Pool pool{context};
  bodies::Repair repair{context, roster, post, pool};
  bodies::Intake intake{context, pool, repair};
  consensus::RaftLog log{context, pool, *this, founding()};
  WriteId writes = 0;
  size_t sent_to_clients = 0;

 private:
  void role_changed(Role /*role*/, Term /*term*/, std::string_view /*reason*/) override {}
  void note(std::string_view /*event*/) override {}
  void proof_changed(Proof /*proof*/) override {}
  void must_rejoin(std::string_view /*reason*/) override {}

  void diverged(std::string_view /*reason*/) override {}
  std::string name_of(ReplicaId id) override { return std::to_string(id); }
  Address resolve(const std::string& name) override { return address_of(std::stoi(name)); }

  WriteId append(RecordKind /*kind*/, Index /*index*/, std::span<const ByteView> /*parts*/,
                 SharedBytes /*tail*/) override {
    return ++writes;
  }
  void trim(Index /*through*/) override {}
  Index wipe() override { return {}; }
  void forget_after(Index) override {}
  [[nodiscard]] LogUsage usage() const override { return {}; }

  void send(std::span<const Address> to, KeyKind key, ByteView head, ByteView /*tail*/) override {
    if (key != KeyKind::kReplica) {
      ++sent_to_clients;
      return;
    }
    wire::PeerHeader from;
    wire::PeerMessage message;
    ASSERT_TRUE(Reader(head).get(from, message));
    for (const Address address : to) {
      sent_.emplace_back(address.port / 10 - 1, message);
      EXPECT_TRUE(contains(from.to, sent_.back().first));
    }
  }

  std::vector<std::pair<ReplicaId, wire::PeerMessage>> sent_;
};

}  // namespace tessera
