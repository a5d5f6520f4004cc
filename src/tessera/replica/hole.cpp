#include "tessera/replica/hole.h"

namespace tessera::replica {
namespace {

// The share of the free room that may be used after a time t is (t + kHeadStart) / (t + kHalfWay +
// kHeadStart). With the default budget, that lets in 100 MB/s for 7 s, and still 2 MB/s after 60 s.
constexpr Duration kHeadStart = 1s;
constexpr Duration kHalfWay = 6s;

}  // namespace

Hole::Hole(peers::Context& context, const consensus::RaftLog& log, replies::Keeping& keeping,
           const Log& disk)
    : context_(context),
      log_(log),
      keeping_(keeping),
      disk_(disk),
      began_(context.now),
      least_used_(disk.usage().used_bytes) {}

uint64_t Hole::log_allowance() const {
  const uint64_t ceiling = most_log_bytes(context_.settings);
  const auto room = static_cast<double>(ceiling - std::min(ceiling, least_used_));
  const std::chrono::duration<double> time = context_.now - began_ + kHeadStart;
  return std::min(ceiling, least_used_ + static_cast<uint64_t>(room * (time / (time + kHalfWay))));
}

void Hole::poll() {
  least_used_ = std::min(least_used_, disk_.usage().used_bytes);
  if (commits_.empty() || commits_.back().second < context_.commit) {
    commits_.emplace_back(context_.now, context_.commit);
  }
  // The newest stays, to tell when the commit moves.
  for (; commits_.size() > 1 && context_.now >= commits_.front().first + replies::kCopiesPatience;
       commits_.pop_front()) {
    let_go_through(commits_.front().second);
  }
}

void Hole::let_go_through(Index index) {
  for (let_go_ = std::max(let_go_, log_.base()); let_go_ < index;) {
    const consensus::HeldEntry& entry = *log_.at(++let_go_);
    for (const bodies::BodyPtr& body : entry.held) {
      if (body->index == entry.index) body->content.drop_extra();
    }
  }
  keeping_.forget_through(index);
}

}  // namespace tessera::replica
