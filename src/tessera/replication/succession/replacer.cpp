#include "tessera/replication/succession/replacer.h"

#include <fmt/format.h>

namespace tessera::succession {
namespace {

constexpr Duration kPause = 50ms;
// A dead machine costs each survey this long, so it grows only while no leader answers in time.
constexpr Duration kShortestTimeout = 150ms;
// Twice the longest path's round trip.
constexpr Duration kLongestTimeout = 1s;
// The group has a vote fewer for about as long as the successor lags. That may grow by this much
// each time that it misses, so that one with a slow disk or a long path gets there too.
constexpr Duration kLagStep = 250ms;

}  // namespace

Replacer::Replacer(ReplacerPorts& ports, std::vector<std::string> listed, IfAbsent if_absent)
    : ports_(ports),
      listed_(std::move(listed)),
      if_absent_(listed_.size() > 1 ? if_absent : IfAbsent::kRefuse),
      members_(founding_membership(listed_.size())),
      timeout_(kShortestTimeout) {}

std::vector<Seat> Replacer::seats() const {
  std::vector<Seat> seats(listed_.size());
  for (size_t id = 0; id < seats.size(); ++id) {
    seats[id] = {static_cast<ReplicaId>(id), members_.members[id].name_given(listed_[id])};
  }
  return seats;
}

std::vector<Sighting> Replacer::survey(const std::vector<Seat>& others) {
  std::vector<Seat> all = seats();
  all.insert(all.end(), others.begin(), others.end());
  std::vector<Sighting> seen = ports_.look(all, timeout_);
  const auto first_other = seen.begin() + std::ssize(listed_);
  group_.assign(seen.begin(), first_other);
  leader_ = kNoReplica;
  for (size_t id = 0; id < seen.size(); ++id) {
    const std::optional<replica::Report>& report = seen[id].report;
    if (!report || report->membership.size() != listed_.size()) continue;
    const Index since = report->membership.since;
    if (since > members_.since && since <= report->commit) members_ = report->membership;
    // One that was cut off may still believe that it leads.
    if (id < group_.size() && report->role == Role::kLeader && report->ready &&
        (leader_ == kNoReplica || report->term > led().term)) {
      leader_ = static_cast<ReplicaId>(id);
    }
  }
  if (leader_ == kNoReplica) timeout_ = std::min(2 * timeout_, kLongestTimeout);
  return {first_other, seen.end()};
}

std::string Replacer::lack_of_leader() const {
  std::string text = "it has no leader";
  for (const Sighting& seen : group_) {
    if (!seen.report) text += "; " + seen.problem;
  }
  return text;
}

bool Replacer::can_tutor(const Sighting& successor) const {
  const auto is_older = [](const Sighting& seen) {
    return seen.report && seen.report->newest_format < kTutoringFormat;
  };
  return !is_older(successor) && std::ranges::none_of(group_, is_older);
}

// So that a slip in the last address shows before the first place has moved.
void Replacer::await_all(const std::vector<Seat>& successors) {
  for (const Instant end = ports_.now() + kPatience;; ports_.pause(kPause)) {
    const std::vector<Sighting> seen = ports_.look(successors, kLongestTimeout);
    const auto absent = std::ranges::find(seen, false, &Sighting::runs);
    if (absent == seen.end()) return;
    if (ports_.now() < end) continue;
    const Seat& seat = successors[absent - seen.begin()];
    throw std::runtime_error(
        fmt::format("{}. First start replica {} there, on an empty data directory, with --name {}",
                    absent->problem, seat.place, seat.name));
  }
}

// Machines that are down go first, since the group can spare them best. The leader goes last, so
// that it hands over only once.
int Replacer::turn_of(const Seat& successor) const {
  const std::optional<replica::Report>& report = group_[successor.place].report;
  if (!report || !report->ready) return 0;
  return successor.place == leader_ ? 2 : 1;
}

bool Replacer::run(std::vector<Seat> successors) {
  for (const Seat& seat : successors) {
    if (seat.name.size() <= Member::kMaxNameBytes) continue;
    throw std::runtime_error(
        fmt::format("the new HOST:PORT has {} bytes, and a group can record at most {}",
                    seat.name.size(), Member::kMaxNameBytes));
  }
  if (if_absent_ == IfAbsent::kRefuse) await_all(successors);
  bool all_vote = true;
  while (!successors.empty()) {
    if (successors.size() > 1) survey({});
    const auto next = std::ranges::min_element(successors, {}, [&](const Seat& seat) {
      return successors.size() > 1 ? turn_of(seat) : 0;
    });
    all_vote &= move(*next);
    successors.erase(next);
  }
  return all_vote;
}

bool Replacer::move(const Seat& successor) {
  Move move{successor};
  move.has_run =
      if_absent_ == IfAbsent::kRefuse || ports_.look({successor}, kLongestTimeout).front().runs;
  wait_anew(move);
  for (;; ports_.pause(kPause)) {
    const std::vector<Sighting> seen = survey(std::vector(move.has_run ? 1 : 0, successor));
    if (leader_ == kNoReplica) {
      move.obstacle = lack_of_leader();
    } else if (step(move, move.has_run ? seen.front() : Sighting{})) {
      if (!move.recorded) ports_.record(successor);
      return move.has_run;
    }
    ++move.obstacles[move.obstacle];
    if (ports_.now() < move.give_up_at) continue;
    // The last one may only be a lost datagram.
    const auto usual =
        std::ranges::max_element(move.obstacles, {}, [](const auto& one) { return one.second; });
    throw std::runtime_error(fmt::format("gave up on moving replica {} to {}: {}", successor.place,
                                         successor.name, usual->first));
  }
}

bool Replacer::step(Move& move, const Sighting& successor) {
  const auto& [place, name] = move.seat;
  const Member& member = led().membership.members[place];
  if (!move.first_moved) move.first_moved = member.moved_to;
  if (member.moved_to != name && member.moved_to != move.first_moved && is_committed()) {
    throw std::runtime_error(
        fmt::format("another command has just moved replica {} to {}", place, member.moved_to));
  }
  if (!move.has_run) return empty_for_absent(move);
  if (!successor.report) {
    timeout_ = std::min(2 * timeout_, kLongestTimeout);
    move.obstacle = successor.problem;
    return false;
  }
  note_progress(move, *successor.report);

  const bool votes = led().membership.votes(place, successor.incarnation);
  const bool named = member.name_given(listed_[place]) == name;
  const bool vacant = member.incarnation == Incarnation::kNone;
  const bool is_reached = successor.report->addresses.size() == listed_.size() &&
                          successor.report->addresses[place] == led().addresses[place];
  if (votes && !is_reached && member.moved_to != name) {
    throw std::runtime_error(fmt::format(
        "{} runs on a copy of replica {}'s files, and copies never vote. Start it on an empty data "
        "directory",
        name, place));
  }
  if ((votes && named) || (vacant && member.moved_to == name)) return await_vote(move, successor);
  if (!can_tutor(successor) && if_absent_ == IfAbsent::kRefuse) {
    throw std::runtime_error(
        "a replica runs an earlier release, which lets no new machine catch up first. Upgrade it, "
        "or give the place with --replica");
  }
  // If it votes, the place only gets another name for the machine that it is on.
  if (votes || !can_tutor(successor)) {
    ask(move, successor.incarnation);
  } else {
    tutor(move, successor);
  }
  return false;
}

// The name alone does not show that this has been done: the place's voter may run elsewhere.
bool Replacer::empty_for_absent(Move& move) {
  const Member& member = led().membership.members[move.seat.place];
  const bool changed = move.asked_at && led().membership.since > *move.asked_at;
  if (member.moved_to == move.seat.name && (member.incarnation == Incarnation::kNone || changed)) {
    move.obstacle = "the change has begun, but has not finished";
    return is_committed();
  }
  ask(move, Incarnation::kNone);
  return false;
}

bool Replacer::await_vote(Move& move, const Sighting& successor) {
  move.obstacle = fmt::format("the place is now at {}, which has yet to be ready", move.seat.name);
  if (!is_committed()) return false;
  if (!std::exchange(move.recorded, true)) {
    ports_.record(move.seat);
    wait_anew(move);
  }
  if (!successor.report->ready || !led().membership.votes(move.seat.place, successor.incarnation)) {
    return false;
  }
  ports_.say(fmt::format("Replica {} now votes at {}.", move.seat.place, move.seat.name));
  return true;
}

void Replacer::wait_anew(Move& move) {
  move.give_up_at = ports_.now() + kPatience;
  move.obstacles.clear();
}

void Replacer::note_progress(Move& move, const replica::Report& report) {
  using enum Headway::Stage;
  const Index reached = std::min(report.applied, report.synced);
  const uint64_t progress =
      report.headway.stage == kSnapshot ? report.counters.transfer_bytes_in : number(reached);
  // Once it has caught up it goes on fetching, but that brings the move no nearer.
  const bool behind = move.recorded ? report.catching_up : reached < move.goal;
  if ((std::exchange(move.progress, progress) != progress && behind) ||
      report.headway.stage == kInstall) {
    wait_anew(move);
  }
}

bool Replacer::has_caught_up(Move& move, const replica::Report& report) {
  const bool first = move.goal_due == Instant::min();
  if (!first && (report.hollow() || std::min(report.applied, report.synced) < move.goal)) {
    return false;
  }
  const bool in_time = ports_.now() <= move.goal_due;
  if (!in_time) move.allowed_lag += kLagStep;
  move.goal = led().commit;
  move.goal_due = ports_.now() + move.allowed_lag + 2 * timeout_;
  return in_time;
}

void Replacer::tutor(Move& move, const Sighting& successor) {
  const auto& [place, name] = move.seat;
  if (move.goal_due == Instant::min()) {
    ports_.say(fmt::format("{} is catching up, to become replica {}.", name, place));
  }
  const bool caught_up = has_caught_up(move, *successor.report);
  // The leader first, since it lets one command through at a time.
  const Replacement wanted = replacement(move, successor.incarnation);
  std::vector<Seat> tutors = seats();
  if (std::string refusal = ports_.tutor({tutors[leader_]}, wanted, kLongestTimeout);
      !refusal.empty()) {
    move.obstacle = fmt::format("replica {} leads, and says: {}", leader_, refusal);
    return;
  }
  std::erase_if(tutors, [this](const Seat& seat) {
    return seat.place == leader_ || !group_[seat.place].report;
  });
  if (!tutors.empty()) ports_.tutor(tutors, wanted, timeout_);
  if (caught_up) return ask(move, successor.incarnation);
  if (move.asked_at) return;  // The leader's refusal says more.
  move.obstacle =
      successor.report->counters.transfer_bytes_in == 0
          ? fmt::format(
                "{} has fetched nothing. It and the other replicas must reach each other, "
                "and its cluster file must list them where they are now",
                name)
          : fmt::format("{} has stopped catching up. Check its log and its disk", name);
}

Replacement Replacer::replacement(const Move& move, Incarnation successor) const {
  return {move.seat.place, move.seat.name, led().membership.members[move.seat.place], successor};
}

void Replacer::ask(Move& move, Incarnation successor) {
  const Seat leader = seats()[leader_];
  move.asked_at = led().membership.since;
  if (leader_ == move.seat.place && led().newest_format < kTutoringFormat) {
    move.obstacle = "it does not hand over the lead";
    return ports_.hand_over(leader, kLongestTimeout);
  }
  const std::string refusal = ports_.replace(leader, replacement(move, successor), kLongestTimeout);
  move.obstacle = refusal.empty() ? "the change has begun, but has not finished"
                                  : fmt::format("replica {} leads, and says: {}", leader_, refusal);
}

}  // namespace tessera::succession
