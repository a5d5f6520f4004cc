#include "tessera/host/server/set_aside.h"

#include <spdlog/spdlog.h>

#include "tessera/host/server/recover.h"

namespace tessera::server {
namespace {

struct Point {
  Index index{};
  Chain chain;
  bool has_requests = false;
};

// A history that has an entry has all that came before it, so two of them speak for the files.
struct Ends {
  std::optional<Point> committed;
  std::optional<Point> written;  // The last with requests, which may never have been confirmed.
};

std::optional<Point> checkpoint_of(const storage::Path& aside) {
  try {
    const auto checkpoint = checkpoint_in(storage::state_folder_of(aside));
    if (checkpoint) return Point{checkpoint->index, checkpoint->chain};
  } catch (const state::Damaged& damage) {
    spdlog::info("in {}, {}", aside.string(), damage.what());
  } catch (const MustRejoin& damage) {
    spdlog::info("in {}, {}", aside.string(), damage.what());
  }
  return std::nullopt;
}

Ends read_ends(const storage::DataDirectory& directory, const storage::Path& aside) {
  Ends ends;
  std::deque<Point> open;  // The entries after ends.committed.
  directory.salvage(aside, [&](RecordKind kind, Index index, ByteView record) {
    if (kind == RecordKind::kVote) {
      for (; !open.empty() && open.front().index <= index; open.pop_front()) {
        ends.committed = open.front();
      }
    } else if (kind == RecordKind::kRestart) {
      open.clear();
      if (const auto point = decode_meta(record)) ends.committed = {point->index, point->chain};
    } else if (kind == RecordKind::kEntry) {
      while (!open.empty() && open.back().index >= index) open.pop_back();
      if (const auto stored = wire::take_checked_entry(record)) {
        open.push_back({index, stored->entry.chain, !stored->entry.bodies.empty()});
      }
    }
    return true;
  });
  while (!open.empty() && !open.back().has_requests) open.pop_back();
  if (!open.empty()) ends.written = open.back();
  const std::optional<Point> checkpoint = checkpoint_of(aside);
  if (checkpoint && (!ends.committed || checkpoint->index > ends.committed->index)) {
    ends.committed = checkpoint;
  }
  return ends;
}

admin::SetAside drop_if_within(storage::DataDirectory& directory, const storage::Path& aside,
                               const CheckpointMeta& history) {
  const auto [committed, written] = read_ends(directory, aside);
  if (committed && !history.includes(committed->index, committed->chain)) {
    spdlog::error(
        "keeps {}: it has committed entries, up to index {}, that the group lacks. Settle their "
        "orders, and then delete it",
        aside.string(), number(committed->index));
    return admin::SetAside::kLostEntries;
  }
  if (written && !history.includes(written->index, written->chain)) {
    spdlog::warn(
        "keeps {}: it has requests, up to index {}, that the group lacks. Unless a majority lost "
        "its files they were never confirmed, and it can be deleted",
        aside.string(), number(written->index));
    return admin::SetAside::kSome;
  }
  directory.drop(aside);
  return admin::SetAside::kNone;
}

}  // namespace

SetAsideFiles::SetAsideFiles(storage::DataDirectory& directory)
    : directory_(directory),
      status_(directory.set_aside_folders().empty() ? admin::SetAside::kNone
                                                    : admin::SetAside::kSome) {}

bool SetAsideFiles::can_be_judged(const replica::Report& report) {
  if (report.ready && !ready_at_) ready_at_ = std::max(report.commit, report.membership.since);
  return ready_at_ && report.applied >= *ready_at_ && !std::exchange(judged_, true);
}

void SetAsideFiles::drop_those_within(const CheckpointMeta& history) {
  admin::SetAside left = admin::SetAside::kNone;
  for (const storage::Path& aside : directory_.set_aside_folders()) {
    try {
      left = std::max(left, drop_if_within(directory_, aside, history));
    } catch (const std::runtime_error& error) {  // The replica itself has no need of these files.
      left = std::max(left, admin::SetAside::kSome);
      spdlog::error(
          "keeps {}, since it cannot be read or deleted. It may hold what the group lacks: {}",
          aside.string(), error.what());
    }
  }
  status_ = left;
}

}  // namespace tessera::server
