#include "tessera/tickets/moves/residences.h"

#include <gtest/gtest.h>

#include "tessera/tickets/state/memory_backend.h"

namespace tessera::moves {
namespace {

TEST(Residences, OnlyAnEntryOfAnEarlierReleaseLowersARecord) {
  state::Store store(std::make_shared<state::MemoryBackend>());
  Residences residences(store, 0);
  const api::EventId event = api::event_id(1, 0);
  residences.put(event, {.stay = Stay::kFrozen, .epoch = 2, .entered = 9});
  residences.put(event, {.stay = Stay::kAway, .epoch = 3, .entered = 3});
  EXPECT_EQ(residences.get(event).entered, 9);
  {
    const auto rules = residences.apply_as(2);
    residences.put(event, {.stay = Stay::kAway, .epoch = 4, .entered = 3});
  }
  residences.put(event, {.stay = Stay::kAway, .epoch = 5});
  EXPECT_EQ(residences.get(event).entered, 3);
}

}  // namespace
}  // namespace tessera::moves
