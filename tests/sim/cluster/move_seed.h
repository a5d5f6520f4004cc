#pragma once

#include "sim/harness/seed.h"

namespace tessera::sim {

enum class Plot : uint8_t {
  kBustle,  // Many short moves and faults, each soon overtaken by the next.
  // A backup has groups keep the copies that an event leaves on a tour. Then one of those groups is
  // down for long, another retires, the backup's leases end one by one, and moves are called off.
  kTour,
  // As kBustle, but one or two groups start or reach group 0 late. Events are placed in them, and
  // at about that time they are written off, retired and backed up.
  kNewcomers,
  // As kBustle, but all clocks step, and groups are out for seconds.
  kClocks,
  // As kBustle, but the groups begin in an earlier format, and each switches at its own time.
  kUpgrade,
  // As kBustle, but events are also created and archived, and those operations are cut short.
  kSeasons,
  // As kBustle, but with a series that sells packages, and gains and loses dates while it moves.
  // Buyers also exchange their tickets and pass them on.
  kSeries,
  kCancellations,  // As kSeries, and events and dates are cancelled.
  kFeed,           // As kCancellations, while a consumer follows the feed of orders.
};

// Draws a cluster, a sale, moves, backups and faults from the seed, and checks all that happens.
Outcome run_move_seed(uint64_t seed, int verbosity = 0, Plot plot = Plot::kBustle,
                      uint8_t from_format = 0);
// The same, while events have waiting lists and their holds are frozen. The seed also chooses the
// plot, among kBustle, kUpgrade, kCancellations, kClocks and kTour.
Outcome run_list_seed(uint64_t seed, int verbosity = 0);

}  // namespace tessera::sim
