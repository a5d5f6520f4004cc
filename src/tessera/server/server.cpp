#include "tessera/server/server.h"

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/signalfd.h>

#include <csignal>

#include "tessera/config/address.h"
#include "tessera/config/layout.h"
#include "tessera/os/signals.h"
#include "tessera/server/founders.h"
#include "tessera/server/life.h"
#include "tessera/server/marks_folder.h"

namespace tessera::server {
namespace {

// Keeps a disk that damages every fresh start from making the process spin.
constexpr Duration kRejoinPause = 100ms;

void start_logging(const Options& options) {
  spdlog::set_default_logger(
      spdlog::stderr_logger_mt(config::replica_name(options.group, options.replica)));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %n %l: %v", spdlog::pattern_time_type::utc);
}

// From here on these signals only make the descriptor readable.
net::Descriptor catch_stop_signals() {
  const sigset_t signals = os::block_stop_signals();
  return {signalfd(-1, &signals, SFD_CLOEXEC), "signalfd"};
}

storage::DirectoryOptions directory_options(const Options& options) {
  const MarksFolders marks = marks_folders(options);
  return {.folder = options.data_folder,
          .marks_folder = marks.present,
          .owner = {options.cluster.id, options.group, options.replica},
          .log_bytes = options.cluster.settings.log_bytes,
          .random = [] { return config::random_uid().low; },
          .former_marks_folder = marks.former};
}

// Returns why the replica must rejoin, or nothing once it has been told to stop.
std::optional<std::string> live_once(const Host& host) {
  try {
    Life(host, recover(host.directory, host.options)).run();
    return std::nullopt;
  } catch (const MustRejoin& reason) {
    return reason.what();
  } catch (const store::Damaged& damage) {
    return damage.what();
  }
}

void serve_from_disk(const Options& options, int stop_fd, StatusBoard& board) {
  using Writes = storage::RealDisk::Writes;
  storage::RealDisk disk(options.hold_unsynced_writes ? Writes::kHeldUntilSync : Writes::kDirect);
  storage::DirectoryOptions wanted = directory_options(options);
  wanted.find_history = [&] { return find_history(options, stop_fd); };
  storage::DataDirectory directory(disk, wanted);
  record_marks_folder(options.data_folder, wanted.marks_folder);
  spdlog::info("its mark is in {}", wanted.marks_folder.string());
  Host host{options, disk, directory, board, stop_fd};
  for (;;) {
    if (!directory.rejoin_reason().empty()) {
      ++host.rejoins;
      spdlog::warn("joining as a new incarnation, with no vote until caught up: {}",
                   directory.rejoin_reason());
    }
    std::optional<std::string> reason = live_once(host);
    if (!reason) return;
    board.clear();
    directory.rejoin(std::move(*reason));
    pollfd stop{.fd = stop_fd, .events = POLLIN};
    net::wait({&stop, 1}, net::now() + kRejoinPause);
    if (stop.revents != 0) return;
  }
}

[[noreturn]] void stop_for_disk(const std::exception& error) {
  throw std::runtime_error(
      fmt::format("stopped, because the disk is full or failing: {}", error.what()));
}

}  // namespace

void serve(const Options& options) {
  const net::Descriptor stop = catch_stop_signals();
  start_logging(options);
  // Before the disk is touched. The sockets are opened for good after recovery, so that they do
  // not fill with stale datagrams meanwhile.
  Link::check_ports(options);
  StatusBoard board;
  const std::unique_ptr<http::Server> monitor = start_monitor(options, board);
  spdlog::info("starting on {}, with data in {}", config::to_string(options.listen),
               options.data_folder.string());
  try {
    serve_from_disk(options, stop.get(), board);
  } catch (const StoppedWaiting&) {
    spdlog::info("told to stop before the group was founded");
  } catch (const storage::DiskError& error) {
    stop_for_disk(error);
  } catch (const store::DiskError& error) {
    stop_for_disk(error);
  }
  spdlog::info("stopped");
}

Index vouch(const Options& options) {
  storage::RealDisk disk;
  const storage::DirectoryOptions wanted = directory_options(options);
  const Index highest = storage::vouch(disk, wanted, voter_readers(options.replica));
  record_marks_folder(options.data_folder, wanted.marks_folder);
  return highest;
}

}  // namespace tessera::server
