#include "tessera/tools/backup/take.h"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "tessera/compat/client/older_groups.h"
#include "tessera/host/admin/client.h"
#include "tessera/host/client/client.h"
#include "tessera/host/client/roster.h"
#include "tessera/host/net/poll.h"
#include "tessera/tools/backup/draft_folder.h"
#include "tessera/tools/backup/keeping.h"
#include "tessera/tools/backup/restore.h"
#include "tessera/tools/backup/sources.h"

namespace tessera::backup {
namespace {

constexpr Duration kCheckpointTimeout = 30s;
constexpr Duration kReadTimeout = 5s;
constexpr Duration kElectionPatience = 5s;
// A replica seals answers on the thread that also replicates, so bursts must stay short.
constexpr size_t kMaxReadsInFlight = 8;
// Pieces that take longer are asked for again in smaller ones, which grow back slowly.
constexpr Duration kPiecePatience = 1s;
constexpr uint64_t kLeastPieceBytes = kKiB;
constexpr uint64_t kRoundsToGrow = 256;

// This replica will not do, but another may.
class SourceFailed : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

template <class T>
T value_of(admin::Answered<T> answer) {
  if (!answer.value) throw SourceFailed(answer.error);
  return std::move(*answer.value);
}

// One replica's frozen checkpoint.
class Source {
 public:
  Source(admin::Client& admin, admin::Target target)
      : admin_(admin),
        target_(target),
        opened_(value_of(admin.call(target, admin::OpenBackup{}, kCheckpointTimeout))) {}
  ~Source() { admin_.call(target_, admin::CloseBackup{opened_.id}); }

  [[nodiscard]] const Heritage& heritage() const { return opened_.heritage; }

  Snapshot listing() {
    Bytes bytes;
    read(std::nullopt, opened_.listing_bytes,
         [&](uint64_t, ByteView piece) { append(bytes, piece); });
    auto snapshot = decode<Snapshot>(bytes);
    if (!snapshot) throw SourceFailed("its list of files is malformed");
    return std::move(*snapshot);
  }

  void read(std::optional<uint32_t> file, uint64_t size,
            const std::function<void(uint64_t offset, ByteView piece)>& take) {
    Instant progressed = net::now();
    for (uint64_t offset = 0; offset < size;) {
      for (admin::Answered<Bytes>& answer : read_some(file, offset, size)) {
        if (answer.timed_out && net::now() < progressed + kReadTimeout) break;
        const Bytes piece = value_of(std::move(answer));
        if (piece.empty()) throw SourceFailed("a file is shorter than it was listed");
        take(std::exchange(offset, offset + piece.size()), piece);
        progressed = net::now();
      }
    }
  }

 private:
  // Consecutive pieces from `offset` on.
  std::vector<admin::Answered<Bytes>> read_some(std::optional<uint32_t> file, uint64_t offset,
                                                uint64_t size) {
    std::vector<admin::ReadBackup> reads;
    for (; offset < size && reads.size() < window_; offset += reads.back().size)
      reads.push_back(
          {opened_.id, file, offset, static_cast<uint32_t>(std::min(piece_bytes_, size - offset))});
    const Instant asked = net::now();
    auto answers = admin_.call_each(
        target_, reads, piece_bytes_ > kLeastPieceBytes ? kPiecePatience : kReadTimeout);
    // A resend means that a queue overflowed on the way.
    const bool resent = net::now() - asked >= admin::Client::kResendAfter;
    window_ = std::clamp<size_t>(resent ? window_ / 2 : window_ + 1, 1, kMaxReadsInFlight);
    // An answer comes in one burst, so a queue that is shorter drops the same end each time.
    if (std::ranges::any_of(answers, &admin::Answered<Bytes>::timed_out)) {
      piece_bytes_ = std::max(piece_bytes_ / 4, kLeastPieceBytes);
      rounds_in_time_ = 0;
    } else if (++rounds_in_time_ % kRoundsToGrow == 0) {
      piece_bytes_ = std::min<uint64_t>(2 * piece_bytes_, admin::ReadBackup::kMaxBytes);
    }
    return answers;
  }

