#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/thread_pool.hpp>

#include "tessera/http/handler.h"

namespace tessera::http {

// A Loop on Boost.Asio. Its owner runs `context()` on one thread.
class EventLoop final : public Loop {
 public:
  explicit EventLoop(boost::asio::thread_pool& background) : background_(background) {}

  boost::asio::io_context& context() { return context_; }

  void post(std::function<void()> task) override;
  std::unique_ptr<Alarm> make_alarm(std::function<void()> ring) override;
  void watch(int fd, std::function<void()> ready) override;
  void offload(std::function<void()> work, std::function<void()> then) override;

 private:
  boost::asio::thread_pool& background_;
  boost::asio::io_context context_{1};
};

}  // namespace tessera::http
