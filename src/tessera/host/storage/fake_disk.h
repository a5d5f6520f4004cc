#pragma once

#include <map>
#include <optional>
#include <random>
#include <set>

#include "tessera/host/storage/disk.h"

namespace tessera::storage {

// One machine's disk, in memory and seeded, for tests and the simulator. Paths are absolute. One
// thread. It must outlive its files and locks.
class FakeDisk final : public Disk {
 public:
  // A copy of a folder: contents by path, with nothing for a folder.
  using Image = std::map<std::string, std::optional<Bytes>>;

  explicit FakeDisk(uint64_t seed, size_t block_bytes = 64);

  // Each unsynced write is kept, lost or torn, whatever became of the others. Some of the newest
  // unsynced changes of names are lost. Destroy whatever has files open first. It ends a failure.
  void power_cut();
  // After this many more writes, syncs and changes of names, all of them throw DiskError.
  void fail_after(uint64_t operations) { operations_left_ = operations; }
  // While it is full, every write throws DiskError.
  void set_full(bool full) { full_ = full; }
  // It is also full while the files under the folder have more bytes than this.
  void set_capacity(const Path& folder, uint64_t bytes) { capacity_.emplace(folder, bytes); }
  // Ends a failure, and makes room.
  void repair();

  // From now on, each file that is created or restored has a birth of its own. Before, none has,
  // so a restore cannot be told from a volume that went back to a snapshot.
  void record_births() { ++last_inode_; }

  void flip_bit(const Path& file, uint64_t bit);
  // In any file under the folder, used or not. False if there are no bytes.
  bool flip_random_bit(const Path& folder);

  [[nodiscard]] Image copy(const Path& folder) const;
  // Durably replaces the folder with an earlier copy of it. An empty image wipes it.
  void restore(const Path& folder, const Image& image);
  // Gives the file another name, as `ln` does.
  void link(const Path& file, const Path& name);
  [[nodiscard]] uint64_t bytes_under(const Path& folder) const;

  [[nodiscard]] size_t block_bytes() const override { return block_bytes_; }
  std::unique_ptr<File> open(const Path& file) override;
  std::unique_ptr<File> create(const Path& file) override;
  std::unique_ptr<Lock> lock(const Path& path) override;
  bool exists(const Path& path) override;
  // Nobody else writes its files, so this says only whether it is there.
  std::optional<os::FileStamp> stamp(const Path& file) override;
  size_t count_links(const Path& file) override;
  std::vector<std::string> list(const Path& folder) override;
  void make_folder(const Path& folder) override;
  void rename(const Path& from, const Path& to) override;
  void remove(const Path& path) override;
  void sync_folder(const Path& folder) override;

 private:
  struct Contents;
  class FakeFile;
  class FakeLock;
  // A folder has null contents.
  using Names = std::map<std::string, std::shared_ptr<Contents>>;
  struct Change {
    enum class Kind : uint8_t { kAdd, kRename, kRemove } kind;
    Path path;
    Path to;
    std::shared_ptr<Contents> contents;
  };

  static void apply(const Change& change, Names& names);
  Birth next_birth() {
    if (last_inode_ != 0) ++last_inode_;
    return {last_inode_, static_cast<int64_t>(last_inode_)};
  }
  void count_operation();
  [[nodiscard]] bool is_full() const;
  void change_names(Change change);
  void settle_changes(size_t count);
  void cut_writes(Contents& contents);
  [[nodiscard]] const std::shared_ptr<Contents>& contents_of(const Path& file) const;

  size_t block_bytes_;
  std::mt19937_64 random_;
  std::optional<uint64_t> operations_left_;
  bool full_ = false;
  std::optional<std::pair<Path, uint64_t>> capacity_;
  uint64_t last_inode_ = 0;
  Names names_;
  Names durable_names_;
  std::vector<Change> unsynced_changes_;
  std::set<std::string> locked_;
};

}  // namespace tessera::storage
