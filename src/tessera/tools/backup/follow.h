#pragma once

#include <map>

#include "tessera/tools/backup/source.h"
#include "tessera/tools/backup/trail_writer.h"

namespace tessera::backup {

// A group has yet to switch to a format that can be followed.
struct CannotFollow : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Keeps a trail up with a running cluster. A checkpoint's files only grow, so it stays with one
// replica of each group, and copies what that one's files have gained.
class Following {
 public:
  // Several threads may call `warn` at once.
  Following(TrailWriter& writer, Warn warn) : writer_(writer), warn_(std::move(warn)) {}

  // Adds a point with everything that was confirmed before the call, and returns how many bytes it
  // copied. It throws std::runtime_error where `take` does, and may then be called again after
  // TrailWriter::tidy. It throws CannotFollow before it copies anything.
  uint64_t add_point(const client::Options& options);

 private:
  class Copy;

  TrailWriter& writer_;
  Warn warn_;
  // For each group, how often each replica has failed in the middle of a copy since the last point.
  std::map<GroupId, std::map<ReplicaId, int>> failures_;
};

}  // namespace tessera::backup
