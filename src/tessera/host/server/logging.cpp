#include "tessera/host/server/logging.h"

#include <poll.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <atomic>
#include <condition_variable>
#include <csignal>
#include <deque>
#include <thread>

#include "tessera/base/last_words.h"
#include "tessera/host/os/clock.h"

namespace tessera::server {
namespace {

// A line that has taken this long shows that the reader has stalled.
constexpr Duration kStalledAfter = 250ms;
// Leaves time for the last words, within end_soon's second.
constexpr Duration kLongestLastWait = 750ms;

// Of all sinks. A signal's handler reads them.
std::atomic<size_t> waiting_bytes = 0;
std::atomic<Instant> writing_since = kNever;

void await_last_lines() {
  const Instant end = os::now() + kLongestLastWait;
  while (waiting_bytes > 0 && os::now() < end && os::now() - kStalledAfter < writing_since.load()) {
    poll(nullptr, 0, 1);
  }
}

// A sanitizer's own handlers stay.
void await_last_lines_at_a_crash() {
  for (const int number : {SIGABRT, SIGSEGV, SIGBUS, SIGFPE, SIGILL}) {
    struct sigaction action {};
    if (sigaction(number, nullptr, &action) != 0 || action.sa_handler != SIG_DFL) continue;
    action.sa_flags = SA_RESETHAND;
    action.sa_handler = [](int caught) {
      await_last_lines();
      std::raise(caught);
    };
    sigaction(number, &action, nullptr);
  }
}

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

// spdlog's own asynchronous logger joins its thread at the exit, and so would hang there.
class Sink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  [[noreturn]] void write_for_ever() {
    pthread_setname_np(pthread_self(), "logging");
    for (std::unique_lock lock(mutex_);;) {
      changed_.wait(lock, [this] { return !lines_.empty(); });
      const std::string& line = lines_.front();
      writing_since = os::now();
      lock.unlock();
      write_line(line);
      lock.lock();
      writing_since = kNever;
      waiting_bytes -= line.size();
      lines_.pop_front();
    }
  }

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    if (waiting_bytes >= Logging::kMaxWaitingBytes) return void(++dropped_);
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
    waiting_bytes += lines_.emplace_back(line.data(), line.size()).size();
  }

  std::condition_variable changed_;
  std::deque<std::string> lines_;  // The first stays until it is written.
  uint64_t dropped_ = 0;
};

}  // namespace

Logging::Logging(const std::string& name) {
  const auto sink = std::make_shared<Sink>();
  std::thread([sink] { sink->write_for_ever(); }).detach();
  spdlog::set_default_logger(std::make_shared<spdlog::logger>(name, sink));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %n %l: %v", spdlog::pattern_time_type::utc);
  before_last_words(await_last_lines);
  await_last_lines_at_a_crash();
}

Logging::~Logging() { await_last_lines(); }

}  // namespace tessera::server
