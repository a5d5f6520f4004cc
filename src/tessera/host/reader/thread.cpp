#include "tessera/host/reader/thread.h"

#include "tessera/host/os/thread_time.h"

namespace tessera::reader {
namespace {

// While so many wait for the owner, further datagrams stay in the socket.
constexpr size_t kMaxWaitingBatches = 24;
// One read brings up to 16 bodies. Small pieces of many more must not each get a body's memory.
constexpr size_t kMaxBundlesPerBatch = 20;
// After it has emptied the socket. To wake for each datagram would cost the sender too.
constexpr Duration kRest = 150us;

// Whether the endpoint would make no difference between the two.
bool are_alike(const net::Opened& one, const net::Opened& other) {
  const auto seal = [](const net::Opened& of) {
    return std::tie(of.datagram.run, of.datagram.from, of.datagram.key, of.group, of.version,
                    of.salt, of.from_retired_caller, of.secret, of.generation);
  };
  return seal(one) == seal(other);
}

}  // namespace

// What one read of the socket has brought.
class Thread::Batch {
 public:
  void read(net::Endpoint& endpoint) {
    items_.clear();
    messages_.clear();
    bundles_ = 0;
    read_at_ = net::now();
    full_ = endpoint.socket().receive(1, [&](const net::Arrival& from, std::span<uint8_t> sealed) {
      add(from, sealed.size(), endpoint.open(from, sealed));
    });
  }

  void hand_over(net::Endpoint& endpoint, Handler handle) {
    const Duration queued = net::now() - read_at_;
    for (Item& item : items_) {
      item.from.waited += queued;
      if (item.opened) {
        item.opened->datagram.message = ByteView(messages_).subspan(item.offset, item.size);
      }
      endpoint.take(item.from, item.sealed, item.opened, [&](GroupId, const Datagram& datagram) {
        handle(datagram, item.bundle ? &*item.bundle : nullptr);
      });
    }
    items_.clear();
  }

  [[nodiscard]] bool empty() const { return items_.empty(); }
  [[nodiscard]] bool full() const { return full_; }

 private:
  struct Item {
    net::Arrival from;
    net::Endpoint::Amount sealed;
    std::optional<net::Opened> opened;
    std::optional<bodies::Bundle> bundle;
    size_t offset = 0;  // Of its message, in `messages_`.
    size_t size = 0;
  };

  void add(const net::Arrival& from, size_t sealed_bytes,
           const std::optional<net::Opened>& opened) {
    if (Item* last = items_.empty() ? nullptr : &items_.back();
        opened && last != nullptr && last->bundle && are_alike(*last->opened, *opened) &&
        last->bundle->add(opened->datagram.message)) {
      ++last->sealed.datagrams;
      last->sealed.bytes += sealed_bytes;
      return;
    }
    Item& item = items_.emplace_back(Item{from, {1, sealed_bytes}, opened});
    if (!opened) return;
    ByteView message = opened->datagram.message;
    if (opened->datagram.key == KeyKind::kSale && bundles_ < kMaxBundlesPerBatch)
      item.bundle = bodies::Bundle::begin(message);
    if (item.bundle) {
      ++bundles_;
      message = message.first(1);
    }
    item.offset = messages_.size();
    item.size = message.size();
    append(messages_, message);
  }

  std::vector<Item> items_;
  Bytes messages_;
  size_t bundles_ = 0;
  Instant read_at_;
  bool full_ = false;
};

Thread::Thread(net::Endpoint& endpoint, std::function<void()> began)
    : endpoint_(endpoint), thread_([this, began = std::move(began)] {
        pthread_setname_np(pthread_self(), "reader");
        net::sharpen_timers();
        began();
        run();
      }) {}

Thread::~Thread() {
  {
    const std::lock_guard lock(mutex_);
    ended_ = true;
  }
  changed_.notify_all();
  thread_.join();
}

void Thread::start() {
  if (reading_) return;
  {
    const std::lock_guard lock(mutex_);
    reading_ = is_source_ = true;
  }
  changed_.notify_all();
}

void Thread::stop() {
  if (!reading_) return;
  std::unique_lock lock(mutex_);
  reading_ = false;
  changed_.wait(lock, [this] { return !in_a_read_; });
  is_source_ = !waiting_.empty();
}

void Thread::stop_and_discard() {
  stop();
  const std::lock_guard lock(mutex_);
  waiting_.clear();
  is_source_ = false;
}

bool Thread::receive(size_t max_reads, Handler handle) {
  if (!is_source_) {
    return endpoint_.receive(max_reads,
                             [&](GroupId, const Datagram& datagram) { handle(datagram, nullptr); });
  }
  has_read_.clear();
  std::unique_lock lock(mutex_);
  // Not those that come meanwhile, or a stream of small batches would keep the owner here.
  for (size_t left = waiting_.size(); left > 0 && max_reads > 0 && !waiting_.empty(); --left) {
    BatchPtr batch = std::move(waiting_.front());
    waiting_.pop_front();
    lock.unlock();
    batch->hand_over(endpoint_, handle);
    max_reads -= batch->full() ? 1 : 0;
    lock.lock();
    spare_.push_back(std::move(batch));
  }
  is_source_ = reading_ || !waiting_.empty();
  return !reading_ || (max_reads == 0 && !waiting_.empty());
}

Duration Thread::processor_time() { return os::thread_time(thread_.native_handle()); }

void Thread::run() {
  std::unique_lock lock(mutex_);
  for (BatchPtr batch;;) {
    changed_.wait(lock, [this] { return reading_ || ended_; });
    if (ended_) return;
    bool more = false;
    if (waiting_.size() < kMaxWaitingBatches) {
      if (!batch && !spare_.empty()) {
        batch = std::move(spare_.back());
        spare_.pop_back();
      }
      in_a_read_ = true;
      lock.unlock();
      if (!batch) batch = std::make_unique<Batch>();
      batch->read(endpoint_);
      more = batch->full();
      const bool has_news = !batch->empty();
      lock.lock();
      if (has_news) waiting_.push_back(std::exchange(batch, nullptr));
      in_a_read_ = false;
      lock.unlock();
      changed_.notify_all();
      if (has_news) has_read_.signal();
      lock.lock();
    }
    if (!more) changed_.wait_for(lock, kRest, [this] { return ended_; });
  }
}

}  // namespace tessera::reader
