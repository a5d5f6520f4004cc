#include "tessera/backup/restore.h"

#include <fmt/format.h>

#include "tessera/backup/draft_folder.h"
#include "tessera/base/codec.h"
#include "tessera/cluster/founding.h"
#include "tessera/config/layout.h"
#include "tessera/rocks/rocks_backend.h"
#include "tessera/service/ticket_service.h"
#include "tessera/storage/data_directory.h"

namespace tessera::backup {
namespace {

// Builds one replica's state folder, and checkpoints it again with this many founders. The
// index goes on from the backup's, so that positions never repeat.
void build_state(const Path& folder, GroupId group, const SavedGroup& saved, const Path& state,
                 size_t replicas) {
  const auto backend = store::open_rocks_backend(state);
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
  service::TicketService service(backend, group, saved.service_key);
  if (!service.install(saved.snapshot)) {
    throw std::runtime_error(fmt::format("the checkpoint of group {} is damaged", group));
  }
  CheckpointMeta meta = checkpoint_of(saved.snapshot);
  meta.membership = founding_membership(replicas);
  service.freeze(encode_meta(meta))();
}

}  // namespace

void verify(const Path& folder, const Contents& contents, const Path& scratch) {
  for (size_t group = 0; group < contents.groups.size(); ++group) {
    const DraftFolder copy(scratch / "tessera-verify");
    build_state(folder, group, contents.groups[group], copy.path(), {});
  }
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
  for (size_t group = 0; group < cluster.groups.size(); ++group) {
    const size_t replicas = cluster.groups[group].names.size();
    for (size_t id = 0; id < replicas; ++id) {
      const Path state = storage::state_folder_of(config::default_data_folder(file, group, id));
      build_state(folder, group, contents.groups[group], state, replicas);
    }
  }
  draft.publish();
  return cluster;
}

}  // namespace tessera::backup
