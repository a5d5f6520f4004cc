#include "tessera/host/server/logging.h"

#include <poll.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <condition_variable>
#include <deque>
#include <thread>

#include "tessera/host/os/clock.h"

namespace tessera::server {
namespace {

// A line that has taken this long shows that the reader has stalled.
constexpr Duration kStalledAfter = 250ms;
constexpr Duration kLongestLastWait = 1s;

// Not through stdio, whose lock the process's exit would wait for.
void write_line(std::string_view line) {
  while (!line.empty()) {
    const ssize_t written = write(STDERR_FILENO, line.data(), line.size());
    if (written >= 0) {
      line.remove_prefix(written);
    } else if (errno == EAGAIN) {
      pollfd room{.fd = STDERR_FILENO, .events = POLLOUT};
      poll(&room, 1, -1);
    } else if (errno != EINTR) {
      return;
    }
  }
}

}  // namespace

// spdlog's own asynchronous logger joins its thread at the exit, and so would hang there.
class Logging::Sink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  [[noreturn]] void write_for_ever() {
    pthread_setname_np(pthread_self(), "logging");
    for (std::unique_lock lock(mutex_);;) {
      changed_.wait(lock, [this] { return !lines_.empty(); });
      const std::string& line = lines_.front();
      writing_since_ = os::now();
      lock.unlock();
      write_line(line);
      lock.lock();
      writing_since_ = kNever;
      waiting_bytes_ -= line.size();
      lines_.pop_front();
      changed_.notify_all();
    }
  }

  void await_last_lines() {
    std::unique_lock lock(mutex_);
    const Instant end = os::now() + kLongestLastWait;
    while (!lines_.empty() && os::now() < end && os::now() - kStalledAfter < writing_since_) {
      changed_.wait_for(lock, kStalledAfter / 10);
    }
  }

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    if (waiting_bytes_ >= kMaxWaitingBytes) return void(++dropped_);
    if (dropped_ > 0) {
      const std::string text = fmt::format("dropped {} lines while standard error was not read",
                                           std::exchange(dropped_, 0));
      add({message.logger_name, spdlog::level::warn, text});
    }
    add(message);
    changed_.notify_all();
  }

  void flush_() override {}

  void add(const spdlog::details::log_msg& message) {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    waiting_bytes_ += lines_.emplace_back(line.data(), line.size()).size();
  }

  std::condition_variable changed_;
  std::deque<std::string> lines_;  // The first stays until it is written.
  size_t waiting_bytes_ = 0;
  uint64_t dropped_ = 0;
  Instant writing_since_ = kNever;
};

Logging::Logging(const std::string& name) : sink_(std::make_shared<Sink>()) {
  std::thread([sink = sink_] { sink->write_for_ever(); }).detach();
  spdlog::set_default_logger(std::make_shared<spdlog::logger>(name, sink_));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %n %l: %v", spdlog::pattern_time_type::utc);
}

Logging::~Logging() { sink_->await_last_lines(); }

}  // namespace tessera::server
