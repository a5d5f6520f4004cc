#include <gtest/gtest.h>

#include <functional>
#include <random>

#include "tessera/base/codec.h"
#include "tessera/tickets/api/command.h"
#include "tessera/tickets/api/result.h"
#include "tessera/tickets/api/seat_index.h"

namespace tessera::api {
namespace {

// One row of the most seats allowed, with random printable labels.
Manifest scrambled(size_t label_bytes) {
  Manifest manifest = grid_manifest(1, 1, kMaxSeats);
  std::mt19937 random(1);
  for (std::string& label : manifest.sections[0].rows[0].seats) {
    label.resize(label_bytes);
    for (char& letter : label) letter = static_cast<char>('!' + random() % 94);
  }
  return manifest;
}

TEST(Encoding, StoredResultsAreSmall) {
  EXPECT_EQ(encode(Result{Status::kSoldOut}).size(), 2);
  EXPECT_EQ(encode(Result{Conflict{{{49'000, 2}}}}).size(), 6);
  EXPECT_EQ(encode(Result{Purchased{10'000, 10'000}}).size(), 5);
  EXPECT_EQ(encode(Result{Held{{1}, {{{49'000, 2}}}, 10'000, 5000}}).size(), 20);
}

TEST(Encoding, TheLargestPageOfOrdersFitsAResult) {
  Order order{UINT32_MAX, UINT64_MAX, std::string(kMaxReferenceBytes, 'r'), UINT64_MAX};
  order.places.seats.assign(kMaxPlacesPerHold, {kMaxSeats, 1});
  order.refunded = order.places;
  order.total = order.refunded_total = UINT64_MAX;
  order.payload.resize(kMaxPayloadBytes);
  EXPECT_LE(encode(Result{OrderPage{std::vector(kMaxOrdersPerPage, order)}}).size(),
            kMaxResultBytes);
}

TEST(Commands, KnowTheirKindAndRole) {
  EXPECT_EQ(kind_of(Purchase{}), RequestKind::kKeptPayload);
  EXPECT_EQ(kind_of(HoldBest{}), RequestKind::kWrite);
  EXPECT_EQ(kind_of(ExportOrders{}), RequestKind::kRead);
  EXPECT_TRUE(is_urgent(Purchase{}));
  EXPECT_FALSE(is_urgent(HoldBest{}));
  EXPECT_TRUE(is_operator_only(Archive{}));
  EXPECT_FALSE(is_operator_only(FindEvent{}));
  EXPECT_EQ(name_of(Command{ReadChanges{}}), "read_changes");
}

TEST(Statuses, HaveNamesEvenOutOfRange) {
  EXPECT_EQ(name_of(Status::kCursorTooOld), "cursor_too_old");
  EXPECT_EQ(name_of(Status{200}), "unrecognised");
  EXPECT_EQ(status_of(Conflict{}), Status::kConflict);
  EXPECT_EQ(status_of(Held{}), Status::kOk);
}

TEST(Manifests, TheLargestRegularVenuePacksIntoAFewKilobytes) {
  const Manifest manifest = grid_manifest(100, 50, 50);
  EXPECT_TRUE(validate(manifest).empty());
  EXPECT_LT(pack(manifest).size(), 4 * kKiB);
  EXPECT_EQ(unpack(pack(manifest)), manifest);
}

TEST(Manifests, DecimalsAreKeptAndTheUsualOnesTakeNoRoom) {
  const Manifest usual = grid_manifest(1, 1, 2);
  EXPECT_EQ(manifest_checksum(usual),
            checksum_of(encode(usual.tiers, usual.sections, usual.pools, usual.terms)));
  Manifest stored = usual;
  stored.decimals_assumed = true;
  EXPECT_EQ(manifest_digest(stored), manifest_digest(usual));
  EXPECT_EQ(unpack(pack(usual)), usual);
  EXPECT_EQ(unpack(pack(stored)), stored);
  stored.channels.push_back({"presale", {{0, 1}}});
  EXPECT_EQ(unpack(pack(stored)), stored);
  Manifest yen = usual;
  yen.decimals = 0;
  EXPECT_EQ(unpack(pack(yen)), yen);
  EXPECT_NE(manifest_digest(yen), manifest_digest(usual));
  yen.decimals = kMaxDecimals + 1;
  EXPECT_EQ(validate(yen).size(), 1);
}

TEST(Manifests, RandomLabelsFitOneCommandOrAreRefused) {
  const Manifest fits = scrambled(16);
  EXPECT_TRUE(validate(fits).empty());
  EXPECT_LE(encode(Command{CreateEvent{pack(fits)}}).size(), kMaxCommandBytes);
  EXPECT_EQ(validate(scrambled(32)).size(), 1);
}

TEST(Manifests, DamagedOrOversizedBytesDoNotUnpack) {
  const Bytes packed = pack(grid_manifest(2, 2, 2));
  for (size_t size = 0; size < packed.size(); ++size) {
    EXPECT_FALSE(unpack(ByteView(packed).first(size))) << size;
  }
  EXPECT_FALSE(unpack(pack({.tiers = {{std::string(kMaxManifestBytes, 'x')}}}), kMaxManifestBytes));
  EXPECT_FALSE(unpack(pack({.tiers = {{std::string(kMaxCorrectedManifestBytes, 'x')}}})));
}

TEST(Manifests, EachFaultIsNamed) {
  using Fault = std::pair<std::string, std::function<void(Manifest&)>>;
  const std::vector<Fault> faults = {
      {"seat '1' appears twice", [](Manifest& m) { m.sections[0].rows[1].label = "1"; }},
      {"seat '1' appears twice", [](Manifest& m) { m.sections[1].name = "S1"; }},
      {"has no rows", [](Manifest& m) { m.sections[0].rows.clear(); }},
      {"has no seats", [](Manifest& m) { m.sections[0].rows[0].seats.clear(); }},
      {"1 to 64 bytes", [](Manifest& m) { m.sections[0].rows[0].seats[0].clear(); }},
      {"row '1' names no tier", [](Manifest& m) { m.sections[0].rows[0].tier = 1; }},
      {"pool 'floor' names no tier", [](Manifest& m) { m.pools[0].tier = 1; }},
      {"costs more", [](Manifest& m) { m.tiers[0].price = kMaxPrice + 1; }},
      {"standing places", [](Manifest& m) { m.pools[0].capacity = kMaxStanding + 1; }},
      {"250000 seats", [](Manifest& m) { m = grid_manifest(1, 1, kMaxSeats + 1); }},
      {"nothing to sell", [](Manifest& m) { m = {}; }},
      {"hold times", [](Manifest& m) { m.terms.hold_ms = 0; }},
      {"longest hold time", [](Manifest& m) { m.terms.max_hold_ms = 1; }},
      {"close after", [](Manifest& m) { m.terms.opens_at = m.terms.closes_at = 5; }},
  };
  for (const auto& [words, spoil] : faults) {
    Manifest manifest = grid_manifest(2, 2, 2, 10);
    spoil(manifest);
    const std::vector<std::string> problems = validate(manifest);
    ASSERT_FALSE(problems.empty()) << words;
    EXPECT_NE(problems[0].find(words), std::string::npos) << problems[0];
  }
}

TEST(SeatIndex, TreatsLabelsAsOpaqueText) {
  const SeatIndex index(
      {.tiers = {{"near", 9}, {"far", 4}},
       .sections = {
           {"Stalls", {{"Z", 0, {"01", "1", "12A"}}, {"AA", 1, {"3"}}, {"Z", 1, {"2"}}}}}});
  ASSERT_EQ(index.seat_count(), 5);
  for (SeatNumber seat = 0; seat < 5; ++seat) EXPECT_EQ(index.find(index.label_of(seat)), seat);
  EXPECT_EQ(index.find({"Stalls", "Z", "1"}), 1);
  EXPECT_EQ(index.find({"Stalls", "Z", "2"}), 4);
  EXPECT_FALSE(index.find({"Stalls", "Z", "001"}));
  EXPECT_EQ(index.tier_of(3).name, "far");
  EXPECT_EQ(index.find_tier("far"), 1);
  EXPECT_FALSE(index.find_section("Circle"));
}

TEST(SeatIndex, FindsEveryOneOfTheMostRows) {
  // So many that some of their names share a hash.
  const SeatIndex index(grid_manifest(500, 500, 1));
  for (SeatNumber seat = 0; seat < index.seat_count(); ++seat) {
    const std::string section = "S" + std::to_string(seat / 500 + 1);
    ASSERT_EQ(index.find({section, std::to_string(seat % 500 + 1), "1"}), seat);
    ASSERT_FALSE(index.has_row(section, std::to_string(seat % 500 + 501)));
  }
}

TEST(SeatIndex, FindsEverySeatOfRowsNumberedEitherWay) {
  Manifest manifest = grid_manifest(2, 12, 120);
  std::ranges::reverse(manifest.sections[1].rows[3].seats);
  const SeatIndex index(std::move(manifest));
  for (SeatNumber seat = 0; seat < index.seat_count(); ++seat) {
    ASSERT_EQ(index.find(index.label_of(seat)), seat);
  }
  EXPECT_FALSE(index.find({"S2", "4", "121"}));
}

}  // namespace
}  // namespace tessera::api
