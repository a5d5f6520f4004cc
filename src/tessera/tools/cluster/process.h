// Starting and ending the `tessera` processes of a local cluster.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <filesystem>
#include <string>
#include <thread>
#include <vector>

namespace tessera::cluster {

struct Launch {
  std::filesystem::path program;  // Empty: the running one.
  std::vector<std::string> arguments;
  std::filesystem::path log;  // Its output is appended here.
};

// From now on, `tell` hears of each Child that has ended by itself and was never waited for, with
// the end of its log. It is called when that Child is destroyed.
void on_unplanned_exit(void (*tell)(const std::string& what));

// A process that is killed when this object or this process ends.
class Child {
 public:
  explicit Child(const Launch& launch);
  ~Child();

  void signal(int number) const;
  [[nodiscard]] bool running() const;
  // Waits for the end. Returns the exit code, or 128 plus the signal.
  int wait() const;
  // Sends SIGTERM, and waits for the end. Any end but a clean one is unplanned.
  void stop() const;

 private:
  std::filesystem::path log_;
  pid_t pid_ = 0;
  mutable std::atomic<bool> awaited_ = false;
  mutable std::atomic<uint64_t> signals_sent_ = 0;  // A bit for each that found it running.
  // The kernel ties a child's life to the thread that started it, so each has a thread of its own.
  std::thread parent_;
};

// The other half of Child and Daemon, for the start of main. A daemon waits here until its file
// names it, and ends if its parent does so first. It does nothing in other processes.
void die_with_parent();

// A process that outlives this one, known by a file.
class Daemon {
 public:
  explicit Daemon(std::filesystem::path pid_file) : pid_file_(std::move(pid_file)) {}

  void start(const Launch& launch) const;
  // Neither mistakes a later process with the same ID for it.
  [[nodiscard]] bool running() const;
  void signal(int number) const;

 private:
  [[nodiscard]] pid_t live_pid() const;

  std::filesystem::path pid_file_;
};

// The last few lines, for an error message.
std::string end_of_log(const std::filesystem::path& log);

}  // namespace tessera::cluster
