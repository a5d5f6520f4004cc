#include "tessera/replication/replies/answers.h"

#include <gtest/gtest.h>

#include <random>

namespace tessera::replies {
namespace {

// Answers each write with a stamp and a result of any size, and encodes the same with the codec.
class Improviser final : public Service {
 public:
  void begin_entry(const EntryStart& /*entry*/) override {}
  void write(const Request& request, Stamp stamp, AnswerSink& sink) override {
    if (random_() % 8 == 0) stamp.position = random_() >> random_() % 64;
    if (random_() % 8 == 0) stamp.position ^= uint64_t{1} << random_() % 20;
    if (random_() % 8 == 0) stamp.time = random_() >> random_() % 64;
    const Bytes result(random_() % 160, static_cast<uint8_t>(random_()));
    const auto number = static_cast<uint16_t>(request.id.counter - 1);
    Writer(parcels[request.scope]).put(wire::ParcelAnswer{number, stamp, result});
    sink.answer(stamp, result);
  }
  void read(const Request& /*request*/, Stamp /*stamp*/, AnswerSink& /*sink*/) override {}
  Checksum sample_state() override { return {}; }

  std::array<Bytes, 20> parcels;  // By body.

 private:
  std::mt19937_64 random_{1};
};

TEST(Answers, OfWritesAreWhatTheCodecGives) {
  Improviser service;
  const auto entry = std::make_shared<consensus::HeldEntry>();
  entry->index = Index{1'000'000};
  entry->time = 1'800'000'000'000;
  wire::BodyBuilder builder(Uid{1, 1});
  for (size_t scope = 0; scope < service.parcels.size(); ++scope) {
    const size_t requests = scope % 4 == 0 ? kMaxRequestsPerBody : scope - 1;
    for (uint64_t counter = 1; counter <= requests; ++counter)
      builder.add(RequestKind::kWrite, scope, {{1, 1}, counter}, bytes_of("c"), {});
    const wire::BuiltBody built = builder.finish();
    entry->bodies.push_back({.shape = {built.core_size}});
    entry->held.push_back(std::make_shared<bodies::Body>());
    ASSERT_TRUE(entry->held.back()->content.add({built.core_size}, built.digest, 0, built.bytes));
  }
  const AppliedEntry applied = apply_entry(service, entry, 0);
  for (size_t body = 0; body < service.parcels.size(); ++body)
    EXPECT_EQ(applied.bodies[body].writes.parcel, service.parcels[body]);
}

}  // namespace
}  // namespace tessera::replies
