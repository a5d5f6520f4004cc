#pragma once

#include <cstdint>
#include <optional>

namespace tessera {

// How far a replica has got with catching up.
struct Headway {
  using Growable = void;
  enum class Stage : uint8_t { kNone, kSnapshot, kInstall, kEntries };

  Stage stage = Stage::kNone;
  uint64_t snapshot_bytes = 0;
  uint64_t snapshot_bytes_left = 0;
  uint64_t entries_behind = 0;
  std::optional<uint64_t> seconds_left;  // In this stage. Empty unless it has lately gained.
  bool losing_ground = false;            // What is left of it has not shrunk for ten seconds.
};

}  // namespace tessera
