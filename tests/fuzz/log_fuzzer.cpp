// Log recovery. The input writes records through the production log, then damages its files. A
// start must give back exactly those records or refuse the disk, and Recovery must survive any.
#include <utility>

#include "fuzz/entry.h"
#include "sim/harness/violation.h"
#include "tessera/base/codec.h"
#include "tessera/host/storage/data_directory.h"
#include "tessera/host/storage/fake_disk.h"
#include "tessera/host/storage/stepped_log.h"
#include "tessera/replication/replica/recovery.h"

namespace tessera::sim {
namespace {

using Record = std::tuple<RecordKind, Index, Bytes>;

storage::DirectoryOptions options() {
  return {"/data", "/marks", {}, 8 * kKiB, [count = uint64_t{100}]() mutable { return ++count; }};
}

// Ends with one sync, which the mark follows or goes ahead of.
void write_group(storage::SteppedLog& log, std::vector<Record>& records,
                 FuzzedDataProvider& input) {
  do {
    const auto& [kind, index, bytes] =
        records.emplace_back(static_cast<RecordKind>(input.ConsumeIntegralInRange(1, 4)),
                             Index{input.ConsumeIntegralInRange<uint64_t>(0, 7)},
                             copy_of(bytes_of(input.ConsumeRandomLengthString())));
    const ByteView part = bytes;
    log.append(kind, index, {&part, 1});
    if (input.ConsumeBool()) log.write();
  } while (input.ConsumeBool());
  log.write();
  if (input.ConsumeBool()) log.mark();
  log.sync();
  log.mark();
}

struct Written {
  std::vector<Record> records;
  size_t before_last_sync = 0;
  size_t before_last_two_syncs = 0;
};

Written write_records(storage::FakeDisk& disk, FuzzedDataProvider& input) {
  storage::found(disk, "/data", {});
  storage::DataDirectory directory(disk, options());
  storage::SteppedLog log(directory.open_log([](auto...) { return true; }).parts);
  Written written;
  do {
    written.before_last_two_syncs = std::exchange(written.before_last_sync, written.records.size());
    write_group(log, written.records, input);
  } while (input.ConsumeBool());
  return written;
}

// Returns whether anything changed.
bool damage(storage::FakeDisk& disk, const storage::Path& folder, FuzzedDataProvider& input) {
  storage::FakeDisk::Image image = disk.copy(folder);
  const auto pick = [&](size_t most) { return input.ConsumeIntegralInRange<size_t>(0, most); };
  while (!image.empty() && input.ConsumeBool()) {
    const auto victim = std::next(image.begin(), pick(image.size() - 1));
    if (!victim->second) continue;
    Bytes& bytes = *victim->second;
    const size_t at = pick(bytes.size());
    const size_t how = pick(3);
    if (how == 0) {
      image.erase(victim);
    } else if (how == 1) {
      bytes.resize(at);
    } else if (how == 2) {
      bytes = std::next(image.begin(), pick(image.size() - 1))->second.value_or(Bytes{});
    } else {
      std::ranges::copy(input.ConsumeRandomLengthString(bytes.size() - at), bytes.begin() + at);
    }
  }
  const bool changed = image != disk.copy(folder);
  disk.restore(folder, image);
  return changed;
}

}  // namespace

void fuzz(FuzzedDataProvider& input) {
  const bool marks_carry = input.ConsumeBool();  // Small blocks leave no room for a frame.
  storage::FakeDisk disk(1, marks_carry ? 512 : 64);
  const auto [written, before_last_sync, before_last_two_syncs] = write_records(disk, input);
  const bool log_damaged = damage(disk, "/data", input);
  // Both at once can look like a torn write of the last sync. The one before goes too only if the
  // older block's carried frame is damaged as well.
  const bool looks_torn = damage(disk, "/marks", input) && log_damaged;
  const size_t before_tear = marks_carry ? before_last_two_syncs : before_last_sync;
  const size_t least = looks_torn ? before_tear : written.size();
  try {
    storage::DataDirectory directory(disk, options());
    replica::Recovery recovery({.membership = founding_membership(3)});
    bool makes_sense = true;
    std::vector<Record> found;
    const storage::OpenedLog log =
        directory.open_log([&](RecordKind kind, Index index, ByteView record) {
          found.emplace_back(kind, index, copy_of(record));
          makes_sense = makes_sense && recovery.add(kind, index, record);
          return true;
        });
    if (makes_sense) std::ignore = recovery.finish();
    const bool trusted = log.parts && directory.incarnation() == Incarnation::kFounder;
    const bool is_prefix = std::ranges::mismatch(found, written).in1 == found.end();
    require(!trusted || (is_prefix && found.size() >= least), "a damaged log is trusted");
  } catch (const storage::Refusal&) {
    // Damage that looks like a newer format.
  }
}

}  // namespace tessera::sim
