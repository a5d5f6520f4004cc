#include "tessera/host/net/reader_thread.h"

#include <algorithm>

#include "tessera/base/prefetch.h"
#include "tessera/host/net/landing.h"
#include "tessera/host/os/thread_time.h"

namespace tessera::net {
namespace {

// Each takes a MiB. While so many wait for the owner, further datagrams stay in the socket.
constexpr size_t kMaxOpenedBatches = 12;
// After it has emptied the socket. To wake for each datagram would cost its sender too.
constexpr Duration kRest = 150us;

}  // namespace

struct ReaderThread::Batch {
  Landing landing;
  std::vector<Item> items;
  Instant read_at;
  bool full = false;
};

ReaderThread::ReaderThread(const Socket& socket, Opener& opener, std::function<void()> began)
    : socket_(socket), opener_(opener), thread_([this, began = std::move(began)] {
        pthread_setname_np(pthread_self(), "reader");
        sharpen_timers();
        began();
        run();
      }) {}

ReaderThread::~ReaderThread() {
  {
    const std::lock_guard lock(mutex_);
    ended_ = true;
  }
  changed_.notify_all();
  thread_.join();
}

void ReaderThread::start() {
  if (reading_) return;
  {
    const std::lock_guard lock(mutex_);
    reading_ = is_source_ = true;
  }
  changed_.notify_all();
}

void ReaderThread::stop() {
  if (!reading_) return;
  std::unique_lock lock(mutex_);
  reading_ = false;
  changed_.wait(lock, [this] { return !in_a_read_; });
  is_source_ = !opened_.empty();
}

void ReaderThread::stop_and_discard() {
  stop();
  take(SIZE_MAX, [](Item& /*item*/) {});
}

bool ReaderThread::take(size_t max_reads, Handler handle) {
  opened_some_.clear();
  std::unique_lock lock(mutex_);
  // Not those that come meanwhile, or a stream of small batches would keep the owner here.
  for (size_t left = opened_.size(); left > 0 && max_reads > 0; --left) {
    BatchPtr batch = std::move(opened_.front());
    opened_.pop_front();
    lock.unlock();
    const Duration queued = now() - batch->read_at;
    for (Item& item : batch->items) {
      // The bytes are in the other core's cache.
      if (const Item* next = &item + 1; next != std::to_address(batch->items.end()) && next->opened)
        prefetch(next->opened->datagram.message.data(), std::min(next->sealed_bytes, 2 * kKiB));
      item.from.waited += queued;
      handle(item);
    }
    max_reads -= batch->full ? 1 : 0;
    lock.lock();
    spare_.push_back(std::move(batch));
  }
  is_source_ = reading_ || !opened_.empty();
  return !reading_ || (max_reads == 0 && !opened_.empty());
}

Duration ReaderThread::processor_time() { return os::thread_time(thread_.native_handle()); }

bool ReaderThread::read_into(Batch& batch) {
  batch.items.clear();
  batch.read_at = now();
  batch.full = batch.landing.read(socket_.fd(), [&](const Arrival& from, std::span<uint8_t> sealed) {
    batch.items.push_back({from, sealed.size(), opener_.open(from, sealed)});
  });
  return batch.full;
}

void ReaderThread::run() {
  std::unique_lock lock(mutex_);
  for (;;) {
    changed_.wait(lock, [this] { return reading_ || ended_; });
    if (ended_) return;
    bool more = false;
    if (opened_.size() < kMaxOpenedBatches) {
      BatchPtr batch = spare_.empty() ? nullptr : std::move(spare_.back());
      if (batch) spare_.pop_back();
      in_a_read_ = true;
      lock.unlock();
      if (!batch) batch = std::make_unique_for_overwrite<Batch>();
      more = read_into(*batch);
      lock.lock();
      in_a_read_ = false;
      changed_.notify_all();
      if (batch->items.empty()) {
        spare_.push_back(std::move(batch));
      } else {
        opened_.push_back(std::move(batch));
        lock.unlock();
        opened_some_.signal();
        lock.lock();
      }
    }
    if (!more) changed_.wait_for(lock, kRest, [this] { return ended_; });
  }
}

}  // namespace tessera::net
