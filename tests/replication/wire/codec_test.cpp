#include "tessera/base/codec.h"

#include <gtest/gtest.h>

#include "tessera/replication/wire/peer_messages.h"

namespace tessera {
namespace {

constexpr wire::Grant kLargestGrant{.window_bytes = UINT32_MAX,
                                    .gap_us = UINT32_MAX,
                                    .commit_ms = UINT16_MAX,
                                    .quota_bytes = UINT32_MAX};

struct Sample {
  int64_t balance = 0;
  uint16_t small = 0;
  std::string name;
  std::vector<uint32_t> list;
  std::optional<Checksum> digest;
  std::variant<bool, std::string> either;
  bool operator==(const Sample&) const = default;
};

Sample sample() { return {-3, 300, "ab", {1, 128}, Checksum{7}, std::string("x")}; }

TEST(Codec, WritesTheDocumentedBytes) {
  EXPECT_EQ(encode(sample()),
            (Bytes{5, 0xac, 2, 2, 'a', 'b', 2, 1, 0x80, 1, 1, 7, 0, 0, 0, 0, 0, 0, 0, 1, 1, 'x'}));
  EXPECT_EQ(decode<Sample>(encode(sample())), sample());
}

TEST(Codec, RejectsEveryTruncationAndTrailingBytes) {
  Bytes bytes = encode(sample());
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(decode<Sample>(ByteView(bytes).first(size))) << size;
  }
  bytes.push_back(0);
  EXPECT_FALSE(decode<Sample>(bytes));
}

TEST(Codec, RejectsValuesThatDoNotFit) {
  EXPECT_FALSE(decode<uint16_t>(encode(uint32_t{65536})));
  EXPECT_FALSE(decode<bool>(Bytes{2}));
  EXPECT_FALSE((decode<std::variant<bool, uint8_t>>(Bytes{2, 0})));
  EXPECT_FALSE(decode<std::vector<uint64_t>>(encode(uint64_t{1} << 60)));
  EXPECT_FALSE(decode<uint64_t>(Bytes(11, 0xff)));
}

TEST(Codec, TheFullestStatusFitsTheSmallestDatagram) {
  constexpr Index kFar{uint64_t{1} << 48};
  constexpr Term kLate{uint64_t{1} << 32};
  wire::Status status{.serial = number(kFar), .clock = number(kFar)};
  status.members_since = status.base = status.received = status.matched = status.commit = kFar;
  status.appended = status.applied = status.replied = status.resend_from = status.keep_after = kFar;
  status.probes_against.fill(UINT32_MAX);
  status.last_era = UINT64_MAX;
  status.sale_key = status.second_sale_key = UINT16_MAX;
  status.spilled = 2'000'000;
  status.readiness = Readiness::kReady;
  status.logged.assign(wire::Status::kMaxLogged, {kFar, kLate, UINT64_MAX});
  status.wanted.assign(wire::Status::kMaxWanted, {kFar, kLate, UINT64_MAX});
  status.offers.assign(wire::Status::kMaxOffers, {{{}, UINT64_MAX}, {}});
  status.solid = status.last = kFar;
  status.last_term = kLate;
  status.queue_ms = UINT16_MAX;
  status.sent_us = number(kFar);
  status.echoes_us.fill(number(kFar));
  status.state.emplace();
  status.reckoned = number(kFar);
  status.strain_us = UINT32_MAX;
  status.delay_us = UINT16_MAX;
  status.dispute.own = {kFar};
  status.intake_wait_us = status.work_wait_us = status.relayed_clients = UINT32_MAX;
  status.grant = {kLate, number(kFar), true, true, kLargestGrant};
  EXPECT_LE(encode(status).size() + wire::kMaxPeerHeaderBytes + kSealBytes, kMinDatagramBytes);
}

TEST(Codec, TheLargestHeadOfAParcelFitsItsRoom) {
  wire::ParcelPiece piece{2 * wire::kFirstRelayed, Digest{}, wire::kMaxParcelBytes,
                          wire::kMaxParcelBytes};
  piece.inside_us.fill(piece.resend_us = UINT32_MAX);
  const wire::Feedback feedback{.members_since = Index{uint64_t{1} << 40},
                                .grant = kLargestGrant,
                                .reserve_bytes = UINT32_MAX,
                                .probe_gap_ms = UINT16_MAX,
                                .relay_wait_ms = UINT16_MAX};
  EXPECT_LE(encode(wire::ToClient{feedback, {}, piece}).size(), wire::kMaxParcelHeadBytes);
}

TEST(Codec, AnEntrysDoubtTakesNoRoomUnlessItHasOne) {
  const Bytes sure = encode(wire::Entry{});
  const Bytes unsure = encode(wire::Entry{.doubt_ms = 100});
  EXPECT_EQ(unsure.size(), sure.size() + 1);
  EXPECT_EQ(decode<wire::Entry>(sure).value().doubt_ms, 0);
  EXPECT_EQ(decode<wire::Entry>(unsure).value().doubt_ms, 100);
}

TEST(Codec, TheLargestChangeOfMembersFitsTheSmallestDatagram) {
  const Member member{Incarnation{UINT64_MAX}, std::string(Member::kMaxNameBytes, 'x'),
                      std::vector<NameTag>(Member::kMaxLeft)};
  const wire::Entry entry{.membership = Membership{Index{UINT32_MAX}, {kMaxReplicas, member}}};
  const wire::PeerMessage tail = wire::Tail{.append = {.entries = {entry}}};
  EXPECT_LE(encode(tail).size() + wire::kMaxPeerHeaderBytes + kSealBytes, kMinDatagramBytes - 32);
}

TEST(Codec, ALongValueComesBackWhereverItsPartsFall) {
  struct Item {
    uint64_t number = 0;
    std::string text;
    bool operator==(const Item&) const = default;
  };
  std::vector<Item> items;
  for (size_t i = 0; i < 500; ++i) {
    items.push_back({UINT64_MAX >> i % 64, std::string(i % 41, static_cast<char>(i))});
    ASSERT_EQ(decode<std::vector<Item>>(encode(items)), items);
  }
}

struct Earlier {
  using Growable = void;
  uint32_t first = 0;
};
struct Later {
  using Growable = void;
  uint32_t first = 0;
  std::string added = "default";
};

TEST(Codec, AGrowableStructIsReadByEarlierAndLaterReleases) {
  for (const size_t size : {1, 126, 127, 20'000}) {
    const Bytes later = encode(Later{7, std::string(size, 'x')}, uint8_t{9});
    Earlier earlier;
    Later same;
    uint8_t next = 0;
    ASSERT_TRUE(Reader(later).get(earlier, next));
    EXPECT_EQ(earlier.first, 7);
    EXPECT_EQ(next, 9);
    ASSERT_TRUE(Reader(later).get(same, next));
    EXPECT_EQ(same.added, std::string(size, 'x'));
  }
  EXPECT_EQ(decode<Later>(encode(Earlier{7})).value_or(Later{0, ""}).added, "default");
  EXPECT_FALSE(decode<Later>(Bytes{3, 7, 5, 'x'}));  // The field is longer than the struct.
}

struct Stored {
  uint32_t first = 0;
};
struct Widened {
  static constexpr size_t kFirstFields = 1;
  uint32_t first = 0;
  std::string second;
  uint32_t third = 0;
};

TEST(Codec, AnAlternativeKeepsItsBytesUntilAnAddedFieldIsUsed) {
  using Before = std::variant<bool, Stored>;
  using After = std::variant<bool, Widened>;
  EXPECT_EQ(encode(After{Widened{7}}), encode(Before{Stored{7}}));
  EXPECT_EQ(encode(After{Widened{7, "x"}}), (Bytes{0x81, 1, 7, 1, 'x'}));
  for (const Widened& value : {Widened{7}, Widened{7, "x"}, Widened{7, "", 9}}) {
    const After read = decode<After>(encode(After{value})).value_or(false);
    EXPECT_EQ(encode(std::get<Widened>(read)), encode(value));
  }
  EXPECT_FALSE(decode<Before>(encode(After{Widened{7, "x"}})));
  EXPECT_FALSE(decode<After>(Bytes{0x81, 3, 7, 0, 0}));
}

TEST(Codec, AnAlternativeIsReadByItselfAsInItsVariant) {
  using Either = std::variant<bool, Widened>;
  for (const Widened& value : {Widened{7}, Widened{7, "x"}, Widened{7, "", 9}}) {
    const Bytes bytes = encode(Either{value});
    for (size_t size = 0; size <= bytes.size(); ++size) {
      Widened read{1, "stale", 2};
      Reader reader(ByteView(bytes).first(size));
      EXPECT_EQ(reader.get_alternative(read), size == bytes.size());
      EXPECT_TRUE(size < bytes.size() || (reader.done() && encode(read) == encode(value)));
    }
  }
}

TEST(Codec, ANumberHasAtMost64Bits) {
  Bytes bytes = encode(UINT64_MAX);
  EXPECT_EQ(decode<uint64_t>(bytes), UINT64_MAX);
  bytes.back() = 2;
  EXPECT_FALSE(decode<uint64_t>(bytes));
}

TEST(Codec, AViewHasTheSameBytesWhetherOrNotTheyFitTheStage) {
  Bytes buffer{1, 2, 3};
  Writer writer(buffer);
  for (uint32_t size = 0; size < 300; ++size) {
    const std::vector<uint32_t> list(size, size);
    const std::string text(size % 40, 'x');
    EXPECT_EQ(copy_of(writer.view_of(list, text, size)), encode(list, text, size)) << size;
  }
}

}  // namespace
}  // namespace tessera
