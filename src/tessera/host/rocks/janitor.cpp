#include "tessera/host/rocks/janitor.h"

#include <algorithm>

#include "tessera/host/os/clock.h"
#include "tessera/host/rocks/reclaimer.h"
#include "tessera/host/rocks/run.h"
#include "tessera/host/rocks/volume_writer.h"
#include "tessera/tickets/state/error.h"

namespace tessera::state {

// The time between two lots of chores. It keeps the later eras alive, so they end in order.
struct Janitor::Era {
  explicit Era(Janitor& owner) : janitor(owner) {}
  Era(const Era&) = delete;
  ~Era() { janitor.add_due(chores_after); }

  Janitor& janitor;
  Chores chores_after;
  std::shared_ptr<Era> next;
};

Janitor::Janitor(std::filesystem::path directory, FirstFailure& failure, os::FileStamps& stamps)
    : directory_(std::move(directory)),
      failure_(failure),
      stamps_(stamps),
      era_(std::make_shared<Era>(*this)) {}

Janitor::~Janitor() {
  era_ = nullptr;
  {
    const std::lock_guard lock(mutex_);
    stopped_ = true;
  }
  changed_.notify_all();
  thread_.join();
}

void Janitor::add(Chores chores) {
  if (chores.deletions.empty() && chores.wipes.empty()) return;
  era_->chores_after = std::move(chores);
  era_->next = std::make_shared<Era>(*this);
  era_ = std::shared_ptr(era_->next);
}

void Janitor::add_due(const Chores& chores) {
  const std::lock_guard lock(mutex_);
  for (const auto& [volume, places] : chores.wipes) {
    std::vector<Place>& all = due_.wipes[volume];
    if (all.empty()) wiping_order_.push_back(volume);
    all.insert(all.end(), places.begin(), places.end());
  }
  for (const uint64_t volume : chores.deletions) {
    due_.wipes.erase(volume);
    due_.deletions.push_back(volume);
  }
  changed_.notify_all();
}

bool Janitor::finish() {
  std::unique_lock lock(mutex_);
  hurried_ = true;
  changed_.notify_all();
  changed_.wait(
      lock, [&] { return failed_ || (!busy_ && due_.deletions.empty() && due_.wipes.empty()); });
  hurried_ = false;
  failure_.rethrow();
  return has_wiped_.exchange(false);
}

uint64_t Janitor::edition_of(uint64_t volume) const {
  const std::lock_guard lock(mutex_);
  const auto found = editions_.find(volume);
  return found == editions_.end() ? 0 : found->second;
}

bool Janitor::is_wiped(uint64_t volume, const std::vector<Place>& places) const {
  const std::filesystem::path path = volume_path(directory_, volume);
  DirectReader reader;
  return std::ranges::all_of(places, [&](const Place& place) {
    return all_zero(reader.read(path, place.offset, place.size));
  });
}

// In a copy, so that no write touches a block that holds other values.
void Janitor::wipe(uint64_t volume, const std::vector<Place>& places) const {
  const std::filesystem::path path = volume_path(directory_, volume);
  const std::filesystem::path draft = volume_path(directory_, 0);
  DirectReader reader;
  VolumeWriter writer(/*hold=*/false);
  writer.begin(draft, 0);
  for (uint64_t at = 0, size = size_of(path); at < size; at += kReadPieceBytes) {
    Bytes piece = copy_of(reader.read(path, at, std::min(size - at, kReadPieceBytes)));
    const auto within = [&](uint64_t offset) {
      return piece.begin() + (std::clamp(offset, at, at + piece.size()) - at);
    };
    for (const Place& place : places) {
      std::fill(within(place.offset), within(place.offset + place.size), 0);
    }
    writer.append(piece);
  }
  writer.sync();
  stamps_.release(path.filename());
  std::filesystem::rename(draft, path);
  stamps_.note(path.filename());
  sync_path(directory_);
}

void Janitor::run() {
  pthread_setname_np(pthread_self(), "janitor");
  Instant next_wipe{};
  std::unique_lock lock(mutex_);
  const auto unlocked = [&](const auto& work) {
    busy_ = true;
    lock.unlock();
    const bool done = failure_.guard([&] { reporting_disk_errors(work); });
    std::error_code ignored;  // The next start removes it otherwise.
    if (!done) std::filesystem::remove(volume_path(directory_, 0), ignored);
    lock.lock();
    busy_ = false;
    failed_ = !done;
    changed_.notify_all();
  };
  while (!stopped_ && !failed_) {
    if (!due_.deletions.empty()) {
      const uint64_t volume = due_.deletions.back();
      due_.deletions.pop_back();
      editions_.erase(volume);
      unlocked([&] {
        std::filesystem::remove(volume_path(directory_, volume));
        stamps_.forget(volume_path({}, volume));
      });
    } else if (wiping_order_.empty()) {
      changed_.wait(lock);
    } else if (!hurried_ && os::now() < next_wipe) {
      changed_.wait_for(lock, next_wipe - os::now());
    } else {
      const auto dirty = due_.wipes.extract(wiping_order_.front());
      wiping_order_.pop_front();
      if (!dirty) continue;
      bool replaced = false;
      // The rest is short enough for every volume to get its turn within the longest wait.
      unlocked([&] {
        if (is_wiped(dirty.key(), dirty.mapped())) return;
        wipe(dirty.key(), dirty.mapped());
        has_wiped_ = replaced = true;
        const auto files = std::distance(std::filesystem::directory_iterator(directory_), {});
        const uint64_t bytes = size_of(volume_path(directory_, dirty.key()));
        next_wipe = os::now() + std::min<Duration>(bytes * Duration(1s) / kShreddingBytesPerS,
                                                   kLongestShreddingWait / files);
      });
      if (replaced) ++editions_[dirty.key()];
    }
  }
}

}  // namespace tessera::state
