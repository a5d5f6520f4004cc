#include "tessera/replication/consensus/follower.h"

#include "tessera/base/hooks.h"

namespace tessera::consensus {
namespace {

// Further entries are dropped, and asked for again once there is room. Far from its peers, a
// follower must hold all that come while one waits for a repair.
size_t window_entries(const Parts& parts) {
  return 1024 + 4 * entries_within(parts.roster.distance());
}

}  // namespace

bool Follower::connects(const wire::Append& append) {
  const Index previous = append.previous;
  if (previous <= received()) return true;
  if (window_.empty() && parts_.log.has(previous, append.previous_term, append.previous_chain)) {
    matched_ = previous;
    return true;
  }
  if (window_.empty() && previous <= parts_.log.last()) conflict_ = true;
  if (window_.size() < window_entries(parts_) / 2 && !parts_.context.catching_up) ask_for_entries();
  return false;
}

void Follower::ask_for_entries() {
  const Index first = wanted();
  const peers::Paths& paths = parts_.roster.paths();
  if (first == asked_for_ && paths.flooded() && paths.may_queue(asked_at_)) return;
  TESSERA_MARK("follower asks for entries again");
  resend_from_ = asked_for_ = first;
  asked_at_ = parts_.context.now;
}

std::optional<Index> Follower::on_append(wire::Append append) {
  Index index = append.previous;
  if (parts_.log.contradicts(index, append.previous_term, append.previous_chain)) return index;
  if (!connects(append) || parts_.context.catching_up) return std::nullopt;
  for (wire::Entry& entry : append.entries) {
    if (parts_.log.contradicts(++index, entry)) return index;
    if (index <= received()) continue;
    if (window_.empty() && parts_.log.has(index, entry.term, entry.chain)) {
      matched_ = index;
    } else if (window_.size() < window_entries(parts_)) {
      window_.push_back(parts_.log.hold(std::move(entry), index, true));
      parts_.named(window_.back());
    } else {
      TESSERA_MARK("window full");
      break;
    }
  }
  return std::nullopt;
}

void Follower::append_ready(uint64_t room) {
  for (; room > 0 && !window_.empty() && window_.front()->has_cores(); window_.pop_front()) {
    room -= std::min(room, window_.front()->body_bytes());
    parts_.log.append(window_.front());
    matched_ = window_.front()->index;
  }
}

void Follower::adopt(wire::StoredEntry stored, Index index) {
  if (index > parts_.context.commit &&
      !parts_.log.has(index, stored.entry.term, stored.entry.chain)) {
    parts_.log.append(parts_.log.hold(std::move(stored), index));
  }
  parts_.context.commit = std::max(parts_.context.commit, index);
}

void Follower::drop_window() {
  for (const EntryPtr& entry : window_) parts_.log.release(*entry);
  window_.clear();
  // Unlike the leader's log, a witness's need not agree with what is committed next.
  if (parts_.context.witness != kNoReplica) matched_ = {};
}

}  // namespace tessera::consensus
