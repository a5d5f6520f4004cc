#include "tessera/tools/backup/take.h"

#include "tessera/tools/backup/draft_folder.h"
#include "tessera/tools/backup/restore.h"
#include "tessera/tools/backup/round.h"
#include "tessera/tools/backup/source.h"
#include "tessera/tools/backup/trail_writer.h"

namespace tessera::backup {
namespace {

bool is_archived(client::Client& client, api::EventId event) {
  const client::Reply reply = client.call({event, api::ReadPlacement{}});
  if (reply.cause != client::Cause::kAnswered)
    throw std::runtime_error(silence_of(reply.group, reply));
  return reply.is(api::Status::kEventArchived);
}

SavedGroup copy_group(client::Client& client, admin::Client& admin, GroupId group,
                      const Path& folder, const Warn& warn) {
  const Index needed = confirmed_index(client, group);
  SavedGroup saved;
  const auto copy = [&](admin::Target target) {
    Source source(admin, target, needed);
    saved = {.snapshot = source.snapshot(), .heritage = source.heritage()};
    write_group(folder, group, saved,
                [&](uint32_t file, const TakePiece& take) { source.read(file, 0, take); });
    if (!is_intact(folder, group, saved)) source.reject();
  };
  try_replicas(
      admin, group, [&] { return ready_replicas(admin, group); }, copy, warn);
  return saved;
}

// Writes the backup that is in `plain` as the only point of a new trail.
void encrypt(const Path& plain, const Contents& contents, UnixMs began, UnixMs frozen,
             const Cipher& cipher, const Path& folder) {
  Trail::create(folder, contents.cluster, cipher);  // Its draft already holds the folder's lock.
  TrailWriter writer(folder, contents.cluster, cipher);
  std::vector<PointGroup> groups;
  for (const SavedGroup& saved : contents.groups) {
    PointGroup stored{.snapshot = saved.snapshot, .heritage = saved.heritage};
    for (const SnapshotFile& file : saved.snapshot.files) {
      const Path path = path_of(plain, groups.size(), file);
      const Checksum digest = saved.digests[stored.files.size()];
      writer.extend(stored.files.emplace_back(writer.new_file()), [&](const TakePiece& take) {
        if (scan_file(path, file.size, take) != digest) throw Trail::Damaged(path);
      });
    }
    groups.push_back(std::move(stored));
  }
  writer.add(began, frozen, std::move(groups));
}

}  // namespace

Contents take(const client::Options& options, const Path& folder,
              const std::function<void(const std::string&)>& warn, const Cipher& cipher,
              const Path& scratch) {
  DraftFolder draft(folder);
  std::optional<DraftFolder> aside;
  if (cipher.has_key()) {
    DraftFolder::remove_abandoned(scratch / "tessera-backup");
    aside.emplace(scratch / "tessera-backup");
  }
  const Path& plain = aside ? aside->path() : draft.path();
  Round round(options);
  admin::Client admin(options.cluster, options.keys);
  Contents contents{options.cluster.id, std::vector<SavedGroup>(options.cluster.groups.size())};
  for (const GroupId group : round.groups())
    contents.groups[group] = copy_group(round.client(), admin, group, plain, warn);
  const UnixMs frozen = os::wall_clock() + 1;
  round.end_keeping();
  finish(plain, contents, [&](api::EventId event) { return is_archived(round.client(), event); });
  if (aside) {
    encrypt(plain, contents, round.began(), frozen, cipher, draft.path());
  } else {
    write_contents(plain, contents);
  }
  draft.publish();
  round.announce(admin);
  return contents;
}

}  // namespace tessera::backup
