// A run lists where some of an event's bulk values lie in a volume. See docs/state.md.
#pragma once

#include <rocksdb/db.h>

#include <filesystem>
#include <functional>

#include "tessera/base/checksum.h"
#include "tessera/host/rocks/files.h"
#include "tessera/tickets/state/key.h"

namespace tessera::state {

// The values of consecutive numbers, end to end. Each is followed by its checksum.
struct Run {
  struct Value {
    uint32_t code = 0;  // Twice its size, plus one if it is struck.

    [[nodiscard]] uint32_t size() const { return code / 2; }
    [[nodiscard]] uint32_t stored_bytes() const { return size() + sizeof(Checksum); }
    // It has been erased or replaced. Its place is zeroed in time.
    [[nodiscard]] bool struck() const { return code % 2 != 0; }
  };

  uint64_t volume = 0;
  uint64_t offset = 0;
  uint64_t first = 0;
  std::vector<Value> values;

  [[nodiscard]] uint64_t last() const { return first + values.size() - 1; }
  // For a number up to one past the last.
  [[nodiscard]] uint64_t offset_of(uint64_t number) const;
};

// Runs have keys of their own kind: the byte 2, the event and the last number. No erased range
// covers them.
std::string key_of_run(uint64_t event, uint64_t last);

// Returns whether to go on.
using RunVisitor = std::function<bool(uint64_t event, const Run& run)>;
// Visits the event's runs that end at `from` or later, in order.
void scan_runs(rocksdb::DB& db, const rocksdb::Snapshot* snapshot, uint64_t event, uint64_t from,
               const RunVisitor& visit);
void scan_all_runs(rocksdb::DB& db, const RunVisitor& visit);
// The run that has a place for the number.
std::optional<Run> find_run(rocksdb::DB& db, const rocksdb::Snapshot* snapshot, uint64_t event,
                            uint64_t number);

std::filesystem::path volume_path(const std::filesystem::path& directory, uint64_t volume);
Checksum checksum_of_value(uint64_t event, uint64_t number, ByteView value);
// Takes the checksum off the stored bytes, or throws Damaged.
ByteView checked_value(uint64_t event, uint64_t number, ByteView stored);

}  // namespace tessera::state
