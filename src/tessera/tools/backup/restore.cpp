#include "tessera/tools/backup/restore.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "tessera/base/codec.h"
#include "tessera/host/config/layout.h"
#include "tessera/host/os/clock.h"
#include "tessera/host/rocks/rocks_backend.h"
#include "tessera/host/storage/data_directory.h"
#include "tessera/host/storage/real_disk.h"
#include "tessera/tickets/inventory/numbering.h"
#include "tessera/tickets/service/ticket_service.h"
#include "tessera/tools/backup/census.h"
#include "tessera/tools/backup/draft_folder.h"
#include "tessera/tools/cluster/founding.h"

namespace tessera::backup {
namespace {

class DamagedState : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// One group's state, verified and loaded in a new folder as a replica would have it.
struct Loaded {
  Loaded(const Path& folder, GroupId group, const SavedGroup& saved, const Path& state)
      : backend(state::open_rocks_backend(state)),
        service(std::make_unique<service::TicketService>(backend, group,
                                                         secret_with({}, saved.heritage))) {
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
      throw DamagedState(fmt::format("the checkpoint of group {} is damaged", group));
    }
  }

  std::shared_ptr<state::Backend> backend;
  std::unique_ptr<service::TicketService> service;
};

std::vector<GroupId> groups_in(const Contents& contents) {
  std::vector<GroupId> groups;
  for (size_t group = 0; group < contents.groups.size(); ++group) {
    if (!contents.groups[group].retired()) groups.push_back(group);
  }
  return groups;
}

Census census_of(const Path& folder, const Contents& contents, const Path& scratch) {
  Census census(contents.groups.size());
  for (const GroupId group : groups_in(contents)) {
    const DraftFolder copy(scratch / "tessera-verify");
    census.add(Loaded(folder, group, contents.groups[group], copy.path()).service->custody());
  }
  std::map<api::EventId, GroupId> homes;
  for (const moves::Stake& stake : census.stakes()) {
    if (stake.kind != moves::Stake::kWhole || homes.emplace(stake.event, stake.group).second)
      continue;
    throw std::runtime_error(fmt::format("groups {} and {} both have event {}", homes[stake.event],
                                         stake.group, stake.event));
  }
  return census;
}

void require_all_groups(const Census& census, std::string_view advice) {
  const std::vector<GroupId> missing = census.missing();
  if (missing.empty()) return;
  throw std::runtime_error(fmt::format("the backup lacks the cluster's group{} {}. {}",
                                       missing.size() > 1 ? "s" : "", fmt::join(missing, ", "),
                                       advice));
}

constexpr std::string_view kOnlyInPart =
    "Use another backup, or restore this one with --accept-loss, without those events";

// What has become of a copy.
enum class Handled { kUnchanged, kChanged, kPutOff };

// Loads a group's copy for `handle`, and writes it anew if that changed it or it may hold erased
// payloads.
void rewrite(const Path& folder, GroupId group, SavedGroup& saved,
             const std::function<Handled(moves::Custody&)>& handle) {
  {
    const DraftFolder copy(folder / "tessera-purge");
    Loaded loaded(folder, group, saved, copy.path());
    const Handled handled = handle(loaded.service->custody());
    if (handled == Handled::kPutOff) return;
    if (handled == Handled::kChanged) loaded.service->freeze(saved.snapshot.meta)();
    loaded.service = nullptr;
    if (!loaded.backend->purge() && handled == Handled::kUnchanged) return;
    const std::shared_ptr<const state::Export> clean = loaded.backend->export_newest();
    saved.snapshot = clean->snapshot();
    write_group(folder, group, saved, [&](uint32_t number, const TakePiece& take) {
      const SnapshotFile& file = saved.snapshot.files[number];
      for (uint64_t offset = 0; offset < file.size; offset += kMiB) {
        take(offset, clean->read(file.name, offset, std::min(kMiB, file.size - offset)));
      }
    });
  }
  const DraftFolder copy(folder / "tessera-verify");
  const Loaded verified(folder, group, saved, copy.path());
}

// Each group goes on in its own format, since a backup may be from the middle of a switch.
void pledge(const Path& data_folder, uint8_t format) {
  storage::RealDisk disk;
  std::optional<storage::Identity> identity = storage::read_identity(disk, data_folder);
  if (!identity) throw std::runtime_error(data_folder.string() + " has lost its identity");
  identity->pledged = format;
  storage::write_identity(disk, data_folder, *identity);
}

}  // namespace

