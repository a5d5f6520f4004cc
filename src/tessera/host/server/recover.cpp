#include "tessera/host/server/recover.h"

#include <spdlog/spdlog.h>

#include <future>

#include "tessera/base/codec.h"
#include "tessera/host/os/clock.h"
#include "tessera/host/rocks/rocks_backend.h"
#include "tessera/host/server/side_by_side.h"

namespace tessera::server {

CheckpointMeta meta_or_rejoin(ByteView meta) {
  std::optional<CheckpointMeta> decoded = decode_meta(meta);
  if (!decoded) throw MustRejoin("the checkpoint's own record is damaged");
  return std::move(*decoded);
}

namespace {

std::optional<CheckpointMeta> checkpoint_in(const storage::Path& state) {
  if (!std::filesystem::exists(state)) return std::nullopt;
  const std::optional<Bytes> meta = state::open_rocks_backend(state)->meta();
  return meta ? std::optional(meta_or_rejoin(*meta)) : std::nullopt;
}

std::optional<Membership> members_in_checkpoint(const storage::Path& state) {
  try {
    const std::optional<CheckpointMeta> checkpoint = checkpoint_in(state);
    return checkpoint ? std::optional(checkpoint->membership) : std::nullopt;
  } catch (const state::Damaged&) {
    return std::nullopt;
  } catch (const MustRejoin&) {
    return std::nullopt;
  }
}

std::optional<Membership> members_in_record(RecordKind kind, Index index, ByteView record) {
  if (kind == RecordKind::kRestart) {
    const auto point = decode_meta(record);
    return point ? std::optional(point->membership) : std::nullopt;
  }
  const auto stored = wire::take_stored_entry(record);
  if (!stored || !stored->entry.membership) return std::nullopt;
  return Membership{index, stored->entry.membership->members};
}

}  // namespace

Term founding_term(const Options& options) {
  const auto checkpoint = checkpoint_in(storage::state_folder_of(options.data_folder));
  return checkpoint ? checkpoint->term : Term{};
}

storage::VoterReaders voter_readers(ReplicaId place) {
  const auto voter =
      [place](const std::optional<Membership>& all) -> std::optional<storage::Voter> {
    if (!all || place >= all->size()) return std::nullopt;
    return storage::Voter{all->since, all->members[place].incarnation};
  };
  return {[voter](const storage::Path& state) { return voter(members_in_checkpoint(state)); },
          [voter](RecordKind kind, Index index, ByteView record) {
            return voter(members_in_record(kind, index, record));
          }};
}

Recovered recover(storage::DataDirectory& directory, const Options& options) {
  const std::optional<config::Secret>& secret = options.keys.service;
  if (!secret) throw std::invalid_argument("a replica needs the service key");
  const Instant began = os::now();
  const auto so_far = [began] { return std::chrono::duration<double>(os::now() - began).count(); };
  // Three things go on at once: verifying the state's files, loading it, and reading the log.
  double loaded_s = 0;
  const auto load = [&](const std::shared_ptr<state::Backend>& opened) {
    auto service =
        std::make_unique<service::TicketService>(opened, options.group, *secret, side_by_side);
    loaded_s = so_far();
    return service;
  };
  std::future<std::unique_ptr<service::TicketService>> loading;
  std::optional<replica::Recovery> recovery;
  storage::OpenedLog log;
  double log_read_s = 0;
  const auto load_and_read_log = [&](const std::shared_ptr<state::Backend>& opened) {
    loading = std::async(std::launch::async, load, opened);
    const std::optional<Bytes> meta = opened->meta();
    recovery.emplace(meta
                         ? meta_or_rejoin(*meta)
                         : CheckpointMeta{.membership = founding_membership(options.group_size())});
    log = directory.open_log(std::bind_front(&replica::Recovery::add, &*recovery));
    log_read_s = so_far();
  };
  auto backend = state::open_rocks_backend(directory.state_folder(),
                                           {.hold_unsynced_writes = options.hold_unsynced_writes},
                                           load_and_read_log);
  const double verified_s = so_far();
  // First, since a state of another version must stop the replica, and not be set aside.
  auto service = loading.get();
  if (!log.parts) throw MustRejoin(log.problem);
  if (!recovery->finish())
    throw MustRejoin("entries are missing between the checkpoint and the log");
  recovery->set_vouched(log.vouched);
  if (log.torn_tail) spdlog::info("dropped a write that was cut short and never acknowledged");
  const Index checkpoint = recovery->checkpoint().index;
  spdlog::info(
      "recovered from the checkpoint at index {}: log read after {:.2f} s, all files verified "
      "after {:.2f} s, state loaded after {:.2f} s",
      number(checkpoint), log_read_s, verified_s, loaded_s);
  return {std::move(backend), std::move(service), checkpoint, std::move(log.parts),
          std::move(*recovery)};
}

}  // namespace tessera::server
