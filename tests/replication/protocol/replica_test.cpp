// A whole replica, fed single datagrams.
#include "tessera/replication/replica/replica.h"

#include <gtest/gtest.h>

#include "tessera/base/codec.h"
#include "tessera/replication/wire/peer_messages.h"

namespace tessera {
namespace {

// Replica 0 of five, on ports that do nothing.
class LoneReplica : public testing::Test, Network, Directory, Log, Machine, Snapshots, Observer {
 protected:
  static replica::Recovery proven_disk() {
    replica::Recovery recovery({.membership = founding_membership(5)});
    recovery.set_proof(Proof::kNewest);
    return recovery;
  }

  // Two peers know of no later stay, so its proof counts.
  LoneReplica() {
    for (const ReplicaId id : {1, 2}) {
      receive(id, only(0), 0,
              wire::StayAnswer{.asker = 0,
                               .id = id,
                               .incarnation = Incarnation::kFounder,
                               .voters = std::vector(5, Incarnation::kFounder),
                               .knows_lines = true});
    }
  }

  void receive(ReplicaId from, ReplicaSet to, uint64_t term, const wire::PeerMessage& message) {
    const wire::PeerHeader header{from,      Incarnation::kFounder, {}, Term{term}, to, kLogFormat,
                                  kLogFormat};
    replica.on_datagram({.key = KeyKind::kReplica, .message = encode(header, message)});
    replica.poll();
    replica.on_synced(writes);
    replica.poll();
  }

  WriteId writes = 0;
  bool told_to_rejoin = false;
  replica::Replica replica{{0, Incarnation::kFounder},
                           {},
                           {*this, *this, *this, *this, *this, *this},
                           proven_disk(),
                           Instant(1h)};

 private:
  void send(std::span<const Address>, KeyKind, ByteView, ByteView) override {}
  WriteId append(RecordKind, Index, std::span<const ByteView>, SharedBytes) override {
    return ++writes;
  }
  std::string name_of(ReplicaId) override { return {}; }
  Address resolve(const std::string&) override { return {}; }
  void diverged(std::string_view) override {}
  void trim(Index) override {}
  Index wipe() override { return {}; }
  void forget_after(Index) override {}
  [[nodiscard]] LogUsage usage() const override { return {}; }
  void submit(std::unique_ptr<Job>) override {}
  void checkpoint(Bytes, std::function<void()>) override {}
  void open(uint64_t, std::function<void(Snapshot)>) override {}
  void read(uint64_t, std::string, uint64_t, uint32_t, std::function<void(Bytes)>) override {}
  void close(uint64_t) override {}
  void verify(std::function<void(std::string)>) override {}
  uint64_t free_bytes() override { return UINT64_MAX; }
  void discard_staged() override {}
  void unstage(std::string) override {}
  void stage(std::string, uint64_t, Bytes, std::function<void()>) override {}
  void install(Snapshot, std::function<void(bool)>) override {}
  void role_changed(Role, Term, std::string_view) override {}
  void note(std::string_view) override {}
  void proof_changed(Proof) override {}
  void must_rejoin(std::string_view) override { told_to_rejoin = true; }
};

TEST_F(LoneReplica, DoesNotCountVotesThatWereGivenToARival) {
  receive(1, only(0), 1, wire::TakeOver{});
  ASSERT_EQ(replica.report().role, Role::kCandidate);
  for (const ReplicaId voter : {2, 3}) receive(voter, only(4), 2, wire::Vote{false, Term{2}});
  EXPECT_FALSE(replica.leads());
  for (const ReplicaId voter : {2, 3}) receive(voter, only(0), 2, wire::Vote{false, Term{2}});
  EXPECT_TRUE(replica.leads());
}

TEST_F(LoneReplica, IgnoresAPeerThatStatesNoReadiness) {
  receive(1, only(0), 1, wire::TakeOver{});
  receive(2, only(0), 2, wire::Status{.serial = 1});
  receive(3, only(0), 2, wire::Status{.serial = 1, .readiness = Readiness::kReady});
  for (const ReplicaId voter : {2, 3}) receive(voter, only(0), 2, wire::Vote{false, Term{2}});
  EXPECT_FALSE(replica.leads());
  receive(4, only(0), 2, wire::Vote{false, Term{2}});
  EXPECT_TRUE(replica.leads());
}

TEST_F(LoneReplica, DoesNotTakeAnothersAcknowledgementsForItsOwn) {
  const wire::Append heartbeat{.incarnation = Incarnation::kFounder, .acknowledged = Index{4}};
  receive(1, only(2), 1, heartbeat);
  EXPECT_FALSE(told_to_rejoin);
  receive(1, only(0), 1, heartbeat);
  EXPECT_TRUE(told_to_rejoin);
}

}  // namespace
}  // namespace tessera
