// Until its switch, a group and its clients send nothing that the previous release does not know.
#include <boost/core/demangle.hpp>

#include "sim/scenario.h"
#include "tessera/base/codec.h"
#include "tessera/replication/wire/peer_messages.h"

namespace tessera::sim {
namespace {

// Each struct that could grow in release 0.4.0, with the number of its fields there. Every kind of
// message is such a struct, so a new kind is missing here.
const std::map<std::string, size_t, std::less<>> kPreviousFields{
    {"Append", 6},      {"Ballot", 5},       {"BodiesPending", 0},   {"BodyGone", 2},
    {"BodyMissing", 3}, {"BodyPiece", 8},    {"CheckpointMeta", 9},  {"ChunkAsk", 3},
    {"ChunkPiece", 4},  {"ChunkRefusal", 1}, {"Copied", 1},          {"EntriesChunk", 3},
    {"Entry", 9},       {"Feedback", 8},     {"FileChunk", 4},       {"Foothold", 1},
    {"Grant", 10},      {"Inquiry", 1},      {"ListingChunk", 1},    {"MembersAsk", 0},
    {"Membership", 2},  {"ParcelAsk", 4},    {"ParcelGone", 2},      {"ParcelPiece", 8},
    {"PeerHeader", 7},  {"Probe", 1},        {"Receipt", 3},         {"RepairAsk", 1},
    {"RepairLack", 1},  {"RepairPiece", 6},  {"SnapshotRefused", 0}, {"Split", 2},
    {"Status", 45},     {"StayAnswer", 11},  {"StayAsk", 6},         {"Submit", 5},
    {"Tail", 4},        {"TailAsk", 1},      {"TakeOver", 0},        {"Testimony", 9},
    {"Vote", 4},        {"VoteAsk", 5}};

// Notes the structs that it meets, and those of them that have more than they had in 0.4.0.
struct Census {
  std::set<std::string> met;
  std::set<std::string> grown;

  template <class T>
  void check(const T& value) {
    static const std::string name = [] {
      const std::string whole = boost::core::demangle(typeid(T).name());
      return whole.substr(whole.rfind(':') + 1);
    }();
    met.insert(name);
    const auto previous = kPreviousFields.find(name);
    if (previous == kPreviousFields.end()) return void(grown.insert(name));
    if (boost::pfr::tuple_size_v<T> == previous->second) return;
    Bytes known;
    boost::pfr::for_each_field(value, [&](const auto& field, size_t place) {
      if (place < previous->second) Writer(known).put(field);
    });
    if (encode(value) != encode(known)) grown.insert(name);
  }

  template <class T>
  void walk(const T& value) {
    if constexpr (codec::Growable<T>) check(value);
    if constexpr (std::is_scalar_v<T> || std::is_empty_v<T> || codec::Raw<T> || codec::Blob<T>) {
      return;
    } else if constexpr (codec::List<T> || codec::Array<T>) {
      for (const auto& item : value) walk(item);
    } else if constexpr (codec::Optional<T>) {
      if (value) walk(*value);
    } else if constexpr (codec::Variant<T>) {
      std::visit([this](const auto& held) { this->walk(held); }, value);
    } else {
      boost::pfr::for_each_field(value, [this](const auto& field) { this->walk(field); });
    }
  }

  template <class... Parts>
  void read(const Packet& packet, Parts... parts) {
    if (!Reader(packet.message).get(parts...)) grown.insert("an unreadable datagram");
    (walk(parts), ...);
  }

  void take(const Packet& packet) {
    if (packet.key == KeyKind::kReplica) {
      read(packet, wire::PeerHeader{}, wire::PeerMessage{});
    } else if (packet.key == KeyKind::kSale || packet.key == KeyKind::kOperator) {
      read(packet, wire::ToReplica{});
    } else {
      read(packet, wire::ToClient{});
    }
  }
};

class PreviousWire : public Scenario {
 protected:
  void start_in(uint8_t format) {
    setup.format = format;
    setup.settings.retained_bytes = 8 * kKiB;
    setup.settings.copies = Copies::kMajority;
    start();
    world->fabric().set_filter([this](const Packet& packet, Address /*to*/) {
      census_.take(packet);
      return false;
    });
    node(b).tell([](replica::Replica& replica) { replica.set_sale_keys(1, 2); });
  }

  // A rest, losses, stutters, a failover, a hand-over and a replica that needs a snapshot.
  void live_through_faults() {
    wait(2s);
    world->fabric().weather().loss = 0.03;
    load(400);
    for (int stop = 0; stop < 30; ++stop, wait(5ms)) {
      for (const ReplicaId id : world->all()) node(id).pause();
      wait(10ms);
      for (const ReplicaId id : world->all()) node(id).resume();
    }
    for (const ReplicaId id : world->all())
      node(id).tell([](replica::Replica& replica) { replica.checkpoint([] {}); });
    wait(300ms);
    node(a).wipe();
    wait(500ms);
    node(a).start();
    await_all_ready();
    steer_to(a);
    node(c).reboot();
    node(c).start();
    await_all_ready();
  }

  Census census_;
};
INSTANTIATE_TEST_SUITE_P(Seeds, PreviousWire, script_seeds(2));

TEST_P(PreviousWire, IsAllThatIsSentBeforeTheSwitch) {
  start_in(kPreviousFormat);
  live_through_faults();
  EXPECT_EQ(census_.grown, std::set<std::string>());
  for (const char* kind : {"Status", "Grant", "ParcelPiece", "Probe", "MembersAsk", "Vote",
                           "TakeOver", "RepairAsk", "FileChunk", "Testimony", "StayAnswer"}) {
    EXPECT_TRUE(census_.met.contains(kind)) << kind;
  }
}

TEST_P(PreviousWire, GrowsAfterIt) {
  start_in(kLogFormat);
  live_through_faults();
  for (const char* kind : {"Status", "ParcelPiece"})
    EXPECT_TRUE(census_.grown.contains(kind)) << kind;
}

// The one exception. 0.4.0 moved a replica by a copy of its files, which this release cannot do, so
// `replace` has to work before the switch. It tutors only if no replica runs that release.
TEST_P(PreviousWire, GainsOnlyTheSuccessorsNameWhileAMachineIsReplaced) {
  start_in(kPreviousFormat);
  load(400);
  world->replace(c);
  until(
      "the replacement", [this] { return !world->replacing(); }, 20s);
  EXPECT_EQ(census_.grown, std::set<std::string>{"PeerHeader"});
}

}  // namespace
}  // namespace tessera::sim
