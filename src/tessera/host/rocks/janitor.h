#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <filesystem>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include "tessera/base/time.h"
#include "tessera/host/os/file_stamps.h"
#include "tessera/host/rocks/first_failure.h"

namespace tessera::state {

// Deletes volumes and zeroes places in them, in the background, once no view can read those.
class Janitor {
 public:
  struct Place {
    uint64_t offset = 0;
    uint64_t size = 0;
  };
  // By volume.
  struct Chores {
    std::vector<uint64_t> deletions;
    std::map<uint64_t, std::vector<Place>> wipes;
  };
  // While one is held, the chores that were added after it was made must wait.
  using Pin = std::shared_ptr<const void>;

  // It does no more once a chore has failed.
  Janitor(std::filesystem::path directory, FirstFailure& failure, os::FileStamps& stamps);
  // Leaves the chores to the next start, which finds them by itself. No pin may be left.
  ~Janitor();

  // One thread at a time calls these.
  [[nodiscard]] Pin pin() const { return era_; }
  void add(Chores chores);
  // For chores that no view can notice.
  void add_due(const Chores& chores);
  // Waits for the chores that no pin holds back, and has them done without rests. Returns whether
  // any place has been zeroed since the last call.
  bool finish();
  // How often it has replaced that volume with a wiped copy.
  [[nodiscard]] uint64_t edition_of(uint64_t volume) const;

 private:
  struct Era;

  void run();
  [[nodiscard]] bool is_wiped(uint64_t volume, const std::vector<Place>& places) const;
  void wipe(uint64_t volume, const std::vector<Place>& places) const;

  std::filesystem::path directory_;
  FirstFailure& failure_;
  os::FileStamps& stamps_;
  std::shared_ptr<Era> era_;
  std::atomic<bool> has_wiped_ = false;

  mutable std::mutex mutex_;  // For the rest.
  std::condition_variable changed_;
  Chores due_;
  std::deque<uint64_t> wiping_order_;  // May name volumes that have been deleted since.
  std::map<uint64_t, uint64_t> editions_;
  bool busy_ = false;
  bool hurried_ = false;
  bool stopped_ = false;
  bool failed_ = false;
  std::thread thread_{[this] { run(); }};
};

}  // namespace tessera::state
