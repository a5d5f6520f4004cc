#include "tessera/tickets/moves/mover.h"

#include <fmt/format.h>

#include "tessera/compat/moves/unheard.h"

namespace tessera::moves {
namespace {

using api::MoveProblem;

constexpr Duration kIdleVisitGap = 100ms;
constexpr Duration kEagerVisitGap = 2ms;
constexpr Duration kEagerFor = 50ms;
constexpr Duration kErrandTimeout = 1s;
constexpr int kMaxTimeoutDoublings = 2;
constexpr Duration kErrandGap = 500ms;
// Between questions to a group that cannot tell.
constexpr Duration kInquiryGap = 2s;

}  // namespace

struct Mover::Visit {
  struct Wanted {
    Attempt attempt;
    inventory::CopyStage stage{};
    std::optional<Round> round;
  };
  std::vector<Wanted> rounds;
  std::vector<std::string> stalls;
  Agenda agenda;
  // For the group's errand, if that is free.
  std::optional<uint64_t> noted_arrivals;
  std::optional<api::EventId> bequeathed;
  std::optional<NoteHomes> homes;
  std::optional<Bequest> bequest;
  bool has_remains = false;
  std::shared_ptr<results::Remains> remains;

  void pay(Custody& custody) {
    for (Wanted& wanted : rounds) wanted.round = custody.next_round(wanted.attempt, wanted.stage);
    custody.note_stalls(std::move(stalls));
    agenda = custody.agenda();
    if (agenda.unsettled) return;
    if (noted_arrivals && *noted_arrivals < agenda.arrivals) homes = custody.homes(*noted_arrivals);
    if (!bequeathed || agenda.state != api::GroupState::kClosed) return;
    bequest = custody.bequest(*bequeathed);
    if (!has_remains && !custody.holdings().has(quirk::kRefusalsStayBehind))
      remains = std::make_shared<results::Remains>(custody.holdings().tenants.remains());
  }
};

Mover::Mover(GroupId group, uint64_t name, Role role, MoveLimits limits, MoverPorts& ports)
    : group_(group), name_(name), role_(role), limits_(limits), ports_(ports) {}

api::GroupNames Mover::names_of(GroupId group) const {
  return {group, ports_.names_of(group).value_or(std::vector<std::string>())};
}

bool Mover::is_retired(GroupId group) const {
  return ports_.names_of(group) == std::vector<std::string>();
}

std::vector<GroupId> Mover::known_groups() const {
  std::vector<GroupId> groups;
  GroupId listed = 0;
  for (; const auto names = ports_.names_of(listed); ++listed) {
    if (!names->empty()) groups.push_back(listed);
  }
  for (const api::GroupNames& names : agenda_.groups) {
    if (names.group >= listed) groups.push_back(names.group);
  }
  return groups;
}

void Mover::run(const std::shared_ptr<Errand>& errand, GroupId to, const Step& step,
                std::function<void(const api::StepTaken&)> then) {
  errand->busy = true;
  api::MoveStep letter{.pass = agenda_.pass, .step = encode(step), .losses = agenda_.losses};
  if (api::GroupNames own = names_of(group_); to != group_ && !own.replicas.empty())
    letter.groups = {std::move(own)};
  const auto stored = std::ranges::find(agenda_.groups, to, &api::GroupNames::group);
  if (stored != agenda_.groups.end()) ports_.learn(*stored);
  // A slow group may need longer than the first try gives it.
  const Duration timeout = kErrandTimeout * (1 << std::min(errand->silences, kMaxTimeoutDoublings));
  ports_.send(to, std::move(letter), timeout,
              [this, alive = std::weak_ptr(alive_), errand, own = to == group_,
               then = std::move(then)](const std::optional<api::StepTaken>& answer) {
                if (alive.expired()) return;
                // A step in this group changes the agenda, and with it what is to be done.
                *errand = {.due = answer && then ? now_ : now_ + kErrandGap,
                           .silences = answer ? 0 : errand->silences + 1};
                if (!answer) return;
                if (own && answer->problem == MoveProblem::kNone) eager_until_ = now_ + kEagerFor;
                if (then) then(*answer);
              });
}

void Mover::visit() {
  const auto visit = std::make_shared<Visit>();
  for (const auto& [event, job] : jobs_) {
    if (job->shipment && job->shipment->round_due() <= now_) {
      visit->rounds.push_back({job->transit.attempt, job->shipment->stage()});
    }
  }
  const bool leads = role_ == Role::kLeads;
  if (!errand_->busy && errand_->due <= now_ && (leads || needs_heir_ <= now_ - kAssistAfter)) {
    visit->noted_arrivals = noted_arrivals_;
    visit->bequeathed = bequeathed_;
    visit->has_remains = remains_ != nullptr;
  }
  if (leads) visit->stalls = stalls();
  for (const std::string& stall : visit->stalls) {
    if (std::ranges::count(stalls_, stall) == 0) ports_.warn(stall);
  }
  stalls_ = visit->stalls;
  // Every replica's status says so at once, but a receipt usually comes within moments.
  if (agenda_.unheard && needs_heir_ <= now_ - kStalledAfter && !std::exchange(warned_, true))
    ports_.warn(std::string(format_3::kWhyUnheard));
  visiting_ = true;
  visited_ = now_;
  ports_.visit([visit](Custody& custody) { visit->pay(custody); },
               [this, alive = std::weak_ptr(alive_), visit] {
                 if (!alive.expired()) follow(*visit);
               });
}

void Mover::follow(Visit& visit) {
  visiting_ = false;
  for (const auto& [event, job] : jobs_) {
    // The group has switched, and the rest of the copy would not match its beginning.
    if (visit.agenda.format != agenda_.format && std::exchange(job->shipment, nullptr)) {
      job->failure = MoveProblem::kFormats;
    }
  }
  for (Visit::Wanted& wanted : visit.rounds) {
    const Job& job = *jobs_.at(wanted.attempt.event);
    if (job.shipment) job.shipment->take(std::move(wanted.round), now_);
  }
  auto before = std::exchange(jobs_, {});
  for (Agenda::Transit& transit : std::exchange(visit.agenda.transits, {})) {
    const api::EventId event = transit.attempt.event;
    std::shared_ptr<Job>& job = jobs_[event];
    const auto known = before.find(event);
    if (known != before.end() && known->second->transit.attempt.epoch == transit.attempt.epoch) {
      job = std::move(before.extract(known).mapped());
    } else {
      job = std::make_shared<Job>(
          Job{.changed = now_, .claimed = known != before.end() ? known->second->claimed : now_});
    }
    if (transit.residence.stay == Stay::kFrozen) job->frozen = std::min(job->frozen, now_);
    if (job->transit.residence.bytes != transit.residence.bytes) job->changed = now_;
    job->transit = std::move(transit);
  }
  for (const auto& [event, job] : before) end_job(*job);
  // Group 0 may have lost its answer.
  if (visit.agenda.losses != agenda_.losses) enrolment_.reset();
  agenda_ = std::move(visit.agenda);
  if (agenda_.unsettled) {
    if (role_ == Role::kLeads && !settler_) settler_.emplace(group_, ports_);
    return;
  }
  settler_.reset();
  const bool needs_heir =
      agenda_.waits || agenda_.unheard || agenda_.state == api::GroupState::kClosed;
  needs_heir_ = needs_heir ? std::min(needs_heir_, now_) : kNever;
  if (role_ == Role::kLeads) tell_partners();

  if (visit.remains) remains_ = std::move(visit.remains);
  if (visit.bequest) {
    if (send_refusals()) return;
    const std::optional<api::EventId> through =
        visit.bequest->last ? std::nullopt : std::optional(visit.bequest->events.back().event);
    run(errand_, api::kHeir, *visit.bequest,
        [this, through](const api::StepTaken&) { bequeathed_ = through; });
  } else if (visit.homes && visit.homes->homes.empty()) {
    noted_arrivals_ = visit.noted_arrivals.value_or(0);
  } else if (visit.homes) {
    run(errand_, api::kHeir, *visit.homes,
        [this, through = visit.noted_arrivals.value_or(0)](const api::StepTaken&) {
          noted_arrivals_ = through;
        });
  } else if (visit.noted_arrivals) {
    tend_group();
  }
}

// The target would drop its copy by itself, but later.
void Mover::end_job(const Job& job) {
  if (!job.shipped || job.verdict || !job.transit.residence.bound_for) return;
  run(std::make_shared<Errand>(), *job.transit.residence.bound_for, Cancel{job.transit.attempt});
}

bool Mover::send_refusals() {
  if (!remains_) return false;
  if (!refusals_) refusals_ = {group_, remains_->take(limits_.piece_bytes)};
  if (refusals_->streaks.empty()) return false;
  TESSERA_MARK("refusals bequeathed");
  run(errand_, api::kHeir, *refusals_, [this](const api::StepTaken&) {
    refusals_.reset();
    send_refusals();
  });
  return true;
}

bool Mover::log_briefing(ByteView answer) {
  const std::optional<Briefing> news = decode<Briefing>(answer);
  if (!news || agenda_.format < api::kSettlementFormat) return false;
  std::vector<api::Loss> losses = agenda_.losses;
  for (const api::Loss& loss : news->losses) api::add_loss(losses, loss);
  // Its hosts give the number in their cluster files as they do the log's.
  const bool lacks_groups =
      news->groups > agenda_.noted_groups && !ports_.names_of(news->groups - 1);
  if (losses == agenda_.losses && !lacks_groups) return false;
  // The step carries the agenda's losses. The next visit puts the log's back.
  agenda_.losses = std::move(losses);
  run(errand_, group_, Bar{news->groups}, [](const api::StepTaken&) {});
  return true;
}

void Mover::tend_group() {
  if (agenda_.may_close) return run(errand_, group_, Close{});
  if (agenda_.waits && enrolment_) return run(errand_, group_, *enrolment_);
  if (agenda_.waits) {
    return run(errand_, api::kHeir, Enlist{group_},
               [this, losses = agenda_.losses](const api::StepTaken& answer) {
                 if (losses != agenda_.losses || log_briefing(answer.answer)) return;
                 enrolment_ = {.accepted = answer.problem == MoveProblem::kNone};
                 eager_until_ = now_ + kEagerFor;
               });
  }
  if (agenda_.state == api::GroupState::kClosed && !bequeathed_) run(errand_, group_, Retire{});
}

// A group's replicas change, and others pass on the names that they were last given.
void Mover::tell_partners() {
  if (agenda_.state >= api::GroupState::kClosed) return;
  const std::vector<std::string> names = names_of(group_).replicas;
  for (const GroupId group : known_groups()) {
    // The heir passes them to any caller whose file lacks this group.
    const bool has_names = group == api::kHeir ||
                           std::ranges::count(agenda_.groups, group, &api::GroupNames::group) > 0;
    if (group == group_ || !has_names) continue;
    std::shared_ptr<Partner>& partner = partners_[group];
    if (!partner) partner = std::make_shared<Partner>();
    if (partner->told == names || partner->errand.busy || now_ < partner->errand.due) continue;
    run({partner, &partner->errand}, group, NoteHomes{group_},
        [partner, names](const api::StepTaken&) { partner->told = names; });
  }
}

std::vector<std::string> Mover::stalls() const {
  if (settler_) {
    const std::optional<GroupId> silent = settler_->silent();
    if (!silent || settler_->began() > now_ - kStalledAfter)
      return {"its group was recovered with a loss, and sells once it has settled"};
    return {fmt::format(
        "its group was recovered with a loss, and sells nothing until group {} "
        "answers, in format {}. If that group runs, give this one's hosts the present cluster file",
        *silent, api::kSettlementFormat)};
  }
  // One sentence for each target, since a status must fit its datagram.
  std::map<GroupId, std::pair<api::EventId, size_t>> first_and_count;
  for (const auto& [event, job] : jobs_) {
    if (job->verdict || job->frozen > now_ - kStalledAfter) continue;
    const GroupId target = job->transit.residence.bound_for.value_or(group_);
    ++first_and_count.try_emplace(target, event, 0).first->second.second;
  }
  std::vector<std::string> sentences;
  for (const auto& [target, frozen] : first_and_count) {
    const auto [first, count] = frozen;
    sentences.push_back(fmt::format(
        "evt_{} {} way to group {}, and may sell nowhere until {}", first,
        count == 1 ? "is frozen on its" : fmt::format("and {} more are frozen on their", count - 1),
        target,
        is_retired(target) ? "group 0 answers for that retired group" : "that group answers"));
  }
  if (needs_heir_ > now_ - kStalledAfter) return sentences;
  if (agenda_.waits) {
    sentences.emplace_back("its group is new, and sells nothing until group 0 has accepted it");
  } else if (bequeathed_ && errand_->silences > 0) {
    sentences.emplace_back("its group cannot finish retiring until group 0 answers");
  }
  return sentences;
}

// Asks the target. If that is silent or retired, the others may know.
void Mover::settle(const std::shared_ptr<Job>& job) {
  const Attempt& attempt = job->transit.attempt;
  const GroupId target = job->transit.residence.bound_for.value_or(group_);
  const std::vector<GroupId> groups = known_groups();
  const bool asks_all =
      job->questions[target].silences > 0 || std::ranges::count(groups, target) == 0;
  // The leader's last round may only be slow, until it is too late for the target to take.
  const bool patient = role_ == Role::kAssists && now_ < job->frozen + Arrivals::kMaxAheadMs * 1ms;
  const Step cancel = patient ? Step{CancelIfIdle{attempt}} : Cancel{attempt};
  for (const GroupId group : groups) {
    const std::shared_ptr<Errand> question(job, &job->questions[group]);
    if ((group != target && !asks_all) || question->busy || now_ < question->due) continue;
    run(question, group, group == target ? cancel : Inquire{attempt, target, is_retired(target)},
        [this, job, question,
         gap = group == target ? kErrandGap : kInquiryGap](const auto& answer) {
          question->due = now_ + gap;
          if (!job->verdict && answer != api::StepTaken{}) job->verdict = answer;
        });
  }
}

double Mover::weight_of(const Job& job) const {
  return job.transit.size_bytes < limits_.small_bytes ? 1.0 / 8 : 1;
}

void Mover::send_off(const std::shared_ptr<Job>& job, double& under_way) {
  const Attempt& attempt = job->transit.attempt;
  const Residence& residence = job->transit.residence;
  if (role_ == Role::kAssists && job->frozen > now_ - kAssistAfter) return;
  if (job->shipment) {
    job->verdict = job->shipment->verdict();
    job->failure = job->shipment->failure();
    if (!job->verdict && job->failure == MoveProblem::kNone) return;
    // The target cannot tell a wrong clock from a late step.
    if (job->verdict && job->verdict->problem == MoveProblem::kClocks &&
        now_ > job->shipment->timed() + Arrivals::kMaxBehindMs * 1ms) {
      job->failure = MoveProblem::kTooSlow;
    }
    job->shipment = nullptr;
  }
  const bool is_kept = agenda_.has_backup && job->verdict && job->verdict->arrived;
  const auto errand = is_kept ? kept_errand_ : std::shared_ptr<Errand>(job, &job->errand);
  if (errand->busy || now_ < errand->due) return;
  if (!residence.bound_for) {
    // It is arriving. A source that has not given up by now is gone, or has no leader.
    if (now_ < job->changed + 2 * limits_.patience) return;
    TESSERA_MARK("abandoned copy dropped");
    return run(errand, group_, Cancel{attempt});
  }
  const GroupId target = *residence.bound_for;
  if (job->verdict && job->verdict->arrived) return run(errand, group_, Leave{attempt});
  if (job->verdict) {
    const MoveProblem problem =
        job->failure != MoveProblem::kNone ? job->failure : job->verdict->problem;
    return run(errand, group_, Undo{attempt, problem, /*refused=*/true});
  }
  if (residence.stay == Stay::kFrozen) {
    TESSERA_MARK("target asked about a frozen event");
    if (TESSERA_PLANTED("thaw_unasked"))
      return run(errand, group_, Undo{attempt, MoveProblem::kInterrupted});
    return settle(job);
  }
  if (job->failure != MoveProblem::kNone) return run(errand, group_, Undo{attempt, job->failure});
  if (residence.mover == name_) {
    job->shipped = true;
    api::MoveStep blank{.pass = agenda_.pass, .format = agenda_.format, .losses = agenda_.losses};
    job->shipment = std::make_shared<Shipment>(ports_, limits_, std::move(blank),
                                               Open{attempt, names_of(group_), agenda_.time},
                                               target, job->claimed, now_);
  } else if (api::GroupNames names = names_of(target); names.replicas.empty()) {
    run(errand, group_, Undo{attempt, MoveProblem::kNoSuchGroup});
  } else if (agenda_.unheard) {
    // If it has been written off, the event would sell on at its target.
    if (needs_heir_ <= now_ - kStalledAfter)
      run(errand, group_, Undo{attempt, MoveProblem::kUnreachable});
  } else if (under_way < static_cast<double>(limits_.moves)) {
    under_way += weight_of(*job);
    job->claimed = now_;
    run(errand, group_, Claim{attempt, name_, std::move(names)});
  }
}

Instant Mover::send_pieces() {
  std::vector<Shipment*> turns;
  size_t unanswered = 0;
  bool freezing = false;
  for (const auto& [event, job] : jobs_) {
    if (!job->shipment) continue;
    Shipment& shipment = *job->shipment;
    if (!shipment.freezing()) {
      turns.push_back(&shipment);
    } else {
      freezing = true;
      while (shipment.send_piece(now_) > 0) {
      }
    }
    unanswered += shipment.unanswered_bytes();
  }
  // One piece a poll, since packing it may take a while, and a frozen event cannot wait.
  Instant next = kNever;
  for (size_t tries = 0; tries < turns.size(); ++tries, ++turn_) {
    Shipment& shipment = *turns[turn_ % turns.size()];
    // A target that is slow must not use up the others' window.
    const bool has_room = unanswered < limits_.window_bytes ||
                          shipment.unanswered_bytes() < limits_.window_bytes / limits_.moves;
    if (!has_room) continue;
    next = std::min(next, shipment.piece_due());
    if (now_ < shipment.piece_due()) continue;
    if (now_ < paced_until_) return paced_until_;
    ++turn_;
    const size_t bytes = shipment.send_piece(now_);
    paced_until_ =
        std::max(paced_until_, now_ - kBurst) + Duration(1s) * bytes / limits_.bytes_per_s;
    return freezing ? now_ + kEagerVisitGap / 4 : now_;
  }
  return next;
}

Instant Mover::poll(Instant now, bool log_rests) {
  // It has been asleep, and cannot tell whether a copy has stood still.
  if (now > std::exchange(now_, now) + limits_.patience) {
    for (const auto& [event, job] : jobs_) job->changed = now;
  }
  double under_way = 0;
  for (const auto& [event, job] : jobs_) {
    const Residence& residence = job->transit.residence;
    const bool claimed = residence.bound_for && residence.stay == Stay::kHere &&
                         (residence.mover == name_ || job->errand.busy || now < job->errand.due);
    if (job->shipment || claimed) under_way += weight_of(*job);
  }
  for (const auto& [event, job] : jobs_) send_off(job, under_way);
  Instant next = settler_ ? settler_->poll(agenda_, now) : send_pieces();
  Instant visit_due = visited_ + (now < eager_until_ ? kEagerVisitGap : kIdleVisitGap);
  if (log_rests && jobs_.empty() && !settler_ && needs_heir_ == kNever) visit_due += kErrandTimeout;
  for (const auto& [event, job] : jobs_) {
    if (!job->shipment) continue;
    next = std::min(next, job->shipment->poll(now));
    visit_due = std::min(visit_due, job->shipment->round_due());
  }
  if (!visiting_ && now >= visit_due) visit();
  return visiting_ ? next : std::min(next, visit_due);
}

}  // namespace tessera::moves
