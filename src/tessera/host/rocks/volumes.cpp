#include "tessera/host/rocks/volumes.h"

#include <algorithm>
#include <charconv>

#include "tessera/base/codec.h"
#include "tessera/base/prefetch.h"
#include "tessera/host/rocks/status.h"

namespace tessera::state {
namespace {

// A file's write and sync cost about as much as RocksDB takes for 40 values of 1 KB.
constexpr uint64_t kLeastAppendBytes = 64 * kKiB;
// Each takes three operations of the disk, which may have only a few thousand a second.
constexpr size_t kMaxAppendsPerCommit = 256;
// Erasing one value copies its volume.
constexpr uint64_t kVolumeBytes = 16 * kMiB;
// So a run's record is no large value, and a scan reads a run in one piece.
constexpr size_t kRunValues = 128;
constexpr uint64_t kRunBytes = 256 * kKiB;

uint64_t event_of(const Batch::Write* write) { return number_in(bytes_of(write->key()), 1); }
uint64_t number_of(const Batch::Write* write) {
  return number_in(bytes_of(write->key()), Key::kEventBytes + 1);
}

void save(uint64_t event, const Run& run, rocksdb::WriteBatch& batch) {
  throw_if_failed(batch.Put(key_of_run(event, run.last()), slice_of(encode(run))));
}

// A FileCheck for a volume, which is a row of values, struck places and padding.
class VolumeCheck {
 public:
  VolumeCheck(std::filesystem::path path, uint64_t event) : path_(std::move(path)), event_(event) {}

  // These three describe the volume, from its start to its end.
  void expect_padding(uint64_t end) {
    if (end > described_) stretches_.push_back({Kind::kPadding, end - described_});
    described_ = end;
  }
  void skip_to(uint64_t offset) {
    stretches_.clear();
    described_ = offset;
  }
  void expect(const Run& run) {
    expect_padding(run.offset);
    for (uint64_t number = run.first; const Run::Value value : run.values) {
      stretches_.push_back(
          {value.struck() ? Kind::kStruck : Kind::kValue, value.stored_bytes(), number++});
      described_ += value.stored_bytes();
    }
  }

  void operator()(ByteView piece) {
    for (; !piece.empty(); ++next_) {
      const Stretch& stretch = stretches_.at(next_);
      const size_t lacking = stretch.size - begun_.size();
      if (piece.size() < lacking) return tessera::append(begun_, piece);
      if (!begun_.empty()) tessera::append(begun_, piece.first(lacking));
      check(stretch, begun_.empty() ? piece.first(lacking) : begun_);
      begun_.clear();
      piece = piece.subspan(lacking);
    }
  }

 private:
  enum class Kind { kPadding, kValue, kStruck };
  struct Stretch {
    Kind kind;
    uint64_t size = 0;
    uint64_t number = 0;
  };

  void check(const Stretch& stretch, ByteView bytes) const {
    if (stretch.kind == Kind::kValue) checked_value(event_, stretch.number, bytes);
    if (stretch.kind == Kind::kPadding && !all_zero(bytes)) {
      throw Damaged("the checkpoint is damaged: " + path_.string() + " has stray bytes");
    }
  }

