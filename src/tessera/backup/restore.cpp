#include "tessera/backup/restore.h"

#include <fmt/format.h>

#include "tessera/backup/draft_folder.h"
#include "tessera/base/codec.h"
#include "tessera/cluster/founding.h"
#include "tessera/config/layout.h"
#include "tessera/inventory/numbering.h"
#include "tessera/os/clock.h"
#include "tessera/rocks/rocks_backend.h"
#include "tessera/service/ticket_service.h"
#include "tessera/storage/data_directory.h"

namespace tessera::backup {
namespace {

// One group's state, verified and loaded in a new folder as a replica would have it.
struct Loaded {
  Loaded(const Path& folder, GroupId group, const SavedGroup& saved, const Path& state)
      : backend(store::open_rocks_backend(state)),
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

  std::shared_ptr<store::Backend> backend;
  std::unique_ptr<service::TicketService> service;
};

void verify_group(const Path& folder, GroupId group, const SavedGroup& saved, const Path& scratch) {
  const DraftFolder copy(scratch / "tessera-verify");
  const Loaded loaded(folder, group, saved, copy.path());
}

}  // namespace

void verify(const Path& folder, const Contents& contents, const Path& scratch) {
  for (size_t group = 0; group < contents.groups.size(); ++group) {
    verify_group(folder, group, contents.groups[group], scratch);
  }
}

void purge(const Path& folder, GroupId group, SavedGroup& saved) {
  {
    const DraftFolder copy(folder / "tessera-purge");
    Loaded loaded(folder, group, saved, copy.path());
    loaded.service = nullptr;
    if (!loaded.backend->purge()) return;
    const std::shared_ptr<const store::Export> clean = loaded.backend->export_newest();
    saved.snapshot = clean->snapshot();
    write_group(folder, group, saved, [&](uint32_t number, const TakePiece& take) {
      const SnapshotFile& file = saved.snapshot.files[number];
      for (uint64_t offset = 0; offset < file.size; offset += kMiB) {
        take(offset, clean->read(file.name, offset, std::min(kMiB, file.size - offset)));
      }
    });
  }
  verify_group(folder, group, saved, folder);
}

config::Cluster restore(const Path& folder, const Contents& contents, const Path& cluster_folder,
                        std::vector<config::Group> groups, const Settings& settings) {
  if (groups.size() != contents.groups.size()) {
    throw std::runtime_error(
        fmt::format("the backup has {} groups, not {}, and an event cannot change its group",
                    contents.groups.size(), groups.size()));
  }
  // A founder without its state would vote for an empty history, so all appear at once.
  DraftFolder draft(cluster_folder);
  const Path file = config::cluster_file_in(draft.path());
  config::Keys keys = config::generate_keys();
  keys.service = contents.groups.front().service_key;
  config::Cluster cluster = cluster::found_cluster(file, std::move(groups), settings, keys);
  const UnixMs now = os::wall_clock();
  uint64_t newest_event = 0;
  for (size_t group = 0; group < cluster.groups.size(); ++group) {
    const SavedGroup& saved = contents.groups[group];
    const size_t replicas = cluster.groups[group].names.size();
    CheckpointMeta meta = checkpoint_of(saved.snapshot);
    meta.index = Index{inventory::leap_from(number(meta.index), now, inventory::kSlowLeapPerMs)};
    meta.membership = founding_membership(replicas);
    for (size_t id = 0; id < replicas; ++id) {
      const Path state = storage::state_folder_of(config::default_data_folder(file, group, id));
      const Loaded loaded(folder, group, saved, state);
      if (group == 0) newest_event = loaded.service->newest_event();
      loaded.service->note_restore(now, newest_event);
      loaded.service->freeze(encode_meta(meta))();
    }
  }
  draft.publish();
  return cluster;
}

}  // namespace tessera::backup
