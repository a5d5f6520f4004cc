#include "sim/harness/oracle.h"

#include <bit>

#include "sim/harness/violation.h"
#include "tessera/base/codec.h"

namespace tessera::sim {
namespace {
// Far more than honest clocks differ by, and far less than a hold lasts.
constexpr UnixMs kLogTimeSlackMs = 5000;
// In an idle group, an outage may begin a second before any entry waits.
constexpr Duration kLeastStall = 4s;

Index index_of(Position position) { return Index{position >> 16}; }
}  // namespace

void Oracle::begin_after(const Oracle& earlier, Index last) {
  slots_.insert(earlier.slots_.begin(), earlier.slots_.upper_bound(last));
  slots_[last].state.reset();
  applied_ = last;
  for (size_t id = 0; id < 2 * quorum_ - 1; ++id)
    checkpoints_[{static_cast<ReplicaId>(id), Incarnation::kFounder}].emplace(last,
                                                                              scheduler_.now());
}

Oracle::Receipt Oracle::logged(Life life, RecordKind kind, Index index, ByteView record) {
  if (kind == RecordKind::kRestart && !record.empty()) skipped(life, decode_meta(record).value());
  if (kind == RecordKind::kVote) solid_[life] = index;
  if (kind != RecordKind::kEntry && kind != RecordKind::kPayload) return {};
  const RecordContents& contents = records_.inspect(kind, record);

  Slot& slot = slots_[index];
  if (kind == RecordKind::kPayload) return {index, slot.newest_logged[life], contents.payloads};
  slot.newest_logged[life] = contents.term;
  slot.versions.try_emplace(contents.term, Version{scheduler_.now()});
  if (!contents.members.empty()) watcher_(life.id);
  for (size_t id = 0; id < contents.members.size(); ++id) {
    admitted_.insert({static_cast<ReplicaId>(id), contents.members[id].incarnation});
  }
  return {index, contents.term, contents.payloads, true};
}

// What a replica skips must be with a majority that did not, or two lost disks could take it all.
void Oracle::skipped(Life life, const CheckpointMeta& point) {
  ReplicaSet places = 0;
  for (const auto& [holder, copy] : slots_[point.index].versions[point.term].copies) {
    if (copy.synced != kNever && checkpointed_to(holder) >= skipped_to_[holder])
      places |= only(holder.id);
  }
  for (const auto& [holder, checkpoints] : checkpoints_) {
    if (checkpointed_to(holder) >= point.index) places |= only(holder.id);
  }
  // If some of that majority have skipped further since, a later point's majority covers this one.
  require(point.index <= furthest_skip_ || static_cast<size_t>(std::popcount(places)) >= quorum_,
          "durability: replica {} skips to {}, which only {} hold whole", life.id,
          number(point.index), std::popcount(places));
  furthest_skip_ = std::max(furthest_skip_, point.index);
  skipped_to_[life] = std::max(skipped_to_[life], point.index);
}

Index Oracle::checkpointed_to(Life life) const {
  const auto found = checkpoints_.find(life);
  return found == checkpoints_.end() || found->second.empty() ? Index{}
                                                              : found->second.rbegin()->first;
}

void Oracle::synced(Life life, const Receipt& receipt) {
  if (receipt.term == Term{}) return;
  const Instant now = scheduler_.now();
  Copy& copy = slots_[receipt.index].versions[receipt.term].copies[life];
  if (receipt.entry) copy.synced = std::min(copy.synced, now);
  for (const Digest payload : receipt.payloads) copy.payloads_synced.emplace(payload, now);
}

void Oracle::checkpointed(Life life, Index index) {
  require(index <= applied_ || divergence_,
          "durability: a checkpoint at {} is past all that was applied", number(index));
  checkpoints_[life].emplace(index, scheduler_.now());
  watcher_(life.id);
}

void Oracle::trimmed(Life life, Index through) {
  require(through == Index{} || checkpoints_[life].lower_bound(through) != checkpoints_[life].end(),
          "durability: replica {} trims through {}, past its checkpoint", life.id, number(through));
}

bool Oracle::admitted(Life life) const {
  return life.incarnation == Incarnation::kFounder || admitted_.contains(life);
}

void Oracle::sent(Life life, const Packet& packet) const {
  if (admitted(life)) return;
  require(!is<wire::Vote>(packet), "learner: replica {} votes before it is admitted", life.id);
  require(!carries_answers(packet), "learner: replica {} answers before it is admitted", life.id);
}

void Oracle::role_changed(Life life, Role role, Term term) {
  require(role == Role::kLearner || admitted(life),
          "learner: replica {} takes a voter's role before it is admitted", life.id);
  watcher_(life.id);
  if (role != Role::kLeader || divergence_) return;
  require(leaders_.emplace(term, life).second, "one leader: term {} has a second",
          static_cast<uint64_t>(term));
  solid_at_start_[term] = solid_[life];
}

void Oracle::diverged(Life life, std::string_view reason) const {
  require(divergence_, "agreement: replica {} stops, because {}", life.id, reason);
}

void Oracle::applied_entry(Life life, const EntryStart& entry) {
  if (divergence_) return;
  const Index index = entry.index;
  const UnixMs time = entry.time;
  Slot& slot = slots_[index];
  const auto logged = slot.newest_logged.find(life);
  require(logged != slot.newest_logged.end(), "agreement: replica {} applies {} without logging it",
          life.id, number(index));
  if (const auto leader = leaders_.find(logged->second);
      leader != leaders_.end() && leader->second == life) {
    slot.leader_applied = std::min(slot.leader_applied, scheduler_.now());
  }
  if (slot.committed) {
    require(*slot.committed == logged->second && slot.time == time,
            "agreement: replica {} applies another entry at {}", life.id, number(index));
    return;
  }
  require(index == applied_ + 1, "agreement: replica {} skips to {}", life.id, number(index));
  applied_ = index;
  slot.committed = logged->second;
  slot.time = time;
  slot.doubt_ms = entry.doubt_ms;
  slot.stepped = entry.stepped;
  slot.first_applied = scheduler_.now();
  check_log_time(index, slot);
  if (entry.stepped && number(index) > 1) check_flag(index, slot);
}

Instant Oracle::created(Index index) const {
  const Slot& slot = slots_.at(index);
  return slot.versions.at(*slot.committed).created;
}

// Holds stand still for a short gap only as a doubt about the time shrinks, if an entry of this
// leader's has waited for seconds since its last flag, if one did so as the last leader's log
// ended, or if it had known no recent commit, and had none of its own yet, when the gap began.
void Oracle::check_flag(Index index, const Slot& slot) const {
  const Slot& last = slots_.at(index - 1);
  if (slot.time > last.time + kLongestGapMs || slot.doubt_ms < last.doubt_ms) return;
  // Clocks that went back meanwhile have made a long gap look short.
  if (created(index) - created(index - 1) > std::chrono::milliseconds(kLongestGapMs)) return;
  const auto is_own = [&](Index at) {
    return at > Index{} && slots_.at(at).committed == slot.committed;
  };
  for (Index at = index - 1; is_own(at); at = at - 1) {
    const Slot& earlier = slots_.at(at);
    if (std::min(earlier.leader_applied, created(index)) - created(at) > kLeastStall) return;
    if (earlier.stepped) break;
  }
  Index first = index;  // Of this leader's.
  Index told = index;   // The first of those with the last time.
  for (; is_own(first - 1); first = first - 1) {
    if (told == first && slots_.at(first - 1).time == last.time) told = first - 1;
  }
  // The last leader left the outage to this one.
  for (Index at = first - 1; at > Index{} && slots_.at(first - 1).time == last.time; at = at - 1) {
    const Instant committed = std::min(slots_.at(at).first_applied, created(index));
    if (committed < created(first - 1)) break;
    if (committed - created(at) > kLeastStall) return;
  }
  const bool had_no_commit = slots_.at(first).leader_applied >= created(told);
  UnixMs oldest = last.time;
  for (Index at = solid_at_start_.at(*slot.committed); had_no_commit && at < index; ++at) {
    oldest = std::min(oldest, at == Index{} ? 0 : slots_.at(at).time);
  }
  require(slot.time > oldest + kLongestGapMs,
          "log time: entry {} lets no hold age for {} ms, though commits had not stopped",
          number(index), slot.time - last.time);
}

void Oracle::check_log_time(Index index, const Slot& slot) const {
  require(number(index) == 1 || slots_.at(index - 1).time <= slot.time + clock_error_ms_,
          "log time: it runs backwards at {}", number(index));
  const UnixMs truth = true_time(slot.versions.at(*slot.committed).created);
  require(slot.time <= truth + kLogTimeSlackMs + clock_error_ms_,
          "log time: entry {} is {} ms ahead", number(index), slot.time - truth);
}

void Oracle::applied_write(const Request& request, Stamp stamp, const Answer& answer) {
  if (divergence_) return;
  const Index index = index_of(stamp.position);
  const Checksum outcome =
      checksum_of(encode(request.scope, request.id, request.payload_digest,
                         checksum_of(request.command), answer.stamp, answer.result));
  const auto [first, is_first] = outcomes_.emplace(stamp.position, outcome);
  require(first->second == outcome, "agreement: replicas differ on a write in entry {}",
          number(index));
  if (!is_first) return;
  orderings_[{request.scope, request.id, request.payload_digest}].push_back(index);
  const Slot& slot = slots_.at(index);
  const UnixMs truth = true_time(slot.versions.at(*slot.committed).created);
  require(slot.time + kLogTimeSlackMs + clock_error_ms_ >= truth,
          "log time: entry {} is {} ms behind", number(index), truth - slot.time);
}

void Oracle::reached_state(Index index, Checksum state) {
  if (divergence_) return;
  std::optional<Checksum>& first = slots_[index].state;
  require(first.value_or(state) == state, "agreement: states differ at {}", number(index));
  first = state;
}

void Oracle::reached_format(Index index, uint8_t format) {
  if (format < kLogFormat) {
    last_unswitched_ = std::max(last_unswitched_, index);
  } else {
    first_switched_ = std::min(first_switched_, index);
  }
  require(last_unswitched_ < first_switched_ || divergence_, "format: it falls again by {}",
          number(last_unswitched_));
}

// The places that by `when` had the entry and the payload in their log, or behind a checkpoint.
size_t Oracle::holders(Index index, Digest payload, Instant when) const {
  const Slot& slot = slots_.at(index);
  ReplicaSet places = 0;
  for (const auto& [life, copy] : slot.versions.at(*slot.committed).copies) {
    const auto found = copy.payloads_synced.find(payload);
    const bool has_payload =
        payload == Digest{} || (found != copy.payloads_synced.end() && found->second <= when);
    if (copy.synced <= when && has_payload) places |= only(life.id);
  }
  for (const auto& [life, checkpoints] : checkpoints_) {
    const auto first = checkpoints.lower_bound(index);
    if (first != checkpoints.end() && first->second <= when) places |= only(life.id);
  }
  return std::popcount(places);
}

// An answer must rest on an entry that was made after its call began, and is durable. That puts
// the log's order in step with real time, and is something that no minority can bring about.
void Oracle::answered(const Attempt& attempt, Instant replied) {
  if (divergence_) return;
  const Operation& operation = *attempt.operation;
  const Index stamped = index_of(attempt.stamp.position);
  require(stamped <= applied_ && slots_[stamped].time == attempt.stamp.time,
          "linearizable: an answer's stamp names no committed entry ({})", number(stamped));
  const std::vector<Index> candidates =
      operation.writes() ? orderings_[{operation.scope, operation.id, operation.payload_digest}]
                         : std::vector{stamped};
  std::optional<size_t> most;
  for (const Index index : candidates) {
    const Slot& slot = slots_.at(index);
    if (!slot.committed || slot.versions.at(*slot.committed).created < attempt.started) continue;
    const Digest payload = operation.writes() ? operation.payload_digest : Digest{};
    most = std::max(most.value_or(0), holders(index, payload, replied));
  }
  require(most.has_value(), "linearizable: the answer from entry {} is older than its call",
          number(stamped));
  require(*most >= quorum_, "durability: the answer from entry {} left with {} synced copies",
          number(stamped), *most);
}

}  // namespace tessera::sim
