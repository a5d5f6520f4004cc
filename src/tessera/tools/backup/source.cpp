#include "tessera/tools/backup/source.h"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "tessera/host/net/poll.h"
#include "tessera/tools/backup/keeping.h"

namespace tessera::backup {
namespace {

constexpr Duration kCheckpointTimeout = 30s;
constexpr Duration kReadTimeout = admin::Download::kReadTimeout;
constexpr Duration kElectionPatience = 5s;

// A checkpoint may take long, but a replica that has died is not waited for.
admin::OpenedBackup freeze_through(admin::Client& admin, admin::Target target, Index needed) {
  const Instant began = net::now();
  for (Duration patience = 1s;; patience *= 2) {
    while (value_of(admin.call(target, admin::GetStatus{})).report.commit < needed) {
      if (net::now() - began > kReadTimeout) throw SourceFailed("it has fallen behind");
      std::this_thread::sleep_for(10ms);
    }
    const auto done = admin.call(target, admin::Checkpoint{}, patience);
    if (done.timed_out && patience < kCheckpointTimeout / 2) continue;
    value_of(done);
    return value_of(admin.call(target, admin::OpenBackup{}, kReadTimeout + patience));
  }
}

}  // namespace

Source::Source(admin::Client& admin, admin::Target target, Index needed)
    : admin_(admin),
      target_(target),
      download_(admin, target, freeze_through(admin, target, needed)),
      // Only the run that froze the checkpoint can give its listing afterwards.
      run_(value_of(admin.call(target, admin::GetStatus{}, kReadTimeout)).run),
      snapshot_(download_.read_listing()) {
  if (snapshot_.meta.empty() || checkpoint_of(snapshot_).index < needed)
    throw SourceFailed("its checkpoint is too old");
}

void Source::reject() {
  admin_.call(target_, admin::CheckState{});
  throw SourceFailed("its state is damaged");
}

// A read is ordered after everything that was confirmed before it, whatever it finds. No replica's
// own word would do, since it may be cut off without knowing.
Index confirmed_index(client::Client& client, GroupId group) {
  const client::Reply reply = client.call({api::group_scope(group), api::Locate{}});
  if (reply.cause != client::Cause::kAnswered) throw std::runtime_error(silence_of(group, reply));
  return Index{reply.stamp.position >> 16};
}

std::vector<admin::Target> ready_replicas(admin::Client& admin, GroupId group) {
  const std::vector<admin::Target> all = admin.targets(group);
  const auto statuses = admin.call_all(all, admin::GetStatus{});
  std::vector<admin::Target> ready;
  for (size_t i = 0; i < all.size(); ++i) {
    const auto& status = statuses[i].value;
    if (!status || !status->report.ready) continue;
    ready.insert(status->report.role == Role::kLeader ? ready.end() : ready.begin(), all[i]);
  }
  return ready;
}

void try_replicas(admin::Client& admin, GroupId group, const Sources::Look& look,
                  const std::function<void(admin::Target)>& use, const Warn& warn) {
  Sources sources(admin.targets(group).size(), look);
  while (const std::optional<admin::Target> target = sources.next(kElectionPatience)) {
    try {
      return use(*target);
    } catch (const SourceFailed& failure) {
      warn(fmt::format("skipped replica {} of group {}: {}", target->replica, group,
                       failure.what()));
    }
  }
  throw std::runtime_error(fmt::format("no replica of group {} could be copied", group));
}

}  // namespace tessera::backup
