#include "tessera/http/event_loop.h"

#include <unistd.h>

#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>

namespace tessera::http {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;

class TimerAlarm final : public Alarm {
 public:
  TimerAlarm(asio::io_context& context, std::function<void()> ring)
      : timer_(context), state_(std::make_shared<State>(State{std::move(ring)})) {}

  void ring_by(Instant when) override {
    if (when >= state_->due) return;
    state_->due = when;
    timer_.expires_at(when);
    // A wait that has already expired can't be cancelled, so it checks that it is still wanted.
    timer_.async_wait([weak = std::weak_ptr(state_), when](error_code error) {
      const auto state = weak.lock();
      if (error || !state || state->due != when) return;
      state->due = kNever;
      state->ring();
    });
  }

 private:
  struct State {
    std::function<void()> ring;
    Instant due = kNever;
  };
  asio::steady_timer timer_;
  std::shared_ptr<State> state_;
};

struct Watch {
  asio::posix::stream_descriptor descriptor;
  std::function<void()> ready;
};

void keep_watching(std::shared_ptr<Watch> watch) {
  auto& descriptor = watch->descriptor;
  descriptor.async_wait(asio::posix::descriptor_base::wait_read,
                        [watch = std::move(watch)](error_code error) {
                          if (error) return;
                          watch->ready();
                          keep_watching(watch);
                        });
}

}  // namespace

void EventLoop::post(std::function<void()> task) { asio::post(context_, std::move(task)); }

std::unique_ptr<Alarm> EventLoop::make_alarm(std::function<void()> ring) {
  return std::make_unique<TimerAlarm>(context_, std::move(ring));
}

void EventLoop::watch(int fd, std::function<void()> ready) {
  // Asio closes the descriptor that it is given.
  keep_watching(std::make_shared<Watch>(Watch{{context_, ::dup(fd)}, std::move(ready)}));
}

void EventLoop::offload(std::function<void()> work, std::function<void()> then, Lane lane) {
  asio::thread_pool& threads = lane == Lane::kWide ? background_.wide : background_.single_file;
  asio::post(threads, [this, work = std::move(work), then = std::move(then)]() mutable {
    work();
    // Whatever the two hold is released on the loop's thread.
    post([work = std::move(work), then = std::move(then)] { then(); });
  });
}

}  // namespace tessera::http
