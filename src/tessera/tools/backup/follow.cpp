#include "tessera/tools/backup/follow.h"

#include <fmt/format.h>

#include <future>

#include "tessera/compat/client/older_groups.h"
#include "tessera/host/client/roster.h"
#include "tessera/tools/backup/round.h"

namespace tessera::backup {
namespace {

// The first log format whose releases all rename a file that they have wiped. With the old name,
// the trail would keep its copy, and so an erased payload, for good.
constexpr uint8_t kFollowingFormat = 6;
// If this process is killed, moves wait so long for it.
constexpr Duration kBriefLease = 10s;
// Another replica's files must be copied whole, so one failure is no reason to change.
constexpr int kTriesOfASource = 2;

// Runs them side by side, and throws the first one's failure once all have ended.
template <class T, class Work>
void for_all(std::span<const std::unique_ptr<T>> items, Work work) {
  std::vector<std::future<void>> running;
  running.reserve(items.size());
  for (const auto& item : items)
    running.push_back(std::async(std::launch::async, work, item.get()));
  for (std::future<void>& one : running) one.get();
}

}  // namespace

// One group's part of a round.
class Following::Copy {
 public:
  Copy(Following& following, const client::Options& options, GroupId group, Index needed)
      : writer_(following.writer_),
        warn_(following.warn_),
        failures_(following.failures_[group]),
        admin_(options.cluster, options.keys),
        group_(group),
        needed_(needed) {
    if (group < writer_.newest().groups.size()) last_ = writer_.newest().groups[group];
  }

  // Has a replica freeze a checkpoint.
  void freeze() {
    const auto open = [&](admin::Target target) {
      source_ = std::make_unique<Source>(admin_, target, needed_);
    };
    try_replicas(admin_, group_, std::bind_front(&Copy::candidates, this), open, warn_);
    if (checkpoint_of(source_->snapshot()).format >= kFollowingFormat) return;
    throw CannotFollow(fmt::format(
        "group {} cannot be followed before its switch to format {}. Take single backups until you "
        "have run: tessera upgrade finish",
        group_, kFollowingFormat));
  }

  // Finds what the trail has of that checkpoint. Returns how many bytes it lacks.
  uint64_t plan() {
    next_ = {
        source_->target().replica, source_->run(), source_->snapshot(), {}, source_->heritage()};
    std::map<std::string_view, StoredFile> known;
    if (next_.replica == last_.replica && next_.run == last_.run) {
      for (size_t i = 0; i < last_.files.size(); ++i)
        known[last_.snapshot.files[i].name] = last_.files[i];
    }
    uint64_t lacking = 0;
    for (const SnapshotFile& file : next_.snapshot.files) {
      const auto old = known.find(file.name);
      const bool begun =
          old != known.end() && old->second.size <= file.size && writer_.has(old->second);
      next_.files.push_back(begun ? old->second : writer_.new_file());
      lacking += file.size - next_.files.back().size;
    }
    return lacking;
  }

  void fetch() {
    try {
      for (uint32_t i = 0; i < next_.files.size(); ++i) {
        const uint64_t from = next_.files[i].size;
        if (from > 0 && from == next_.snapshot.files[i].size) continue;
        // The replica checks all that it sends against its checksums.
        writer_.extend(next_.files[i],
                       [&](const TakePiece& take) { source_->read(i, from, take); });
      }
    } catch (const SourceFailed& failure) {
      ++failures_[next_.replica];
      throw std::runtime_error(
          fmt::format("replica {} of group {} failed: {}", next_.replica, group_, failure.what()));
    }
    source_ = nullptr;
  }

  void put_in(std::vector<PointGroup>& groups) { groups[group_] = std::move(next_); }

 private:
  // The last round's source comes first, if it still runs. Asking the others would mean waiting for
  // any that are down.
  std::vector<admin::Target> candidates() {
    const admin::Target last{group_, last_.replica};
    if (!std::exchange(asked_last_, true) && last.replica < admin_.targets(group_).size() &&
        failures_[last.replica] < kTriesOfASource) {
      const auto status = admin_.call(last, admin::GetStatus{}, 2s).value;
      if (status && status->run == last_.run) return {last};
    }
    std::vector<admin::Target> ready = ready_replicas(admin_, group_);
    std::ranges::stable_sort(ready, {}, [&](admin::Target one) { return failures_[one.replica]; });
    return ready;
  }

  TrailWriter& writer_;
  const Warn& warn_;
  std::map<ReplicaId, int>& failures_;
  admin::Client admin_;
  GroupId group_;
  Index needed_;
  PointGroup last_;
  PointGroup next_;
  bool asked_last_ = false;
  std::unique_ptr<Source> source_;
};

uint64_t Following::add_point(const client::Options& options) {
  writer_.require_cluster(options.cluster.id);
  Round round(options, kBriefLease);
  std::vector<std::unique_ptr<Copy>> copies;
  for (const GroupId group : round.groups()) {
    if (group == api::kHeir) for_all<Copy>(copies, &Copy::freeze);
    copies.push_back(
        std::make_unique<Copy>(*this, options, group, confirmed_index(round.client(), group)));
  }
  copies.back()->freeze();
  const UnixMs frozen = os::wall_clock() + 1;
  round.end_keeping();
  // An event may have gone to a group that was added meanwhile.
  client::require_none_returned(client::require_every_group(round.client(), options.cluster));

  uint64_t bytes = 0;
  for (const auto& copy : copies) bytes += copy->plan();
  if (const uint64_t room = std::filesystem::space(writer_.trail().files_folder()).available;
      room < bytes) {
    throw std::runtime_error(fmt::format(
        "the backup's disk is full: {} bytes are free, and {} are to be copied", room, bytes));
  }
  for_all<Copy>(copies, &Copy::fetch);
  std::vector<PointGroup> groups(options.cluster.groups.size());
  for (const auto& copy : copies) copy->put_in(groups);
  writer_.add(round.began(), frozen, std::move(groups));
  failures_.clear();
  admin::Client admin(options.cluster, options.keys);
  round.announce(admin);
  return bytes;
}

}  // namespace tessera::backup
