#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/thread_pool.hpp>

#include "tessera/http/handler.h"

namespace tessera::http {

// The threads that all loops share.
struct Background {
  static constexpr size_t kWideThreads = 3;
  boost::asio::thread_pool wide{kWideThreads};
  boost::asio::thread_pool single_file{1};
};

// A Loop on Boost.Asio. Its owner runs `context()` on one thread.
class EventLoop final : public Loop {
 public:
  explicit EventLoop(Background& background) : background_(background) {}

  boost::asio::io_context& context() { return context_; }

  void post(std::function<void()> task) override;
  std::unique_ptr<Alarm> make_alarm(std::function<void()> ring) override;
  void watch(int fd, std::function<void()> ready) override;
  void offload(std::function<void()> work, std::function<void()> then, Lane lane) override;

 private:
  Background& background_;
  boost::asio::io_context context_{1};
};

}  // namespace tessera::http