  admin::Client& admin_;
  admin::Target target_;
  admin::OpenedBackup opened_;
  size_t window_ = 1;
  uint64_t piece_bytes_ = admin::ReadBackup::kMaxBytes;
  uint64_t rounds_in_time_ = 0;
};

// A read is ordered after everything that was confirmed before it, whatever it finds. No replica's
// own word would do, since it may be cut off without knowing.
Index confirmed_index(client::Client& client, GroupId group) {
  const client::Reply reply = client.call({api::group_scope(group), api::Locate{}});
  if (reply.cause != client::Cause::kAnswered) throw std::runtime_error(silence_of(group, reply));
  return Index{reply.stamp.position >> 16};
}

bool is_archived(client::Client& client, api::EventId event) {
  const client::Reply reply = client.call({event, api::ReadPlacement{}});
  if (reply.cause != client::Cause::kAnswered)
    throw std::runtime_error(silence_of(reply.group, reply));
  return reply.is(api::Status::kEventArchived);
}

// Followers first, to spare the leader.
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

void checkpoint_through(admin::Client& admin, admin::Target target, Index needed) {
  const Instant deadline = net::now() + kReadTimeout;
  while (value_of(admin.call(target, admin::GetStatus{})).report.commit < needed) {
    if (net::now() > deadline) throw SourceFailed("it has fallen behind");
    std::this_thread::sleep_for(10ms);
  }
  value_of(admin.call(target, admin::Checkpoint{}, kCheckpointTimeout));
}

SavedGroup copy_replica(admin::Client& admin, admin::Target target, Index needed,
                        const Path& folder) {
  checkpoint_through(admin, target, needed);
  Source source(admin, target);
  SavedGroup saved{.snapshot = source.listing(), .heritage = source.heritage()};
  if (saved.snapshot.meta.empty() || checkpoint_of(saved.snapshot).index < needed) {
    throw SourceFailed("its checkpoint is too old");
  }
  write_group(folder, target.group, saved, [&](uint32_t file, const TakePiece& take) {
    source.read(file, saved.snapshot.files[file].size, take);
  });
  return saved;
}

SavedGroup copy_group(client::Client& client, admin::Client& admin, GroupId group,
                      const Path& folder, const std::function<void(const std::string&)>& warn) {
  const Index needed = confirmed_index(client, group);
  Sources sources(admin.targets(group).size(), [&] { return ready_replicas(admin, group); });
  while (const std::optional<admin::Target> source = sources.next(kElectionPatience)) {
    const admin::Target target = *source;
    try {
      SavedGroup saved = copy_replica(admin, target, needed, folder);
      if (is_intact(folder, group, saved)) return saved;
      admin.call(target, admin::CheckState{});
      throw SourceFailed("its state is damaged");
    } catch (const SourceFailed& failure) {
      warn(
          fmt::format("skipped replica {} of group {}: {}", target.replica, group, failure.what()));
    }
  }
  throw std::runtime_error(fmt::format("no replica of group {} could be copied", group));
}

// A retirement waits only for a backup whose lease came before its group's bequest. So a group
// that has made its bequest by the time that all have a lease is taken out of `groups`.
std::unique_ptr<Keeping> lease(client::Client& client, std::vector<GroupId>& groups,
                               bool events_can_move) {
  if (!events_can_move) return std::make_unique<Keeping>(client, std::vector<GroupId>());
  const auto drop_retired = [&] {
    const api::Roster roster = client::read_roster(client);
    return std::erase_if(
        groups, [&](GroupId group) { return std::ranges::count(roster.inherited, group) > 0; });
  };
  for (;;) {
    std::unique_ptr<Keeping> keeping;
    try {
      keeping = std::make_unique<Keeping>(client, groups);
    } catch (const std::runtime_error&) {
      if (drop_retired() == 0) throw;
    }
    if (keeping && drop_retired() == 0) return keeping;
  }
}

}  // namespace

Contents take(const client::Options& options, const Path& folder,
              const std::function<void(const std::string&)>& warn) {
  DraftFolder draft(folder);
  // A group that retires meanwhile must still be asked, whatever the file comes to say.
  client::Options fixed = options;
  fixed.cluster_file.clear();
  client::Client client(std::move(fixed));
  admin::Client admin(options.cluster, options.keys);
  Contents contents{options.cluster.id, std::vector<SavedGroup>(options.cluster.groups.size())};
  const api::Roster roster = client::require_every_group(client, options.cluster);
  client::require_none_returned(roster);
  // The catalogue's group goes last. It then knows every event in the others' copies.
  std::vector<GroupId> groups;
  for (size_t group = contents.groups.size(); group-- > 0;) {
    if (!options.cluster.groups[group].retired && !roster.is_gone(group)) groups.push_back(group);
  }
  {
    const std::unique_ptr<Keeping> keeping = lease(client, groups, contents.groups.size() > 1);
    for (const GroupId group : groups) {
      contents.groups[group] = copy_group(client, admin, group, draft.path(), warn);
    }
    keeping->end();
  }
  finish(draft.path(), contents, [&](api::EventId event) { return is_archived(client, event); });
  write_contents(draft.path(), contents);
  draft.publish();
  return contents;
}

}  // namespace tessera::backup
