#include "tessera/tools/backup/take.h"

#include "tessera/tools/backup/draft_folder.h"
#include "tessera/tools/backup/restore.h"
#include "tessera/tools/backup/round.h"
#include "tessera/tools/backup/source.h"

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

}  // namespace

Contents take(const client::Options& options, const Path& folder,
              const std::function<void(const std::string&)>& warn) {
  DraftFolder draft(folder);
  Round round(options);
  admin::Client admin(options.cluster, options.keys);
  Contents contents{options.cluster.id, std::vector<SavedGroup>(options.cluster.groups.size())};
  for (const GroupId group : round.groups())
    contents.groups[group] = copy_group(round.client(), admin, group, draft.path(), warn);
  round.end_keeping();
  finish(draft.path(), contents,
         [&](api::EventId event) { return is_archived(round.client(), event); });
  write_contents(draft.path(), contents);
  draft.publish();
  round.announce(admin);
  return contents;
}

}  // namespace tessera::backup
