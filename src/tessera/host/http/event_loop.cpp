#include "tessera/host/http/event_loop.h"

#include <event2/event.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <thread>

namespace tessera::http {
namespace {

constexpr size_t kUrgentThreads = 2;
constexpr size_t kWideThreads = 3;

// Its end waits for its work. Asio's own pool hangs if one of its threads cannot be started.
class ThreadPool {
 public:
  explicit ThreadPool(size_t count) {
    while (threads_.size() < count) {
      threads_.emplace_back([this] {
        pthread_setname_np(pthread_self(), "http-work");
        context_.run();
      });
    }
  }

  void run(std::function<void()> work) { boost::asio::post(context_, std::move(work)); }

 private:
  using Context = boost::asio::io_context;

  Context context_;
  std::vector<std::jthread> threads_;
  boost::asio::executor_work_guard<Context::executor_type> in_use_{context_.get_executor()};
};

template <class T>
T* made(T* pointer) {
  if (pointer == nullptr) throw std::system_error(errno, std::generic_category(), "libevent");
  return pointer;
}

event_base* make_base() {
  const std::unique_ptr<event_config, void (*)(event_config*)> config(made(event_config_new()),
                                                                      event_config_free);
  event_config_require_features(config.get(), EV_FEATURE_ET | EV_FEATURE_EARLY_CLOSE);
  // The client library's timers are finer than a millisecond.
  event_config_set_flag(config.get(), EVENT_BASE_FLAG_PRECISE_TIMER | EVENT_BASE_FLAG_NOLOCK |
                                          EVENT_BASE_FLAG_NO_CACHE_TIME |
                                          EVENT_BASE_FLAG_IGNORE_ENV);
  return made(event_base_new_with_config(config.get()));
}

void start_watching(event* one) {
  if (event_add(one, nullptr) != 0)
    throw std::system_error(errno, std::generic_category(), "event_add");
}

}  // namespace

struct Background::Threads {
  std::array<ThreadPool, 3> by_lane{ThreadPool(kUrgentThreads), ThreadPool(kWideThreads),
                                    ThreadPool(1)};
};

Background::Background() : threads_(std::make_unique<Threads>()) {}

Background::~Background() = default;

void Background::run(std::function<void()> work, Lane lane) {
  threads_->by_lane.at(static_cast<size_t>(lane)).run(std::move(work));
}

// Calls a function at a time, or for a descriptor's input.
class EventLoop::Trigger final : public Alarm {
 public:
  Trigger(event_base* base, int fd, int16_t kinds, std::function<void()> ring)
      : ring_(std::move(ring)), event_(made(event_new(base, fd, kinds, fire, this))) {
    if (fd >= 0) start_watching(event_.get());
  }

  void ring_by(Instant when) override {
    if (when >= due_) return;
    due_ = when;
    const Instant now = os::now();
    const Duration left = std::max(when, now) - now;
    const timeval time{left / 1s, (left % 1s) / 1us};
    event_add(event_.get(), &time);
  }

 private:
  static void fire(int /*fd*/, int16_t /*kinds*/, void* self) {
    auto& trigger = *static_cast<Trigger*>(self);
    trigger.due_ = kNever;
    trigger.ring_();
  }

  Instant due_ = kNever;
  std::function<void()> ring_;
  Event event_;
};

void EventLoop::Free::operator()(event* one) const { event_free(one); }
void EventLoop::Free::operator()(event_base* base) const { event_base_free(base); }

EventLoop::EventLoop(Background* background)
    : background_(background), base_(make_base()), end_of_wait_(make_alarm([] {})) {
  watch(wakeup_.fd(), [] {});  // Each signal is an edge, so it need not be cleared.
}

EventLoop::~EventLoop() = default;

EventLoop::Event EventLoop::add(int socket, Watcher& watcher) {
  const auto tell = [](int /*fd*/, int16_t kinds, void* to) {
    static_cast<Watcher*>(to)->on_ready({(kinds & EV_READ) != 0, (kinds & EV_CLOSED) != 0});
  };
  Event added(made(event_new(base_.get(), socket,
                             EV_READ | EV_WRITE | EV_CLOSED | EV_ET | EV_PERSIST, tell, &watcher)));
  start_watching(added.get());
  return added;
}

void EventLoop::watch(int fd, std::function<void()> ready) {
  watches_.push_back(
      std::make_unique<Trigger>(base_.get(), fd, EV_READ | EV_ET | EV_PERSIST, std::move(ready)));
}

std::unique_ptr<Alarm> EventLoop::make_alarm(std::function<void()> ring) {
  return std::make_unique<Trigger>(base_.get(), -1, 0, std::move(ring));
}

void EventLoop::wait(Instant until) {
  std::unique_lock lock(mutex_);
  const bool sleeps = posted_.empty() && until > os::now();
  if (sleeps) sleeper_ = std::this_thread::get_id();
  lock.unlock();
  if (sleeps) end_of_wait_->ring_by(until);
  event_base_loop(base_.get(), sleeps ? EVLOOP_ONCE : EVLOOP_ONCE | EVLOOP_NONBLOCK);
}

void EventLoop::run_tasks() {
  {
    const std::lock_guard lock(mutex_);
    sleeper_.reset();
    running_.swap(posted_);
  }
  for (auto& task : running_) std::exchange(task, nullptr)();
  running_.clear();
}

void EventLoop::post(std::function<void()> task) {
  std::unique_lock lock(mutex_);
  posted_.push_back(std::move(task));
  const auto sleeper = std::exchange(sleeper_, std::nullopt);
  lock.unlock();
  if (sleeper && sleeper != std::this_thread::get_id()) wakeup_.signal();
}

void EventLoop::offload(std::function<void()> work, std::function<void()> then, Lane lane) {
  background_->run(
      [this, work = std::move(work), then = std::move(then)]() mutable {
        work();
        // Whatever the two hold is released on the loop's thread.
        post([work = std::move(work), then = std::move(then)] { then(); });
      },
      lane);
}

}  // namespace tessera::http
