#include "tessera/tools/backup/restore.h"

#include <fmt/format.h>

#include "tessera/base/codec.h"
#include "tessera/host/config/layout.h"
#include "tessera/host/os/clock.h"
#include "tessera/host/rocks/rocks_backend.h"
#include "tessera/host/storage/data_directory.h"
#include "tessera/tickets/inventory/numbering.h"
#include "tessera/tickets/moves/custody.h"
#include "tessera/tickets/moves/settlement.h"
#include "tessera/tickets/service/ticket_service.h"
#include "tessera/tools/backup/draft_folder.h"
#include "tessera/tools/cluster/founding.h"

namespace tessera::backup {
namespace {

// One group's state, verified and loaded in a new folder as a replica would have it.
struct Loaded {
  Loaded(const Path& folder, GroupId group, const SavedGroup& saved, const Path& state)
      : backend(state::open_rocks_backend(state)),
        service(std::make_unique<service::TicketService>(backend, group, saved.service_key)) {
    for (size_t i = 0; i < saved.digests.size(); ++i) {
      const SnapshotFile& file = saved.snapshot.files[i];
      const Path path = path_of(folder, group, file);
      const auto stage = [&](uint64_t offset, ByteView bytes) {
        backend->stage(file.name, offset, bytes);
      };
      if (scan_file(path, file.size, stage) != saved.digests[i]) {
        throw std::runtime_error(path.string() + " is damaged: its checksum is wrong");
      }
    }
    if (!service->install(saved.snapshot)) {
      throw std::runtime_error(fmt::format("the checkpoint of group {} is damaged", group));
    }
  }

  std::shared_ptr<state::Backend> backend;
  std::unique_ptr<service::TicketService> service;
};

std::vector<moves::Stake> verify_group(const Path& folder, GroupId group, const SavedGroup& saved,
                                       const Path& scratch) {
  const DraftFolder copy(scratch / "tessera-verify");
  const Loaded loaded(folder, group, saved, copy.path());
  return moves::stakes_of(loaded.service->custody().holdings());
}

std::vector<GroupId> groups_in(const Contents& contents) {
  std::vector<GroupId> groups;
  for (size_t group = 0; group < contents.groups.size(); ++group) {
    if (!contents.groups[group].retired()) groups.push_back(group);
  }
  return groups;
}

// Returns the group's stakes from before the rulings.
std::vector<moves::Stake> rewrite(const Path& folder, GroupId group, SavedGroup& saved,
                                  const std::vector<moves::Ruling>& rulings) {
  std::vector<moves::Stake> stakes;
  {
    const DraftFolder copy(folder / "tessera-purge");
    Loaded loaded(folder, group, saved, copy.path());
    stakes = moves::stakes_of(loaded.service->custody().holdings());
    if (!rulings.empty()) {
      moves::settle(loaded.service->custody().holdings(), rulings);
      loaded.service->freeze(saved.snapshot.meta)();
    }
    loaded.service = nullptr;
    // A group that has dealt with a move comes here again.
    if (rulings.empty() && std::ranges::any_of(stakes, &moves::Stake::moved)) return stakes;
    if (!loaded.backend->purge() && rulings.empty()) return stakes;
    const std::shared_ptr<const state::Export> clean = loaded.backend->export_newest();
    saved.snapshot = clean->snapshot();
    write_group(folder, group, saved, [&](uint32_t number, const TakePiece& take) {
      const SnapshotFile& file = saved.snapshot.files[number];
      for (uint64_t offset = 0; offset < file.size; offset += kMiB) {
        take(offset, clean->read(file.name, offset, std::min(kMiB, file.size - offset)));
      }
    });
  }
  verify_group(folder, group, saved, folder);
  return stakes;
}

}  // namespace

void verify(const Path& folder, const Contents& contents, const Path& scratch) {
  std::map<api::EventId, GroupId> homes;
  for (const GroupId group : groups_in(contents)) {
    for (const moves::Stake& stake : verify_group(folder, group, contents.groups[group], scratch)) {
      if (stake.kind != moves::Stake::kWhole || homes.emplace(stake.event, group).second) continue;
      throw std::runtime_error(fmt::format("groups {} and {} both have event {}",
                                           homes[stake.event], group, stake.event));
    }
  }
}

void finish(const Path& folder, Contents& contents) {
  const std::vector<GroupId> groups = groups_in(contents);
  std::vector<moves::Stake> stakes;
  for (const GroupId group : groups) {
    std::ranges::copy(rewrite(folder, group, contents.groups[group], {}),
                      std::back_inserter(stakes));
  }
  const std::vector<moves::Ruling> rulings = moves::rule(std::move(stakes), groups);
  if (rulings.empty()) return;
  for (const GroupId group : groups) rewrite(folder, group, contents.groups[group], rulings);
}

config::Cluster restore(const Path& folder, const Contents& contents, const Path& cluster_folder,
                        std::vector<config::Group> groups, const Settings& settings) {
  const std::vector<GroupId> live = groups_in(contents);
  if (groups.size() != live.size()) {
    throw std::runtime_error(fmt::format(
        "the backup has {} groups, not {}; add or retire groups once it has been restored",
        live.size(), groups.size()));
  }
  for (size_t group = 0; group < contents.groups.size(); ++group) {
    if (contents.groups[group].retired()) groups.insert(groups.begin() + group, {.retired = true});
  }
  // A founder without its state would vote for an empty history, so all appear at once.
  DraftFolder draft(cluster_folder);
  const Path file = config::cluster_file_in(draft.path());
  config::Keys keys = config::generate_keys();
  keys.service = contents.groups.front().service_key;
  config::Cluster cluster = cluster::found_cluster(file, std::move(groups), settings, keys);
  const UnixMs now = os::wall_clock();
  uint64_t newest_event = 0;
  for (const GroupId group : live) {
    const SavedGroup& saved = contents.groups[group];
    const size_t replicas = cluster.groups[group].names.size();
    CheckpointMeta meta = checkpoint_of(saved.snapshot);
    const uint64_t last = number(meta.index);
    meta.membership = founding_membership(replicas);
    for (size_t id = 0; id < replicas; ++id) {
      const Path state = storage::state_folder_of(config::default_data_folder(file, group, id));
      const Loaded loaded(folder, group, saved, state);
      if (group == 0) newest_event = loaded.service->newest_event();
      const uint64_t lead = loaded.service->note_restore(now, newest_event);
      meta.index = Index{inventory::leap_from(last + lead, now, inventory::kSlowLeapPerMs)};
      loaded.service->freeze(encode_meta(meta))();
    }
  }
  draft.publish();
  return cluster;
}

}  // namespace tessera::backup
