#include "tessera/tools/backup/source.h"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "tessera/host/net/poll.h"
#include "tessera/tools/backup/keeping.h"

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

template <class T>
T value_of(admin::Answered<T> answer) {
  if (!answer.value) throw SourceFailed(answer.error);
  return std::move(*answer.value);
}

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
    : admin_(admin), target_(target), opened_(freeze_through(admin, target, needed)) {
  try {
    // Only the run that froze the checkpoint can give its listing afterwards.
    run_ = value_of(admin.call(target, admin::GetStatus{}, kReadTimeout)).run;
    Bytes bytes;
    read(std::nullopt, 0, opened_.listing_bytes,
         [&](uint64_t, ByteView piece) { append(bytes, piece); });
    auto snapshot = decode<Snapshot>(bytes);
    if (!snapshot) throw SourceFailed("its list of files is malformed");
    if (snapshot->meta.empty() || checkpoint_of(*snapshot).index < needed)
      throw SourceFailed("its checkpoint is too old");
    snapshot_ = std::move(*snapshot);
  } catch (const std::runtime_error&) {
    close();
    throw;
  }
}

void Source::close() { admin_.call(target_, admin::CloseBackup{opened_.id}); }

void Source::reject() {
  admin_.call(target_, admin::CheckState{});
  throw SourceFailed("its state is damaged");
}

void Source::read(std::optional<uint32_t> file, uint64_t offset, uint64_t end,
                  const TakePiece& take) {
  Instant progressed = net::now();
  while (offset < end) {
    for (admin::Answered<Bytes>& answer : read_some(file, offset, end)) {
      if (answer.timed_out && net::now() < progressed + kReadTimeout) break;
      const Bytes piece = value_of(std::move(answer));
      if (piece.empty()) throw SourceFailed("a file is shorter than it was listed");
      take(std::exchange(offset, offset + piece.size()), piece);
      progressed = net::now();
    }
  }
}

std::vector<admin::Answered<Bytes>> Source::read_some(std::optional<uint32_t> file, uint64_t offset,
                                                      uint64_t end) {
  std::vector<admin::ReadBackup> reads;
  for (; offset < end && reads.size() < window_; offset += reads.back().size)
    reads.push_back(
        {opened_.id, file, offset, static_cast<uint32_t>(std::min(piece_bytes_, end - offset))});
  const Instant asked = net::now();
  auto answers = admin_.call_each(target_, reads,
                                  piece_bytes_ > kLeastPieceBytes ? kPiecePatience : kReadTimeout);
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
