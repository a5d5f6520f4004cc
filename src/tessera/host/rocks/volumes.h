// A busy event's bulk values go to files of its own. A checkpoint writes each value there once, no
// compaction moves it, and dropping the event deletes the files.
#pragma once

#include "tessera/host/rocks/file_check.h"
#include "tessera/host/rocks/janitor.h"
#include "tessera/host/rocks/run.h"
#include "tessera/host/rocks/volume_writer.h"
#include "tessera/tickets/state/batch.h"

namespace tessera::state {

// One database's volumes. Which there are follows from its runs, so they change with its commits.
// One thread at a time calls it.
class Volumes {
 public:
  struct Volume {
    uint64_t event = 0;
    uint64_t size = 0;
    uint64_t first = 0;  // The number of its first value.
    bool sealed = true;  // Nothing more is appended.
  };
  // All that a commit does to one event's bulk table, in order.
  using Writes = std::vector<const Batch::Write*>;

  Volumes(rocksdb::DB& db, FirstFailure& failure, os::FileStamps& stamps,
          bool hold_unsynced_writes);

  // By number, from 1.
  [[nodiscard]] const std::map<uint64_t, Volume>& list() const { return volumes_; }
  // Keeps readable all that a view made now can see.
  [[nodiscard]] Janitor::Pin pin() const { return janitor_.pin(); }
  [[nodiscard]] uint64_t edition_of(uint64_t volume) const { return janitor_.edition_of(volume); }

  // Removes what a commit or the janitor left half done.
  void remove_leftovers();
  // Has the struck places zeroed that an earlier run, or the source of a snapshot, did not get to.
  void resume() { janitor_.add_due(std::exchange(chores_, {})); }
  bool finish_chores() { return janitor_.finish(); }

  // A commit first drops, then writes, then makes `batch` durable, and then says so.
  void drop(uint64_t event, rocksdb::WriteBatch& batch);
  // Returns the writes that RocksDB must take itself.
  std::vector<const Batch::Write*> write(std::span<const Writes> events,
                                         rocksdb::WriteBatch& batch);
  void after_commit();

  // The numbers of those in the newest durable checkpoint. Any thread may call it.
  [[nodiscard]] std::vector<uint64_t> durable() const;

 private:
  struct Owned {
    uint64_t highest = 0;  // Of its runs' numbers.
    std::vector<uint64_t> volumes;
  };
  // The puts of one event that could be appended.
  struct Fresh {
    uint64_t event = 0;
    uint64_t bytes = 0;
    std::vector<const Batch::Write*> puts;
  };

  Fresh sift(const Writes& writes, std::vector<const Batch::Write*>& rest,
             rocksdb::WriteBatch& batch);
  void strike(Run& run, uint64_t number);
  void append(const Fresh& fresh, rocksdb::WriteBatch& batch);
  uint64_t open_volume(uint64_t event);
  void note_durable();

  rocksdb::DB& db_;
  std::filesystem::path directory_;
  os::FileStamps& stamps_;
  std::vector<std::string> appended_;  // In the commit under way.
  std::map<uint64_t, Volume> volumes_;
  std::map<uint64_t, Owned> events_;
  uint64_t newest_ = 0;
  mutable std::mutex durable_mutex_;
  std::vector<uint64_t> durable_;
  VolumeWriter writer_;
  Janitor::Chores chores_;  // Of the commit under way. Until resume(), all struck places.
  Janitor janitor_;
};

// Any thread may call it, with a pin and a description from the time of the snapshot.
// The check begins at `from` if a run does. Otherwise it sets that to 0.
FileCheck check_of_volume(rocksdb::DB& db, const rocksdb::Snapshot* snapshot, uint64_t serial,
                          const Volumes::Volume& volume, uint64_t& from);

}  // namespace tessera::state
