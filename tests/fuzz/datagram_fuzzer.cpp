// Datagrams into replicas and channels. A small group lives through a fixed story, and the input
// says which of its real datagrams get an edited twin. So every message kind is reached, in a state
// where it matters, without a corpus.
#include "fuzz/entry.h"
#include "sim/harness/tally.h"
#include "sim/harness/violation.h"
#include "sim/harness/world.h"

namespace tessera::sim {
namespace {

enum class Victims : uint8_t {
  kRequests,
  kCores,
  kReplies,
  kPeerMessages,
  kMaxValue = kPeerMessages
};

class Forger {
 public:
  Forger(FuzzedDataProvider& input, Victims victims, World& world)
      : input_(input), victims_(victims), world_(world) {
    aim();
  }

  void see(const Packet& packet, Address to) {
    if (forging_ || input_.remaining_bytes() == 0 || !wanted(packet) || skip_-- > 0) return;
    Packet twin = packet;
    if (victims_ == Victims::kCores) {
      forge_core(twin);
    } else {
      edit(twin.message);
    }
    twin.message.resize(std::min(twin.message.size(), kMinDatagramBytes - kSealBytes));
    forging_ = true;
    world_.fabric().send(std::make_shared<const Packet>(std::move(twin)), {&to, 1});
    forging_ = false;
    aim();
  }

 private:
  void aim() {
    tag_ = input_.ConsumeIntegralInRange<size_t>(0, std::variant_size_v<wire::PeerMessage> - 1);
    skip_ = input_.ConsumeIntegral<uint8_t>();
    skip_ >>= input_.ConsumeIntegralInRange(0, 7);
  }

  [[nodiscard]] bool wanted(const Packet& packet) const {
    switch (victims_) {
      case Victims::kRequests:
        return packet.key <= KeyKind::kOperator;
      case Victims::kCores:
        return packet.key <= KeyKind::kOperator && packet.message[0] == 0;
      case Victims::kReplies:
        return packet.key >= KeyKind::kSaleReply;
      default:
        return packet.key == KeyKind::kReplica && peer_message(packet)->index() == tag_;
    }
  }

  void edit(Bytes& bytes) {
    do {
      const auto at = input_.ConsumeIntegralInRange<size_t>(0, std::min<size_t>(bytes.size(), 255));
      const auto cut = input_.ConsumeIntegralInRange<size_t>(0, bytes.size() - at);
      const std::string text = input_.ConsumeRandomLengthString(40);
      const size_t erased = input_.ConsumeBool() ? cut : std::min(text.size(), bytes.size() - at);
      bytes.insert(bytes.erase(bytes.begin() + at, bytes.begin() + at + erased), text.begin(),
                   text.end());
    } while (input_.ConsumeBool());
  }

  // No search finds a matching digest, so this one is put right.
  void forge_core(Packet& packet) {
    Bytes core = copy_of(ByteView(packet.message).subspan(1 + sizeof(wire::BodyPiece)));
    edit(core);
    const wire::BodyPiece piece{.sequence = input_.ConsumeIntegral<uint8_t>(),
                                .digest = digest_of(core),
                                .core_size = static_cast<uint32_t>(core.size()),
                                .extra_size = wire::CoreReader(core, false).header().extra_size,
                                .keepers = input_.ConsumeIntegral<uint8_t>()};
    packet.run = {1, 1};
    packet.message = encode(wire::ToReplica(piece));
    append(packet.message, core);
  }

  FuzzedDataProvider& input_;
  Victims victims_;
  World& world_;
  size_t tag_ = 0;
  int skip_ = 0;
  bool forging_ = false;
};

// An election, repairs, probes, a hand-over, and a wiped replica's snapshot and catch-up.
void tell_the_story(World& world) {
  world.fabric().weather().loss = 0.1;
  world.run_for(100ms);
  world.clients().set_load({.calls_per_s = 200, .most_payload_bytes = 3 * kKiB});
  world.run_for(100ms);
  const ReplicaId leader = world.leader().value_or(0);
  world.node(leader).tell([](auto& replica) { replica.checkpoint([] {}); });
  world.node(leader).tell([](auto& replica) { replica.hand_over(kNoReplica); });
  world.run_for(30ms);
  for (const ReplicaId id : world.all()) {
    world.node(id).tell([](auto& replica) { replica.checkpoint([] {}); });
  }
  world.node(leader).wipe();
  world.run_for(30ms);
  world.node(leader).start();
  world.run_for(80ms);
}

// Forgeries change answers, so the promises are not the test. Replicas trust each other, and may
// stop on a peer's lie, but nothing from a client or to one may stop a process.
bool is_crash(std::string_view violation) {
  return violation.starts_with("invariant") || violation.starts_with("port") ||
         violation.starts_with("spinning") || violation.starts_with("datagram size");
}

}  // namespace

void fuzz(FuzzedDataProvider& input) {
  const auto victims = input.ConsumeEnum<Victims>();
  const Settings settings{.max_datagram_bytes = kMinDatagramBytes,
                          .copies = input.ConsumeBool() ? Copies::kAll : Copies::kMajority,
                          .heartbeat = 15ms,
                          .election_timeout = 50ms,
                          .retained_bytes = 2 * kKiB,
                          .log_bytes = 32 * kKiB,
                          .catch_up_entries = 4};
  World world({.replicas = 3, .clients = 2, .settings = settings},
              std::make_unique<Tally>(4 * kKiB));
  Forger forger(input, victims, world);
  world.clients().expect_copies();
  world.fabric().set_filter([&](const Packet& packet, Address to) {
    forger.see(packet, to);
    return false;
  });
  try {
    tell_the_story(world);
  } catch (const Violation& violation) {
    if (victims != Victims::kPeerMessages && is_crash(violation.what())) throw;
  }
}

}  // namespace tessera::sim
