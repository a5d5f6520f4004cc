#include "tessera/host/server/server.h"

#include <spdlog/spdlog.h>
#include <sys/signalfd.h>

#include <csignal>

#include "tessera/host/admin/names.h"
#include "tessera/host/config/address.h"
#include "tessera/host/config/cluster_id.h"
#include "tessera/host/config/layout.h"
#include "tessera/host/os/generation.h"
#include "tessera/host/os/signals.h"
#include "tessera/host/server/founders.h"
#include "tessera/host/server/hold.h"
#include "tessera/host/server/leaving.h"
#include "tessera/host/server/life.h"
#include "tessera/host/server/logging.h"
#include "tessera/host/server/marks_folder.h"
#include "tessera/host/server/settle.h"
#include "tessera/host/server/size_check.h"
#include "tessera/host/storage/fence.h"
#include "tessera/tickets/service/key_check.h"

namespace tessera::server {
namespace {

// Keeps a disk that damages every fresh start from making the process spin.
constexpr Duration kRejoinPause = 100ms;

// From here on these signals only make the descriptor readable.
net::Descriptor catch_stop_signals() {
  const sigset_t signals = os::block_stop_signals();
  return {signalfd(-1, &signals, SFD_CLOEXEC), "signalfd"};
}

void open_link(std::optional<Link>& link, const Options& options, Whereabouts& whereabouts,
               int stop_fd) {
  const Binding binding = whereabouts.await_binding(stop_fd);
  try {
    link.emplace(options, binding).set_keys(whereabouts.keys());
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::address_not_available) throw;
    throw std::runtime_error(
        fmt::format("{}. If that address is forwarded to this machine, start with --listen 0.0.0.0",
                    error.what()));
  }
  spdlog::info("listening on {}", config::to_string({binding.listen_ip, options.port}));
}

// Returns why the replica must rejoin, or nothing once it is to stop serving. A damaged state is no
// such reason while the log can do without it: its peers may have met damage too.
std::optional<std::string> live_once(const Host& host, std::optional<Link>& link) {
  enum class Use : uint8_t { kAll, kLogOnly, kDamagedState } use = Use::kAll;
  bool state_loads = true;
  for (std::string damage;;) {
    bool recovered = false;
    try {
      Life life(host, *link,
                use == Use::kAll       ? recover(host.directory, host.options)
                : use == Use::kLogOnly ? recover_log(host.directory, host.options, damage)
                                       : recover_despite(host.directory, host.options, damage));
      recovered = true;
      if (use == Use::kLogOnly) {
        spdlog::warn("going on without its state, and keeping its vote while that is needed: {}",
                     damage);
      }
      link->discard_waiting();
      life.run(/*may_strand=*/state_loads);
      return std::nullopt;
    } catch (const MustRejoin& reason) {
      return reason.what();
    } catch (const state::Damaged& found) {
      if (host.directory.divergence() || (!recovered && use == Use::kLogOnly)) return found.what();
      state_loads = recovered || use != Use::kDamagedState;
      damage = found.what();
      use = Use::kLogOnly;
    } catch (const Stranded&) {
      spdlog::warn("no replica that it hears has a sound state, so it tries its damaged one");
      use = Use::kDamagedState;
    }
    host.board.clear();
    open_link(link, host.options, host.whereabouts, host.stop_fd);
  }
}

// What lasts from one hold to the next.
struct Process {
  const Options& options;
  int stop_fd;
  uint64_t machine_generation = os::machine_generation();
  Whereabouts whereabouts{options};
  std::optional<Link> link;
};

void run_replica(Process& process, StatusBoard& board, bool follows_hold) {
  using Writes = storage::RealDisk::Writes;
  const Options& options = process.options;
  const int stop_fd = process.stop_fd;
  Whereabouts& whereabouts = process.whereabouts;
  std::optional<Link>& link = process.link;
  storage::RealDisk disk(options.hold_unsynced_writes ? Writes::kHeldUntilSync : Writes::kDirect);
  settle_files(options);
  if (!disk.exists(storage::identity_file(options.data_folder)))
    check_size_with_the_others(options);
  disk.set_sync_delay(options.sync_delay);
  storage::DirectoryOptions wanted = directory_options(options);
  wanted.find_history = [&] { return find_history(options, whereabouts, *link, stop_fd); };
  wanted.follows_hold = follows_hold;
  wanted.memory = memory_if_any(options);
  const auto proof_problem = wanted.memory ? why_the_proof_will_not_last(options) : std::nullopt;
  if (proof_problem) spdlog::warn("{}", *proof_problem);
  storage::DataDirectory directory(disk, wanted);
  record_marks_folder(options.data_folder, wanted.marks_folder);
  spdlog::info("its mark is in {}", wanted.marks_folder.string());
  Host host{options, whereabouts, disk, directory, board, stop_fd, process.machine_generation};
  host.keeps_no_proof =
      (!wanted.memory || proof_problem) && !options.cluster.settings.trust_unproven_disks;
  for (;;) {
    if (!directory.rejoin_reason().empty()) {
      ++host.rejoins;
      spdlog::warn("joining as a new incarnation, with no vote until caught up: {}",
                   directory.rejoin_reason());
    }
    std::optional<std::string> reason = live_once(host, link);
    if (!reason) break;
    board.clear();
    directory.rejoin(std::move(*reason));
    pollfd stop{.fd = stop_fd, .events = POLLIN};
    net::wait({&stop, 1}, net::now() + kRejoinPause);
    if (stop.revents != 0) break;
    open_link(link, options, whereabouts, stop_fd);  // A new life is a new run.
  }
  if (host.dismissed && !directory.divergence()) leave(host, *link);
}

enum class Task : uint8_t { kServe, kLend };

void serve_from_disk(const Options& options, Task task, int stop_fd, StatusBoard& board) {
  Process process{options, stop_fd};
  open_link(process.link, options, process.whereabouts, stop_fd);  // Before the disk is touched.
  HoldOptions how{.lent = task == Task::kLend,
                  .stop_fd = stop_fd,
                  .machine_generation = process.machine_generation};
  if (how.lent) return hold(options, how, process.whereabouts, *process.link);
  process.link->warn_of_shallow_buffer();
  for (bool follows_hold = false;; follows_hold = true) {
    try {
      return run_replica(process, board, follows_hold);
    } catch (const MustHold& reason) {
      how.charter = reason.charter;
    } catch (const storage::Fenced&) {
      how.charter.reset();
    }
    board.clear();
    hold(options, how, process.whereabouts, *process.link);
    open_link(process.link, options, process.whereabouts, stop_fd);
  }
}

void serve_through_restores(const Options& options, Task task, int stop_fd, StatusBoard& board) {
  for (;;) {
    try {
      return serve_from_disk(options, task, stop_fd, board);
    } catch (const MachineRestored&) {
      spdlog::warn("this machine was restored from a snapshot: starting again, as after a reboot");
      board.clear();
    }
  }
}

// A group of one has no peer to learn from after a restore.
void require_generation(const Options& options) {
  const std::error_code error = os::generation_error();
  if (!error || options.without_vmclock || options.group_size() == 1) return;
  throw std::runtime_error(fmt::format(
      "cannot read {}: {}. So it would not notice if this machine were restored with its memory, "
      "which can lose a sale. Let its user read that device. Or, if the machine is never restored "
      "in that way, add --without-vmclock",
      os::kGenerationDevice, error.message()));
}

[[noreturn]] void stop_for_disk(const std::exception& error) {
  throw std::runtime_error(fmt::format(
      "stopped, because its files are gone, or the disk is full or failing: {}", error.what()));
}

void run_process(const Options& options, Task task) {
  const net::Descriptor stop = catch_stop_signals();
  const Logging logging(config::replica_name(options.group, options.replica));
  if (options.keys.service && config::is_founded_with_another(options.cluster.id, options.keys))
    throw service::WrongKey();
  StatusBoard board;
  const std::unique_ptr<http::Server> monitor = start_monitor(options, board);
  spdlog::info("starting {}, with data in {}", admin::name_of(options.build),
               options.data_folder.string());
  if (task == Task::kServe) require_generation(options);
  try {
    serve_through_restores(options, task, stop.get(), board);
  } catch (const StoppedWaiting&) {
    spdlog::info("told to stop while waiting to start");
  } catch (const storage::DiskError& error) {
    stop_for_disk(error);
  } catch (const state::DiskError& error) {
    stop_for_disk(error);
  }
  spdlog::info("stopped");
}

}  // namespace

void serve(const Options& options) { run_process(options, Task::kServe); }
void lend(const Options& options) { run_process(options, Task::kLend); }

}  // namespace tessera::server
