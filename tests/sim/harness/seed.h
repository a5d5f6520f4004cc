#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "tessera/base/time.h"
#include "tessera/replication/wire/request.h"

namespace tessera::sim {

struct Outcome {
  std::optional<std::string> violation;
  uint64_t calls = 0;
  uint64_t fingerprint = 0;  // Equal for equal runs.
};

// Trouble on top of what a seed draws. It lasts until the replicas are healed.
struct Hardship {
  Duration slow_syncs{};  // Each sync takes up to this much longer.
  bool narrow_links = false;
  Duration slow_snapshots{};  // Each takes this long, even after the healing, and many are needed.
  bool relays = false;        // So few bodies are allowed that even a few clients are relayed.
  bool rollbacks = false;     // Machines are rolled back, mark and all. Not on narrow links.
  bool clocks = false;        // All clocks step, and the whole group is out for seconds.
  bool upgrade = false;       // The group begins in an earlier format, and mixes the two releases.
  bool host_changes = false;  // Some rollbacks return a volume to a host that it had left.
  bool spills = false;        // Replicas have room to spill, and so need fewer snapshots.
  bool recordings =
      false;  // All of the first seconds' datagrams come again, after all have restarted.
  uint8_t from_format = 0;  // With `upgrade`, as older_format.
  // Files are copied to new hosts. With `host_changes`, the old hosts start again too.
  bool copies = false;
  bool lulls = false;  // Calls are so rare that faults strike a group that rests, or is waking.
};

// In which an upgrade begins. Unless one is asked for, even seeds take the previous release's.
constexpr uint8_t older_format(uint64_t seed, uint8_t asked) {
  if (asked != 0) return asked;
  return seed % 2 == 0 ? kPreviousFormat : kOldestFormat;
}

// Draws settings, weather, load and faults from the seed, and checks all that happens.
Outcome run_seed(uint64_t seed, int verbosity = 0, const Hardship& hardship = {});

}  // namespace tessera::sim
