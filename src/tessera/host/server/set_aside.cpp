#include "tessera/host/server/set_aside.h"

#include <fnmatch.h>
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

// A log reaches at least as far as its checkpoint, so it can speak for one that is damaged.
std::optional<Point> checkpoint_of(const storage::Path& aside, bool log_was_read) {
  try {
    const auto checkpoint = checkpoint_in(storage::state_folder_of(aside));
    if (checkpoint) return Point{checkpoint->index, checkpoint->chain};
  } catch (const state::Damaged& damage) {
    if (!log_was_read) throw;
    spdlog::info("in {}, {}", aside.string(), damage.what());
  } catch (const MustRejoin& damage) {
    if (!log_was_read) throw;
    spdlog::info("in {}, {}", aside.string(), damage.what());
  }
  return std::nullopt;
}

// First, since even opening a state deletes what it takes for its own leftovers.
void refuse_foreign_files(const storage::Path& aside) {
  constexpr std::array kOwn{"mark?(.new)",
                            "lack",
                            "log-end",
                            "segments/+([0-9]).seg",
                            "state/spill/+([0-9])",
                            "state/checkpoint?(.new)",
                            "state/@(staged|+([0-9]))/"
                            "?(+([0-9])-)@(CURRENT|IDENTITY|LOCK|LOG|@(MANIFEST|OPTIONS)-+([0-9])*|"
                            "+([0-9]).@(sst|blob|vol|log|dbtmp)*)"};
  for (const auto& entry : std::filesystem::recursive_directory_iterator(aside)) {
    const std::string name = entry.path().lexically_relative(aside);
    const auto fits = [&](const char* pattern) {
      return fnmatch(pattern, name.c_str(), FNM_PATHNAME | FNM_EXTMATCH) == 0;
    };
    if (entry.is_directory() || std::ranges::any_of(kOwn, fits)) continue;
    throw std::runtime_error(fmt::format("no replica wrote {:?}", name));
  }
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
  const std::optional<Point> checkpoint = checkpoint_of(aside, ends.committed || ends.written);
  if (checkpoint && (!ends.committed || checkpoint->index > ends.committed->index)) {
    ends.committed = checkpoint;
  }
  return ends;
}

admin::SetAside drop_if_within(storage::DataDirectory& directory, const storage::Path& aside,
                               const CheckpointMeta& history) {
  refuse_foreign_files(aside);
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
  spdlog::info("deleted {}, since the group has all that it held", aside.string());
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
