#include "tessera/tools/cluster/process.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <deque>
#include <fstream>
#include <future>
#include <sstream>

#include "tessera/host/config/text_file.h"

namespace tessera::cluster {
namespace {

namespace fs = std::filesystem;

constexpr const char* kParentVariable = "TESSERA_PARENT_PID";
constexpr const char* kRecordVariable = "TESSERA_PID_FILE";
constexpr int kBySignal = 128;

std::vector<char*> pointers_to(std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (std::string& string : strings) pointers.push_back(string.data());
  pointers.push_back(nullptr);
  return pointers;
}

// Both keep Ctrl-C to the parent, which then cleans up in order. But Linux may share the cores out
// by session, which would leave a parent no more than each one of its children.
enum class Apart : int16_t { kGroup = POSIX_SPAWN_SETPGROUP, kSession = POSIX_SPAWN_SETSID };

// Unlike fork, posix_spawn does not stall a parent that has much memory.
pid_t spawn(const Launch& launch, Apart apart, std::vector<std::string> environment) {
  const fs::path program =
      launch.program.empty() ? fs::read_symlink("/proc/self/exe") : launch.program;
  std::vector<std::string> arguments = launch.arguments;
  arguments.insert(arguments.begin(), program);
  for (char** variable = environ; *variable != nullptr; ++variable) {
    if (!std::string_view(*variable).starts_with("TESSERA_")) environment.emplace_back(*variable);
  }
  fs::create_directories(launch.log.parent_path());

  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&files, STDOUT_FILENO, launch.log.c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, 0644);
  posix_spawn_file_actions_adddup2(&files, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t none;
  sigemptyset(&none);
  posix_spawnattr_setsigmask(&attributes, &none);
  posix_spawnattr_setflags(&attributes, static_cast<int16_t>(apart) | POSIX_SPAWN_SETSIGMASK);

  pid_t pid = 0;
  const int error = posix_spawn(&pid, program.c_str(), &files, &attributes,
                                pointers_to(arguments).data(), pointers_to(environment).data());
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&files);
  if (error != 0) {
    throw std::system_error(error, std::generic_category(), "cannot start " + program.string());
  }
  return pid;
}

// It leaves the child unreaped, so that its ID cannot pass to another process.
siginfo_t peek_at_exit(pid_t pid, int flags) {
  siginfo_t info{};
  while (waitid(P_PID, pid, &info, WEXITED | WNOWAIT | flags) != 0 && errno == EINTR) {
  }
  return info;
}

int await_exit_code(pid_t pid) {
  const siginfo_t info = peek_at_exit(pid, 0);
  return info.si_code == CLD_EXITED ? info.si_status : kBySignal + info.si_status;
}

std::atomic<void (*)(const std::string&)>& exit_listener() {
  static std::atomic<void (*)(const std::string&)> listener = nullptr;
  return listener;
}

std::string first_line(const fs::path& file) {
  std::string line;
  std::getline(std::ifstream(file), line);
  return line;
}

// Names one process for good: its ID, the machine's boot, and its start time. Empty once it has
// ended and its threads are gone.
std::string fingerprint(pid_t pid) {
  // Fields of proc(5), counted from the one after the command's name.
  constexpr size_t kState = 0;
  constexpr size_t kThreads = 17;
  constexpr size_t kStartTime = 19;
  const std::string stat = first_line(fmt::format("/proc/{}/stat", pid));
  const std::vector<std::string> fields =
      absl::StrSplit(stat.substr(stat.rfind(')') + 1), ' ', absl::SkipEmpty());
  if (fields.size() <= kStartTime || (fields[kState] == "Z" && fields[kThreads] == "1")) return {};
  return fmt::format("{} {} {}", pid, first_line("/proc/sys/kernel/random/boot_id"),
                     fields[kStartTime]);
}

// Tells a folder from its copies.
std::string identity_of(const fs::path& folder) {
  struct stat status {};
  stat(folder.c_str(), &status);
  return fmt::format("{} {}", status.st_dev, status.st_ino);
}

}  // namespace

