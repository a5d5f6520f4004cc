#include "tessera/host/server/recover.h"

#include <spdlog/spdlog.h>

#include <future>

#include "tessera/base/codec.h"
#include "tessera/host/os/clock.h"
#include "tessera/host/rocks/rocks_backend.h"
#include "tessera/host/server/blank_backend.h"
#include "tessera/host/server/checkpoint_record.h"
#include "tessera/host/server/side_by_side.h"
#include "tessera/host/storage/real_disk.h"

namespace tessera::server {

CheckpointMeta meta_or_rejoin(ByteView meta) {
  std::optional<CheckpointMeta> decoded = decode_meta(meta);
  if (!decoded) throw MustRejoin("the checkpoint's own record is damaged");
  return std::move(*decoded);
}

std::optional<CheckpointMeta> checkpoint_in(const storage::Path& state) {
  if (state::count_states(state) == 0) return std::nullopt;
  const std::optional<Bytes> meta =
      state::open_rocks_backend(state, {.verified_first_bytes = 0})->meta();
  return meta ? std::optional(meta_or_rejoin(*meta)) : std::nullopt;
}

namespace {

std::optional<Membership> members_in_record(RecordKind kind, Index index, ByteView record) {
  if (kind == RecordKind::kRestart) {
    const auto point = decode_meta(record);
    return point ? std::optional(point->membership) : std::nullopt;
  }
  if (kind != RecordKind::kEntry) return std::nullopt;
  const auto stored = wire::take_stored_entry(record);
  if (!stored || !stored->entry.membership) return std::nullopt;
  return Membership{index, stored->entry.membership->members};
}

// The group's size is then the cluster file's word. If that is wrong, sound records make no sense,
// so it reads on for one that names the members.
std::string read_without_checkpoint(const storage::LogSource& read_log, replica::Recovery& recovery,
                                    size_t group_size) {
  std::string senseless;
  const std::string problem = read_log([&](RecordKind kind, Index index, ByteView record) {
    if (const auto members = members_in_record(kind, index, record)) {
      storage::check_group_size(members->size(), group_size);
    }
    if (senseless.empty() && !recovery.add(kind, index, record)) {
      senseless = fmt::format("a record makes no sense at index {} of the log", number(index));
    }
    return true;
  });
  return problem.empty() ? senseless : problem;
}

struct Loaded {
  std::shared_ptr<state::Backend> backend;
  std::unique_ptr<service::TicketService> service;
  replica::Recovery recovery;
  std::string timings;
};

struct LogRead {
  replica::Recovery recovery;
  std::string problem;
};

LogRead read_log_after(const std::optional<Bytes>& meta, const storage::LogSource& read_log,
                       const Options& options) {
  LogRead log{replica::Recovery(
      meta ? meta_or_rejoin(*meta)
           : CheckpointMeta{.membership = founding_membership(options.group_size())})};
  storage::check_group_size(log.recovery.checkpoint().membership.size(), options.group_size());
  log.problem = meta ? read_log(std::bind_front(&replica::Recovery::add, &log.recovery))
                     : read_without_checkpoint(read_log, log.recovery, options.group_size());
  return log;
}

std::unique_ptr<service::TicketService> service_on(const std::shared_ptr<state::Backend>& backend,
                                                   const Options& options) {
  return std::make_unique<service::TicketService>(backend, options.group,
                                                  options.keys.service_secret(), side_by_side);
}

// All that a start checks.
Loaded load_files(const storage::Path& state, const storage::LogSource& read_log,
                  const Options& options, const state::RocksOptions& rocks) {
  if (!options.keys.service) throw std::invalid_argument("a replica needs the service key");
  const Instant began = os::now();
  const auto so_far = [began] { return std::chrono::duration<double>(os::now() - began).count(); };
  // Three things go on at once: verifying the state's files, loading it, and reading the log.
  double loaded_s = 0;
  const auto load = [&](const std::shared_ptr<state::Backend>& opened) {
    auto service = service_on(opened, options);
    loaded_s = so_far();
    return service;
  };
  std::future<std::unique_ptr<service::TicketService>> loading;
  std::optional<LogRead> log;
  bool follows = false;
  double log_read_s = 0;
  const auto load_and_read_log = [&](const std::shared_ptr<state::Backend>& opened) {
    loading = std::async(std::launch::async, load, opened);
    const std::optional<Bytes> meta = opened->meta();
    log = read_log_after(meta, read_log, options);
    follows = log->problem.empty() && log->recovery.finish();
    // Here, since the rest of the state may yet prove damaged.
    if (rocks.of_a_replica && follows && meta && recorded_checkpoint(state) != meta) {
      record_checkpoint(state, *meta);
    }
    log_read_s = so_far();
  };
  const bool had_state = state::count_states(state) > 0;
  auto backend = state::open_rocks_backend(state, rocks, load_and_read_log);
  const double verified_s = so_far();
  // First, since a state of another version must stop the replica, and not be set aside.
  auto service = loading.get();
  if (!log->problem.empty()) throw MustRejoin(log->problem);
  // RocksDB takes a damaged end of its manifest for a torn write, and opens an older state.
  if (!follows) throw state::Damaged("entries are missing between the checkpoint and the log");
  // It would pass for a replica that has yet to fetch its state, but that one has an empty state.
  if (!had_state && log->recovery.start().index > Index{}) throw MustRejoin("its state is missing");
  return {std::move(backend), std::move(service), std::move(log->recovery),
          fmt::format("log read after {:.2f} s, files checked after {:.2f} s, state loaded after "
                      "{:.2f} s",
                      log_read_s, verified_s, loaded_s)};
}

state::RocksOptions rocks_options(const Options& options) {
  return {.hold_unsynced_writes = options.hold_unsynced_writes, .of_a_replica = true};
}

Recovered recover_with(storage::DataDirectory& directory,
                       const std::function<Loaded(const storage::LogSource&)>& load) {
  storage::OpenedLog log;
  state::move_from_where_a_restore_puts_it(directory.state_folder());
  Loaded loaded = load([&](const storage::RecordVisitor& visit) {
    log = directory.open_log(visit);
    return log.problem;
  });
  loaded.recovery.set_proof(log.proof);
  if (log.torn_tail) spdlog::info("dropped a write that was cut short and never acknowledged");
  const Index checkpoint = loaded.recovery.checkpoint().index;
  spdlog::info("recovered from the checkpoint at index {}: {}", number(checkpoint), loaded.timings);
  return {std::move(loaded.backend), std::move(loaded.service), checkpoint, std::move(log.parts),
          std::move(loaded.recovery)};
}

}  // namespace

void require_restored_state(const Options& options) {
  storage::RealDisk disk;
  const auto identity = storage::read_identity(disk, options.data_folder);
  if (!identity || identity->stage != storage::Stage::kRestored) return;
  const storage::Path state = storage::state_folder_of(options.data_folder);
  if (checkpoint_in(state)) return;
  throw storage::Refusal(fmt::format(
      "{} is from a restore, but {} lacks the backup's state. Delete it, and copy the whole "
      "directory again",
      options.data_folder.string(), state.string()));
}

Term founding_term(const Options& options) {
  require_restored_state(options);
  const auto checkpoint = checkpoint_in(storage::state_folder_of(options.data_folder));
  return checkpoint ? checkpoint->term : Term{};
}

Recovered recover(storage::DataDirectory& directory, const Options& options) {
  return recover_with(directory, [&](const storage::LogSource& read_log) {
    return load_files(directory.state_folder(), read_log, options, rocks_options(options));
  });
}

Recovered recover_log(storage::DataDirectory& directory, const Options& options,
                      const std::string& damage) {
  return recover_with(directory, [&](const storage::LogSource& read_log) {
    const storage::Path state = directory.state_folder();
    LogRead log = read_log_after(recorded_checkpoint(state), read_log, options);
    if (!log.problem.empty()) throw MustRejoin(log.problem);
    if (!log.recovery.finish() || !log.recovery.lose_state(damage)) throw MustRejoin(damage);
    const auto blank = std::make_shared<BlankBackend>(
        state::rocks_backend_to_replace(state, rocks_options(options)));
    return Loaded{blank, service_on(blank, options), std::move(log.recovery), "it has no state"};
  });
}

Recovered recover_despite(storage::DataDirectory& directory, const Options& options,
                          const std::string& damage) {
  return recover_with(directory, [&](const storage::LogSource& read_log) {
    state::RocksOptions rocks = rocks_options(options);
    rocks.verified_first_bytes = 0;
    rocks.scrub_after = 24h;
    Loaded loaded = load_files(directory.state_folder(), read_log, options, rocks);
    // The log has skipped entries since.
    if (loaded.recovery.start().index > loaded.recovery.checkpoint().index)
      throw state::Damaged(damage);
    loaded.recovery.note_damage(damage);
    return loaded;
  });
}

}  // namespace tessera::server
