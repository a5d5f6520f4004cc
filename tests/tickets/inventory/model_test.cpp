#include "tickets/inventory/model.h"

#include "tickets/inventory/rig.h"
#include "tickets/inventory/shopper.h"

namespace tessera::inventory {
namespace {

using api::Status;

constexpr uint64_t kEvents = 2;

// Runs one history against the model, a replica that saves and restarts at random, and a replica
// that never saves, looks ahead or sees a read.
class Trial {
 public:
  explicit Trial(uint64_t seed) : random_(seed) {
    steady_.looks_ahead = false;
    for (uint64_t i = 0; i < kEvents; ++i) {
      const api::Manifest& manifest = shoppers_.emplace_back(seed * kEvents + i, kStart).manifest();
      models_.emplace_back(manifest, kStart);
      restless_.create(manifest, api::event_id(i + 1, 0));
      steady_.create(manifest, api::event_id(i + 1, 0));
    }
  }

  void step(std::set<Status>& seen) {
    if (random_() % 4 == 0) wait(random_() % 300 == 0 ? 500 : random_() % 6);
    if (random_() % 200 == 0) restless_.checkpoint();
    if (random_() % 500 == 0) {
      restless_.restart();
      ASSERT_EQ(restless_.group().digest(), steady_.group().digest());
    }

    const uint64_t i = random_() % kEvents;
    const api::EventId event = api::event_id(i + 1, 0);
    const api::Command command = shoppers_[i].next();
    const std::string payload = random_() % 3 == 0 ? "" : std::to_string(random_());
    const api::Result result = restless_.call(command, event, payload);
    const auto* held = std::get_if<api::Held>(&result);
    const api::Result expected = models_[i]
                                     .call(command, held ? held->hold : api::HoldId{}, payload)
                                     .value_or(Status{UINT8_MAX});
    ASSERT_EQ(encode(result), encode(expected))
        << name_of(command) << " gave " << name_of(status_of(result));
    if (kind_of(command) != RequestKind::kRead) {
      ASSERT_EQ(encode(steady_.call(command, event, payload)), encode(result));
    }
    shoppers_[i].learn(command, result);
    seen.insert(status_of(result));
  }

 private:
  void wait(uint64_t ms) {
    restless_.wait(ms);
    steady_.wait(ms);
    for (Model& model : models_) model.advance(steady_.now());
  }

  std::mt19937_64 random_;
  std::vector<Shopper> shoppers_;
  std::vector<Model> models_;
  Rig restless_;
  Rig steady_;
};

class Histories : public testing::TestWithParam<uint64_t> {};

TEST_P(Histories, MatchThePlainModelThroughRestarts) {
  constexpr uint64_t kSeeds = 8;
  constexpr int kSteps = 16'000;  // Enough for events to save an image, and go on from it.
  std::set<Status> seen;
  for (uint64_t seed = GetParam() * kSeeds; seed < (GetParam() + 1) * kSeeds; ++seed) {
    Trial trial(seed);
    for (int step = 0; step < kSteps; ++step) {
      ASSERT_NO_FATAL_FAILURE(trial.step(seen)) << "seed " << seed << ", step " << step;
    }
  }
  // Every refusal of a sale came up.
  for (auto status = static_cast<uint8_t>(Status::kUnknownSeat);
       status <= static_cast<uint8_t>(Status::kNotInOrder); ++status) {
    EXPECT_TRUE(seen.contains(Status{status})) << name_of(Status{status});
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, Histories, testing::Range<uint64_t>(0, 4));

TEST(MangledCommands, AreAnsweredAndLeaveAStateThatReloads) {
  std::mt19937_64 random(1);
  Shopper shopper(1, kStart);
  Rig rig;
  rig.create(shopper.manifest());
  for (int i = 0; i < 100'000; ++i) {
    const api::Command command = shopper.next();
    Bytes bytes = encode(command);
    if (i % 2 == 0) {
      shopper.learn(command, rig.call(command));
    } else {
      const auto at = bytes.begin() + 1 + static_cast<ptrdiff_t>(random() % bytes.size());
      bytes.insert(at, random() % 3 * 2, 0xff);  // Lengthens a number.
      if (bytes.size() > 1) bytes[1 + random() % (bytes.size() - 1)] = random();
      rig.run({.kind = kind_of(command), .from_operator = true, .scope = kEvent, .command = bytes});
    }
    rig.wait(i % 2);
  }
  const Checksum digest = rig.group().digest();
  rig.restart();
  EXPECT_EQ(rig.group().digest(), digest);
}

}  // namespace
}  // namespace tessera::inventory
