#pragma once

#include <set>

#include "tessera/host/http/handler.h"
#include "tessera/host/net/mailbox.h"

namespace tessera::http {

// Hears of a descriptor's epoll events.
class Watcher {
 public:
  virtual ~Watcher() = default;
  virtual void on_ready(uint32_t events) = 0;
};

// The threads that all loops share. Its end waits for their work.
class Background {
 public:
  Background();
  ~Background();
  void run(std::function<void()> work, Lane lane);

 private:
  struct Threads;
  std::unique_ptr<Threads> threads_;
};

// A Loop on epoll. It says when a socket is ready, and so needs no buffer for one that is not.
class EventLoop final : public Loop {
 public:
  // Without a `background`, nothing may be offloaded.
  explicit EventLoop(Background* background = nullptr);

  // Tells each change of the socket, until it is closed. The watcher must outlast that turn.
  void add(int socket, Watcher& watcher);
  // Sleeps until there is something to do, or until `until`, and does what is ready.
  void turn(Instant until);

  void post(std::function<void()> task) override;
  std::unique_ptr<Alarm> make_alarm(std::function<void()> ring) override;
  void watch(int fd, std::function<void()> ready) override;
  void offload(std::function<void()> work, std::function<void()> then, Lane lane) override;

 private:
  class Timer;

  void add(int fd, uint32_t events, Watcher& watcher);
  void take_events();
  void ring_alarms();

  Background* background_;
  os::Descriptor epoll_;
  bool more_events_ = false;
  std::vector<std::unique_ptr<Watcher>> watches_;
  std::set<std::pair<Instant, Timer*>> timers_;
  net::Mailbox mailbox_;  // Last, because its tasks may hold alarms.
};

}  // namespace tessera::http