  std::filesystem::path path_;
  uint64_t event_;
  std::vector<Stretch> stretches_;
  uint64_t described_ = 0;
  size_t next_ = 0;
  Bytes begun_;  // What earlier pieces held of the next stretch.
};

}  // namespace

Volumes::Volumes(rocksdb::DB& db, FirstFailure& failure, os::FileStamps& stamps,
                 bool hold_unsynced_writes)
    : db_(db),
      directory_(db.GetName()),
      stamps_(stamps),
      writer_(hold_unsynced_writes),
      janitor_(directory_, failure, stamps) {
  scan_all_runs(db_, [&](uint64_t event, const Run& run) {
    Owned& owned = events_[event];
    owned.highest = run.last();
    const auto [volume, is_new] = volumes_.try_emplace(run.volume, Volume{event, 0, run.first});
    if (is_new) owned.volumes.push_back(run.volume);
    volume->second.size = round_up(run.offset_of(run.last() + 1), OpenFile::kBlockBytes);
    newest_ = std::max(newest_, run.volume);
    for (uint64_t at = run.offset; const Run::Value value : run.values) {
      if (value.struck()) chores_.wipes[run.volume].push_back({at, value.stored_bytes()});
      at += value.stored_bytes();
    }
    return true;
  });
  note_durable();
}

void Volumes::note_durable() {
  const std::lock_guard lock(durable_mutex_);
  durable_.clear();
  for (const auto& [serial, volume] : volumes_) durable_.push_back(serial);
}

std::vector<uint64_t> Volumes::durable() const {
  const std::lock_guard lock(durable_mutex_);
  return durable_;
}

void Volumes::after_commit() {
  note_durable();
  janitor_.add(std::exchange(chores_, {}));
}

FileCheck check_of_volume(rocksdb::DB& db, const rocksdb::Snapshot* snapshot, uint64_t serial,
                          const Volumes::Volume& volume, uint64_t& from) {
  const uint64_t wanted = std::exchange(from, 0);
  VolumeCheck check(volume_path(db.GetName(), serial), volume.event);
  scan_runs(db, snapshot, volume.event, volume.first, [&](uint64_t /*event*/, const Run& run) {
    if (run.volume != serial) return false;
    if (run.offset == wanted) check.skip_to(from = run.offset);
    check.expect(run);
    return true;
  });
  check.expect_padding(volume.size);
  return check;
}

void Volumes::remove_leftovers() {
  for (const auto& file : std::filesystem::directory_iterator(directory_)) {
    const std::string name = file.path().filename();
    if (!name.ends_with(kVolumeSuffix)) continue;
    uint64_t number = 0;
    std::from_chars(name.data(), name.data() + name.size(), number);
    if (const auto known = volumes_.find(number); known == volumes_.end()) {
      std::filesystem::remove(file);
    } else if (file.file_size() > known->second.size) {
      std::filesystem::resize_file(file, known->second.size);
    }
  }
}

void Volumes::drop(uint64_t event, rocksdb::WriteBatch& batch) {
  const auto owned = events_.extract(event);
  if (!owned) return;
  scan_runs(db_, nullptr, event, 0, [&](uint64_t /*event*/, const Run& run) {
    throw_if_failed(batch.Delete(key_of_run(event, run.last())));
    return true;
  });
  for (const uint64_t volume : owned.mapped().volumes) {
    volumes_.erase(volume);
    chores_.deletions.push_back(volume);
  }
}

void Volumes::strike(Run& run, uint64_t number) {
  Run::Value& value = run.values[number - run.first];
  if (value.struck()) return;
  ++value.code;
  chores_.wipes[run.volume].push_back({run.offset_of(number), value.stored_bytes()});
  volumes_.at(run.volume).sealed = true;  // The janitor will replace the file.
}

// A value in a run hides any that RocksDB has under its key. So whatever replaces it strikes it.
Volumes::Fresh Volumes::sift(const Writes& writes, std::vector<const Batch::Write*>& rest,
                             rocksdb::WriteBatch& batch) {
  Fresh fresh{event_of(writes[0]), 0, writes};
  if (!std::ranges::is_sorted(writes, {}, number_of)) {
    std::ranges::stable_sort(fresh.puts, {}, number_of);
  }
  const auto owned = events_.find(fresh.event);
  std::optional<Run> struck;
  size_t kept = 0;
  for (size_t at = 0; at < fresh.puts.size(); ++at) {
    const Batch::Write* const write = fresh.puts[at];
    const uint64_t number = number_of(write);
    const bool is_put = write->action == Batch::Action::kPut;
    if (is_put && at + 1 < fresh.puts.size() && number_of(fresh.puts[at + 1]) == number) continue;
    const bool may_be_in_run = owned != events_.end() && number <= owned->second.highest;
    if (is_put && !may_be_in_run) {
      fresh.puts[kept++] = write;
      fresh.bytes += write->value_size;
      continue;
    }
    rest.push_back(write);
    if (!may_be_in_run) continue;
    if (struck && struck->last() < number) save(fresh.event, *std::exchange(struck, {}), batch);
    if (!struck) struck = find_run(db_, nullptr, fresh.event, number);
    if (struck) strike(*struck, number);
  }
  if (struck) save(fresh.event, *struck, batch);
  fresh.puts.resize(kept);
  return fresh;
}

uint64_t Volumes::open_volume(uint64_t event) {
  std::vector<uint64_t>& owned = events_[event].volumes;
  if (owned.empty() || volumes_.at(owned.back()).sealed) {
    owned.push_back(++newest_);
    volumes_[newest_] = {.event = event, .sealed = false};
  }
  Volume& volume = volumes_.at(owned.back());
  stamps_.let_grow(appended_.emplace_back(volume_path({}, owned.back())));
  writer_.begin(volume_path(directory_, owned.back()), volume.size);
  return owned.back();
}

void Volumes::append(const Fresh& fresh, rocksdb::WriteBatch& batch) {
  for (auto next = fresh.puts.begin(); next != fresh.puts.end();) {
    const uint64_t serial = open_volume(fresh.event);
    Volume& volume = volumes_.at(serial);
    if (volume.size == 0) volume.first = number_of(*next);
    while (next != fresh.puts.end() && volume.size < kVolumeBytes) {
      Run run{serial, volume.size, number_of(*next)};
      do {
        if (next + 1 != fresh.puts.end()) prefetch(next[1], kKiB);
        const ByteView value = bytes_of((*next)->value());
        const Checksum checksum = checksum_of_value(fresh.event, number_of(*next), value);
        writer_.append(value);
        writer_.append({reinterpret_cast<const uint8_t*>(&checksum), sizeof checksum});
        volume.size += run.values.emplace_back(Run::Value{2 * (*next)->value_size}).stored_bytes();
      } while (++next != fresh.puts.end() && number_of(*next) == run.last() + 1 &&
               run.values.size() < kRunValues && volume.size - run.offset < kRunBytes);
      save(fresh.event, run, batch);
    }
    volume.size = round_up(volume.size, OpenFile::kBlockBytes);
    volume.sealed = volume.size >= kVolumeBytes;
  }
  events_[fresh.event].highest = number_of(fresh.puts.back());
}

std::vector<const Batch::Write*> Volumes::write(std::span<const Writes> events,
                                                rocksdb::WriteBatch& batch) {
  std::vector<const Batch::Write*> rest;
  std::vector<Fresh> all;
  for (const Writes& writes : events) all.push_back(sift(writes, rest, batch));
  std::ranges::stable_sort(all, std::greater(), [](const Fresh& fresh) {
    return fresh.bytes < kLeastAppendBytes ? 0 : fresh.bytes;
  });
  const uint64_t newest_before = newest_;
  for (size_t rank = 0; rank < all.size(); ++rank) {
    if (rank < kMaxAppendsPerCommit && all[rank].bytes >= kLeastAppendBytes) {
      append(all[rank], batch);
    } else {
      rest.insert(rest.end(), all[rank].puts.begin(), all[rank].puts.end());
    }
  }
  writer_.sync();
  for (const std::string& name : std::exchange(appended_, {})) stamps_.note(name);
  if (newest_ != newest_before) sync_path(directory_);
  return rest;
}

}  // namespace tessera::state
