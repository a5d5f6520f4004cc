#include "tessera/host/http/event_loop.h"

#include <sys/epoll.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <thread>

namespace tessera::http {
namespace {

constexpr size_t kUrgentThreads = 2;
constexpr size_t kWideThreads = 3;
// Keeps a turn under a millisecond, since tasks and alarms wait for its end.
constexpr int kEventsPerTurn = 64;

class Watch final : public Watcher {
 public:
  explicit Watch(std::function<void()> ready) : ready_(std::move(ready)) {}
  void on_ready(uint32_t /*events*/) override { ready_(); }

 private:
  std::function<void()> ready_;
};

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

class EventLoop::Timer final : public Alarm {
 public:
  Timer(EventLoop& loop, std::function<void()> ring) : loop_(loop), ring_(std::move(ring)) {}
  ~Timer() override { cancel(); }

  void ring_by(Instant when) override {
    if (when >= due_) return;
    cancel();
    loop_.timers_.emplace(due_ = when, this);
  }

  void ring() {
    cancel();
    ring_();
  }

 private:
  void cancel() {
    if (due_ != kNever) loop_.timers_.erase({std::exchange(due_, kNever), this});
  }

  EventLoop& loop_;
  Instant due_ = kNever;
  std::function<void()> ring_;
};

EventLoop::EventLoop(Background* background)
    : background_(background), epoll_(epoll_create1(EPOLL_CLOEXEC), "epoll_create1") {}

void EventLoop::add(int fd, uint32_t events, Watcher& watcher) {
  epoll_event event{.events = events, .data = {.ptr = &watcher}};
  if (epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, fd, &event) != 0) {
    throw std::system_error(errno, std::generic_category(), "epoll_ctl");
  }
}

void EventLoop::add(int socket, Watcher& watcher) {
  add(socket, EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, watcher);
}

void EventLoop::watch(int fd, std::function<void()> ready) {
  add(fd, EPOLLIN | EPOLLET, *watches_.emplace_back(std::make_unique<Watch>(std::move(ready))));
}

void EventLoop::turn(Instant until) {
  if (!more_events_) {
    std::array<pollfd, 2> inputs{{{epoll_.get(), POLLIN}, {mailbox_.fd(), POLLIN}}};
    mailbox_.wait(inputs, timers_.empty() ? until : std::min(until, timers_.begin()->first));
    more_events_ = inputs[0].revents != 0;
  }
  if (more_events_) take_events();
  ring_alarms();
  mailbox_.run_tasks();
}

void EventLoop::take_events() {
  std::array<epoll_event, kEventsPerTurn> events;
  const int count = epoll_wait(epoll_.get(), events.data(), events.size(), 0);
  more_events_ = count == kEventsPerTurn;
  for (int i = 0; i < count; ++i) __builtin_prefetch(events[i].data.ptr);
  for (int i = 0; i < count; ++i) {
    static_cast<Watcher*>(events[i].data.ptr)->on_ready(events[i].events);
  }
}

void EventLoop::ring_alarms() {
  const Instant now = os::now();
  // One that is set again for a time that has passed must not keep the turn from ending.
  for (int i = 0; i < kEventsPerTurn && !timers_.empty() && timers_.begin()->first <= now; ++i) {
    timers_.begin()->second->ring();
  }
}

void EventLoop::post(std::function<void()> task) { mailbox_.post(std::move(task)); }

std::unique_ptr<Alarm> EventLoop::make_alarm(std::function<void()> ring) {
  return std::make_unique<Timer>(*this, std::move(ring));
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