void on_unplanned_exit(void (*tell)(const std::string& what)) { exit_listener() = tell; }

Child::Child(const Launch& launch) : log_(launch.log) {
  std::promise<pid_t> started;
  std::future<pid_t> pid = started.get_future();
  parent_ = std::thread([&launch, started = std::move(started)]() mutable {
    try {
      const pid_t child =
          spawn(launch, Apart::kGroup, {fmt::format("{}={}", kParentVariable, getpid())});
      started.set_value(child);
      peek_at_exit(child, 0);
    } catch (...) {
      started.set_exception(std::current_exception());
    }
  });
  try {
    pid_ = pid.get();
  } catch (...) {
    parent_.join();
    throw;
  }
}

Child::~Child() {
  signal(SIGKILL);
  parent_.join();
  const int code = await_exit_code(pid_);
  waitpid(pid_, nullptr, 0);
  const auto sent = [this](int number) { return (signals_sent_ >> number & 1) != 0; };
  const bool planned = awaited_ || (sent(SIGKILL) && code == kBySignal + SIGKILL) ||
                       (sent(SIGTERM) && (code == 0 || code == kBySignal + SIGTERM));
  if (const auto tell = exit_listener().load(); tell != nullptr && !planned) {
    tell(fmt::format("a process ended by itself, with {}; {}", code, end_of_log(log_)));
  }
}

void Child::signal(int number) const {
  if (running()) signals_sent_ |= uint64_t{1} << number;
  kill(pid_, number);
}

bool Child::running() const { return peek_at_exit(pid_, WNOHANG).si_pid == 0; }

int Child::wait() const {
  awaited_ = true;
  return await_exit_code(pid_);
}

void Child::stop() const {
  signal(SIGTERM);
  await_exit_code(pid_);
}

void die_with_parent() {
  const char* parent = std::getenv(kParentVariable);
  if (parent == nullptr) return;
  const char* record = std::getenv(kRecordVariable);
  if (record == nullptr) prctl(PR_SET_PDEATHSIG, SIGKILL);
  for (;; std::this_thread::sleep_for(std::chrono::milliseconds(1))) {
    const bool orphaned = std::to_string(getppid()) != parent;
    if (record != nullptr && first_line(record) == fingerprint(getpid())) return;
    if (orphaned) _exit(1);
    if (record == nullptr) return;
  }
}

void Daemon::start(const Launch& launch) const {
  fs::create_directories(pid_file_.parent_path());
  const pid_t pid = spawn(launch, Apart::kSession,
                          {fmt::format("{}={}", kParentVariable, getpid()),
                           fmt::format("{}={}", kRecordVariable, pid_file_.string())});
  config::replace_text(
      pid_file_, fmt::format("{}\n{}\n", fingerprint(pid), identity_of(pid_file_.parent_path())));
}

pid_t Daemon::live_pid() const {
  std::ifstream file(pid_file_);
  std::string recorded;
  std::string folder;
  std::getline(file, recorded);
  if (std::getline(file, folder) && folder != identity_of(pid_file_.parent_path())) return 0;
  pid_t pid = 0;
  std::istringstream(recorded) >> pid;
  return pid > 0 && fingerprint(pid) == recorded ? pid : 0;
}

bool Daemon::running() const { return live_pid() != 0; }

void Daemon::signal(int number) const {
  if (const pid_t pid = live_pid()) kill(pid, number);
}

std::string end_of_log(const fs::path& log) {
  constexpr size_t kLines = 10;
  std::deque<std::string> lines;
  std::ifstream file(log);
  for (std::string line; std::getline(file, line);) {
    lines.push_back(line);
    if (lines.size() > kLines) lines.pop_front();
  }
  return fmt::format("{} ends:\n{}", log.string(), fmt::join(lines, "\n"));
}

}  // namespace tessera::cluster
