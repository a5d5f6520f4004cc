// A request with a manifest is known by what its caller sent.
#include <gtest/gtest.h>

#include "rig.h"

namespace tessera::inventory {
namespace {

using namespace api;

struct Origins : testing::Test, Rig {
  static Manifest rows(uint32_t count) { return grid_manifest(1, count, 4); }
  static Origin file(std::string_view text, const Manifest& as_read_before) {
    return {digest_of(bytes_of(text)), manifest_digest(as_read_before)};
  }
  // Other bytes of the same manifest, as another release of zstd writes.
  static Bytes repacked(const Manifest& manifest) {
    Bytes packed = pack(manifest);
    append(packed, Bytes{0x5F, 0x2A, 0x4D, 0x18, 0, 0, 0, 0});  // An empty skippable frame.
    return packed;
  }

  Result keyed(RequestId id, const Command& command) {
    return run({.kind = kind_of(command),
                .from_operator = true,
                .scope = is_for_catalogue(command) ? kCatalogue : kEvent,
                .id = id,
                .command = encode(command),
                .format = format});
  }

  static constexpr RequestId kKey{{7, 7}};
  const Result reused = Status::kIdReused;
};

TEST_F(Origins, AManifestIsTheSameHoweverItWasPacked) {
  const RequestId counted{{8, 8}, 1};
  EXPECT_EQ(keyed(kKey, CreateEvent{pack(rows(1))}), Result{Status::kOk});
  const Result first = keyed(counted, AddSeats{pack(rows(2))});
  ASSERT_EQ(std::get<Amended>(first).seats, 4U);
  for (int pass = 0; pass < 2; ++pass, restart()) {
    EXPECT_EQ(keyed(kKey, CreateEvent{repacked(rows(1))}), Result{Status::kOk});
    EXPECT_EQ(keyed(counted, AddSeats{repacked(rows(2))}), first);
    EXPECT_EQ(keyed(counted, AddSeats{repacked(rows(3))}), reused);
  }
}

TEST_F(Origins, AFileIsTheSameHoweverItIsRead) {
  create(rows(1));
  const Result first =
      keyed(kKey, AddSeats{.packed_manifest = pack(rows(2)), .origin = file("a", rows(3))});
  ASSERT_EQ(std::get<Amended>(first).seats, 4U);
  EXPECT_EQ(keyed(kKey, AddSeats{.packed_manifest = pack(rows(4)), .origin = file("a", rows(5))}),
            first);
  EXPECT_EQ(keyed(kKey, AddSeats{pack(rows(3))}), first);
  EXPECT_EQ(keyed(kKey, AddSeats{.packed_manifest = pack(rows(4)), .origin = file("b", rows(5))}),
            reused);
}

TEST_F(Origins, AKeyFromBeforeTheSwitchKeepsItsAnswer) {
  format = kOriginFormat - 1;
  create(rows(1));
  const Result first = keyed(kKey, AddSeats{pack(rows(2))});
  ASSERT_EQ(std::get<Amended>(first).seats, 4U);
  format = kOriginFormat;
  EXPECT_EQ(keyed(kKey, AddSeats{pack(rows(2))}), first);
  EXPECT_EQ(keyed(kKey, AddSeats{.packed_manifest = pack(rows(2)), .origin = file("a", rows(2))}),
            first);
  EXPECT_EQ(keyed(kKey, AddSeats{pack(rows(3))}), reused);
}

TEST_F(Origins, ACreationIsRepeatedByAnyReadingOfItsFile) {
  const auto reserve = [&](const Manifest& reading, Origin origin) {
    return call(ReserveEvent{.name = "gala",
                             .manifest = manifest_checksum(reading),
                             .digest = manifest_digest(reading),
                             .origin = origin},
                kCatalogue);
  };
  const Result first = reserve(rows(1), file("a", rows(2)));
  ASSERT_EQ(std::get<EventEntry>(first).event, kEvent);
  ASSERT_EQ(status(CreateEvent{pack(rows(1), file("a", rows(2)))}), Status::kOk);
  restart();
  EXPECT_EQ(reserve(rows(2), {}), first);
  EXPECT_EQ(reserve(rows(3), file("a", rows(2))), first);
  EXPECT_EQ(reserve(rows(3), file("b", rows(2))), Result{Status::kNameTaken});
  EXPECT_EQ(status(CreateEvent{pack(rows(2))}), Status::kOk);
  EXPECT_EQ(status(CreateEvent{pack(rows(3), file("a", rows(2)))}), Status::kOk);
  EXPECT_EQ(status(CreateEvent{pack(rows(3))}), Status::kEventExists);
  EXPECT_EQ(get<Availability>(ReadAvailability{}).total.free, 4U);
}

}  // namespace
}  // namespace tessera::inventory