bool is_intact(const Path& folder, GroupId group, const SavedGroup& saved) {
  const DraftFolder copy(folder / "tessera-verify");
  try {
    const Loaded loaded(folder, group, saved, copy.path());
    return true;
  } catch (const DamagedState&) {
    return false;
  }
}

void verify(const Path& folder, const Contents& contents, const Path& scratch) {
  DraftFolder::remove_abandoned(scratch / "tessera-verify");
  Census census = census_of(folder, contents, scratch);
  require_all_groups(census, kOnlyInPart);
  census.rule(/*accept_loss=*/false);
}

void finish(const Path& folder, Contents& contents,
            const std::function<bool(api::EventId)>& is_archived) {
  Census census(contents.groups.size());
  bool put_off = false;
  for (const GroupId group : groups_in(contents)) {
    rewrite(folder, group, contents.groups[group], [&](moves::Custody& copy) {
      // A group that has dealt with a move comes here again.
      const bool moved = census.add(copy);
      put_off |= moved;
      return moved ? Handled::kPutOff : Handled::kUnchanged;
    });
  }
  require_all_groups(census,
                     "It was added meanwhile, or this cluster file lacks it. Take the backup "
                     "again, with the newest file. If it never started, write it off with: tessera "
                     "group retire");
  if (!census.rule(/*accept_loss=*/false) && !put_off) return;
  census.drop_superseded(is_archived);
  for (const GroupId group : groups_in(contents)) {
    rewrite(folder, group, contents.groups[group], [&](moves::Custody& copy) {
      census.settle(copy);
      return Handled::kChanged;
    });
  }
}

Restored restore(const Path& folder, const Contents& contents, const Path& cluster_folder,
                 std::vector<config::Group> groups, const Settings& settings, bool accept_loss) {
  const std::vector<GroupId> live = groups_in(contents);
  if (groups.size() != live.size()) {
    throw std::runtime_error(fmt::format(
        "the backup has {} groups, not {}; add or retire groups once it has been restored",
        live.size(), groups.size()));
  }
  // A founder without its state would vote for an empty history, so all appear at once.
  DraftFolder draft(cluster_folder);
  // A backup that an earlier release took may lack a group, or be at odds with its catalogue.
  Census census = census_of(folder, contents, draft.path());
  if (!accept_loss) require_all_groups(census, kOnlyInPart);
  census.rule(accept_loss);
  for (GroupId group = 0; group < census.group_count(); ++group) {
    if (!std::ranges::binary_search(live, group))
      groups.insert(groups.begin() + group, {.retired = true});
  }
  const Path file = config::cluster_file_in(draft.path());
  config::Keys keys = config::generate_keys();
  keys.inherited = contents.groups.front().heritage;
  config::Cluster cluster = cluster::found_cluster(file, std::move(groups), settings, kOldestFormat,
                                                   keys, storage::Stage::kRestored);
  const UnixMs clock = os::wall_clock();
  uint64_t newest_event = 0;
  for (const GroupId group : live) {
    const SavedGroup& saved = contents.groups[group];
    const size_t replicas = cluster.groups[group].names.size();
    CheckpointMeta meta = checkpoint_of(saved.snapshot);
    const uint64_t last = number(meta.index);
    meta.membership = founding_membership(replicas);
    meta.lineage = {};
    for (size_t id = 0; id < replicas; ++id) {
      const Path data = config::default_data_folder(file, group, id);
      pledge(data, meta.format);
      const Loaded loaded(folder, group, saved, storage::state_folder_of(data));
      census.settle(loaded.service->custody());
      if (group == 0) newest_event = loaded.service->newest_event();
      const uint64_t lead = loaded.service->note_restore(clock, newest_event);
      meta.index = Index{inventory::index_after(last + lead, meta.time, clock)};
      loaded.service->freeze(encode_meta(meta))();
    }
  }
  draft.publish();
  return {std::move(cluster), census.missing()};
}

}  // namespace tessera::backup
