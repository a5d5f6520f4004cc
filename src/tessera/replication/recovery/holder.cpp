#include "tessera/replication/recovery/holder.h"

#include <set>

#include "tessera/base/codec.h"
#include "tessera/base/hooks.h"

namespace tessera::recovery {

std::optional<Charter> stops_replica(const Call& call, Generation generation) {
  const auto* put = std::get_if<PutFence>(&call.step);
  if (put == nullptr || put->charter.generation <= generation) return std::nullopt;
  return put->charter;
}

Holder::Holder(Holding files, Fence fence, HolderPorts& ports)
    : ports_(ports), holding_(std::move(files)), fence_(std::move(fence)) {
  holding_.phase = Phase::kStopped;
  holding_.charters = fence_.charters;
  if (fence_.doubt.empty()) fence_.doubt = holding_.doubt;
  holding_.doubt = fence_.doubt;
}

const Holding& Holder::on_call(const Call& call) {
  if (!over_) std::visit([this](const auto& step) { this->handle(step); }, call.step);
  return holding_;
}

void Holder::on_called_by(Generation generation, const std::string& name) {
  if (!over_ && !holding_.lent) handle(PutFence{hearsay(generation, {name})});
}

void Holder::handle(const PutFence& put) {
  std::vector<Charter>& charters = fence_.charters;
  // It may have heard of a generation before the charter came.
  if (holding_.is_fenced_for(put.charter.generation) && charters.back().is_hearsay() &&
      !put.charter.is_hearsay()) {
    charters.pop_back();
  } else if (put.charter.generation <= holding_.highest()) {
    return;
  }
  if (charters.size() == Fence::kMaxCharters) {
    charters.erase(charters.begin());
    holding_.doubt = fence_.doubt = "it has forgotten its oldest charters";
  }
  charters.push_back(put.charter);
  ports_.write_fence(fence_);
  holding_.charters = charters;
  job_.clear();
  made_.reset();
  holding_.work = Work::kNone;
}

HolderPorts::Done Holder::begin_job(Generation generation, Bytes job) {
  if (!holding_.is_fenced_for(generation) || job == job_) return {};
  job_ = job;
  made_.reset();
  holding_.work = Work::kBusy;
  return [this, generation, job = std::move(job)](HolderPorts::Made made) {
    if (job != job_) return;
    if (made.meta && made.meta->lineage.generation != generation) {
      made = {.failure = "its builder has gone on to another recovery"};
    }
    made_ = std::move(made.meta);
    holding_.work = made_ ? Work::kDone : Work::kFailed;
    holding_.failure = std::move(made.failure);
  };
}

void Holder::handle(const Build& build) {
  if (auto done = begin_job(build.lineage.generation, encode(Call{build}))) {
    ports_.build(build, std::move(done));
  }
}

void Holder::handle(const Fetch& fetch) {
  if (auto done = begin_job(fetch.generation, encode(Call{fetch}))) {
    ports_.fetch(fetch, std::move(done));
  }
}

void Holder::handle(const Found& found) {
  if (!made_ || holding_.lent || found.run != holding_.run ||
      !holding_.is_fenced_for(found.generation)) {
    return;
  }
  const std::vector<Seat>& seats = fence_.charters.back().seats;
  if (holding_.place >= seats.size()) return;
  const Incarnation founder =
      founder_for(found.generation, seats[holding_.place].name, holding_.incarnation);
  if (!made_->membership.votes(holding_.place, founder)) return;
  over_ = true;
  ports_.found(made_->lineage, founder);
}

void Holder::poll(Instant now) {
  if (over_ || watching_ || now < watch_at_ || (holding_.lent && fence_.charters.empty())) return;
  watching_ = true;
  watch_at_ = now + kWatchPeriod;
  if (!rivals_.empty()) {
    return ports_.ask(
        rivals_, {PutFence{fence_.charters.back()}}, [this](const std::vector<Holding>& answers) {
          watching_ = false;
          const auto stopped = std::ranges::count(answers, Phase::kStopped, &Holding::phase);
          if (static_cast<size_t>(stopped) >= majority_of(rivals_.size())) rivals_.clear();
        });
  }
  std::set<std::string> names(holding_.names.begin(), holding_.names.end());
  for (const Charter& charter : fence_.charters) {
    for (const Seat& seat : charter.seats) names.insert(seat.name);
  }
  ports_.ask({names.begin(), names.end()}, {Survey{}}, [this](const std::vector<Holding>& answers) {
    watching_ = false;
    for (const Holding& other : answers) {
      if (other.phase == Phase::kReady) on_running(other);
    }
  });
}

// Until a later generation has a leader, these files may be needed to repeat the recovery.
void Holder::on_running(const Holding& other) {
  const Generation later = other.lineage.generation;
  if (over_ || later <= holding_.lineage.generation || later < holding_.highest()) return;
  if (holding_.log.has_entries() && !other.lineage.supersedes(holding_.log.history.lineage)) {
    // One of the two was founded without a loss, as its operator thought. Neither knows what the
    // other has sold or moved away, so both stay stopped until an operator has chosen.
    TESSERA_MARK("rival generation stopped");
    rivals_ = other.names;
    return handle(PutFence{hearsay(Generation{number(later) + 1}, other.names)});
  }
  ports_.point_to(other);
  if (holding_.place >= other.names.size()) return;
  const bool is_newcomer = holding_.log.last == Index{};
  if (!holding_.lent && !is_newcomer && !ports_.is_here(other.names[holding_.place])) return;
  TESSERA_MARK("later generation joined");
  over_ = true;
  ports_.join(other.lineage);
}

}  // namespace tessera::recovery
