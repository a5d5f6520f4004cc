// One replica's storage on a fake disk, started the way a host starts it.
#pragma once

#include <gtest/gtest.h>

#include "tessera/host/storage/data_directory.h"
#include "tessera/host/storage/fake_disk.h"
#include "tessera/host/storage/fake_memory.h"
#include "tessera/host/storage/stepped_log.h"

namespace tessera::storage {

constexpr Owner kOwner{{1, 2}, 3, 4};

struct Record {
  RecordKind kind{};
  Index index{};
  std::string text;
  bool operator==(const Record&) const = default;
  friend void PrintTo(const Record& record, std::ostream* out) {
    *out << static_cast<int>(record.kind) << '@' << number(record.index) << ' '
         << record.text.substr(0, 20);
  }
};
using Records = std::vector<Record>;

inline Record entry(uint64_t index, size_t size = 100) {
  std::string text = std::to_string(index);
  text.resize(size, static_cast<char>('a' + index % 26));
  return {RecordKind::kEntry, Index{index}, text};
}

inline WriteId append(Log& log, const Record& record) {
  const ByteView bytes = bytes_of(record.text);
  const std::array parts{bytes.first(bytes.size() / 2), bytes.subspan(bytes.size() / 2)};
  return log.append(record.kind, record.index, parts);
}

inline RecordVisitor collect_into(Records& records) {
  return [&records](RecordKind kind, Index index, ByteView record) {
    records.push_back({kind, index, std::string(text_of(record))});
    return true;
  };
}

struct Rig {
  explicit Rig(uint64_t seed = 1, size_t block_bytes = 64) : disk(seed, block_bytes), random(seed) {
    found(disk, "/data", kOwner);
  }

  DirectoryOptions options() {
    DirectoryOptions made{"/data", "/marks", kOwner, log_bytes, [this] { return random(); }};
    made.memory = memory;
    return made;
  }

  // Returns why it rejoined, or nothing.
  std::string start() {
    stop();
    directory = std::make_unique<DataDirectory>(disk, options());
    for (;;) {
      recovered.clear();
      const OpenedLog opened = directory->open_log(collect_into(recovered));
      if (opened.parts) {
        torn_tail = opened.torn_tail;
        proof = opened.proof;
        log = std::make_unique<SteppedLog>(opened.parts);
        return directory->rejoin_reason();
      }
      directory->rejoin(opened.problem);
    }
  }

  void stop() {
    log.reset();
    directory.reset();
  }

  void power_cut() {
    stop();
    disk.power_cut();
  }

  std::optional<WriteId> settle() const {
    log->write();
    log->sync();
    return log->mark();
  }

  // Each in a write of its own.
  Records commit(uint64_t first, uint64_t last) const {
    Records records;
    for (uint64_t index = first; index <= last; ++index) {
      append(*log, records.emplace_back(entry(index)));
      settle();
    }
    return records;
  }

  // Edits a stopped replica's file.
  void edit(const Path& file, const std::function<void(Bytes&)>& change) {
    stop();
    FakeDisk::Image image = disk.copy(file.parent_path());
    Bytes bytes = image[file.filename()].value_or(Bytes());
    change(bytes);
    image[file.filename()] = bytes;
    disk.restore(file.parent_path(), image);
  }

  FakeDisk disk;
  std::shared_ptr<FakeMemory> memory = std::make_shared<FakeMemory>();
  std::mt19937_64 random;
  // Sixteen segments of 1 KiB. A write of one entry() takes 192 bytes, so a segment holds five.
  uint64_t log_bytes = 16 * kKiB;
  std::unique_ptr<DataDirectory> directory;
  std::unique_ptr<SteppedLog> log;
  Records recovered;
  bool torn_tail = false;
  Proof proof = Proof::kNone;
};

}  // namespace tessera::storage
