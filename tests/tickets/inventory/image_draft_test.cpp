#include <random>

#include "tickets/inventory/rig.h"

namespace tessera::inventory {
namespace {

// A sale that changes old holds and orders as often as new ones.
struct Images : testing::Test, Rig {
  Images() {
    api::Manifest manifest = api::grid_manifest(50, 40, 25);
    manifest.terms = {.hold_ms = 20'000, .max_hold_ms = 60'000};
    create(manifest);
  }

  void step() {
    wait(1);
    const uint64_t kind = random() % 10;
    if (kind < 5 || holds.empty()) {
      const api::Result result = call(api::HoldBest{random() % 5000, 2});
      if (const auto* held = std::get_if<api::Held>(&result)) holds.push_back(*held);
      return;
    }
    const api::Held& held = holds[random() % holds.size()];
    const api::OrderId order = 1 + random() % (1 + seats().state().orders().count());
    const std::array<api::Command, 5> changes{
        api::Purchase{held.hold}, api::Extend{held.hold, 30'000},
        api::Release{held.hold, api::Places{{{held.places.seats[0].first, 1}}}},
        api::Release{held.hold},
        random() % 2 == 0 ? api::Command(api::Refund{order}) : api::ErasePayload{order}};
    call(changes[kind - 5], kEvent, "payload");
  }

  api::Cursor cursor_of_image() {
    const Bytes image =
        get_stored(*store().view(), state::Key::of_event(kEvent, kImageTable), "an image");
    Reader reader(image);
    return read_stored<api::Cursor>(reader, "a cursor");
  }

  void expect_same_after_restart() {
    const Checksum before = seats().digest();
    restart();
    EXPECT_EQ(seats().digest(), before);
  }

  std::mt19937_64 random{1};
  std::vector<api::Held> holds;
};

TEST_F(Images, ALargeOneIsWrittenWhileTheSaleGoesOn) {
  for (int steps = 0; steps < 25'000; ++steps) step();
  for (const bool interrupted : {false, true}) {
    // Changes that leave nothing behind make an image due.
    const api::Cursor last = cursor_of_image();
    for (int rounds = 0; cursor_of_image() == last; ++rounds) {
      ASSERT_LT(rounds, 2000);
      for (int turn = 0; turn < 100; ++turn) {
        call(api::Release{hold(1, {49'999, 1}).hold});
        if (turn % 2 == 0) step();
      }
      if (interrupted) set_forward(5000);
    }
    if (!interrupted) {
      EXPECT_GT(seats().journal().cursor() - cursor_of_image(), 2000);
    }
    expect_same_after_restart();
  }
}

}  // namespace
}  // namespace tessera::inventory
