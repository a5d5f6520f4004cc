#pragma once

#include <mutex>
#include <thread>

#include "tessera/host/http/handler.h"
#include "tessera/host/net/poll.h"

struct event;
struct event_base;

namespace tessera::http {

// A socket has changed. It may also have become writable.
struct Readiness {
  bool readable = false;
  bool hung_up = false;  // A reset shows only as readable.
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

// A Loop on libevent. It says when a socket is ready, and so needs no buffer for one that is not.
class EventLoop final : public Loop {
 public:
  class Watcher {
   public:
    virtual ~Watcher() = default;
    virtual void on_ready(Readiness readiness) = 0;
  };
  struct Free {
    void operator()(event* one) const;
    void operator()(event_base* base) const;
  };
  using Event = std::unique_ptr<event, Free>;

  // Without a `background`, nothing may be offloaded.
  explicit EventLoop(Background* background = nullptr);
  ~EventLoop() override;

  // Tells each change of the socket. Destroy the result before the socket is closed. Throws
  // std::system_error.
  [[nodiscard]] Event add(int socket, Watcher& watcher);
  // Sleeps until there is something to do, or until `until`. Then tells watchers and rings alarms.
  void wait(Instant until);
  void run_tasks();

  void post(std::function<void()> task) override;
  std::unique_ptr<Alarm> make_alarm(std::function<void()> ring) override;
  void watch(int fd, std::function<void()> ready) override;
  void offload(std::function<void()> work, std::function<void()> then, Lane lane) override;

 private:
  class Trigger;

  Background* background_;
  std::unique_ptr<event_base, Free> base_;
  net::Wakeup wakeup_;
  std::vector<std::unique_ptr<Trigger>> watches_;
  std::unique_ptr<Alarm> end_of_wait_;
  std::mutex mutex_;
  std::optional<std::thread::id> sleeper_;
  // Last, because tasks may hold alarms.
  std::vector<std::function<void()>> posted_;
  std::vector<std::function<void()>> running_;
};

}  // namespace tessera::http
