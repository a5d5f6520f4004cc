#include "tessera/replication/recovery/recoverer.h"

#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include <set>

#include "tessera/base/hooks.h"
#include "tessera/replication/recovery/count.h"

namespace tessera::recovery {
namespace {

constexpr Duration kPollGap = 50ms;
// A machine that has never answered is asked this often, in each of the first two steps.
constexpr int kAsksOfASilentName = 2;
// One that has answered may be silent for long: it reads its whole log when it is fenced, and its
// whole state when it starts.
constexpr Duration kLongSilence = 30s;
// It is not waited for so long if the recovery can do without it, nor while it only works.
constexpr Duration kShortSilence = 5s;
// A try fails by itself only if machines restart during it.
constexpr int kTries = 3;
constexpr size_t kMaxEarlier = 64;
// Passes the terms of the lost part. A client heeds no grant of a lower term than it has seen.
constexpr uint64_t kTermLeap = 10'000;

// Machines have changed under this try, and another may succeed.
struct Setback : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// The charter was drawn for a recovery without loss, so another must take its place.
struct LateLoss : std::exception {};

constexpr std::string_view kFencedState = "The machines that answered are fenced, and stay so";

class Recoverer {
 public:
  Recoverer(const Plan& plan, RecovererPorts& ports) : plan_(plan), ports_(ports) {
    for (const auto* names : {&plan.listed, &plan.names, &plan.others}) {
      names_.insert(names->begin(), names->end());
    }
    if (!plan.from.empty()) names_.insert(plan.from);
  }

  Outcome run() {
    hearing_ = hear(ports_.call_other_groups({Survey{.wants_testimony = true}}));
    if (const auto own = hearing_.losses.extract(plan_.group)) learn({own.mapped()});
    learn(ports_.ask_other_groups());
    for (int tries = 1;;) {
      try {
        return try_once();
      } catch (const Setback& setback) {
        if (tries++ == kTries) throw;
        ports_.say(fmt::format("Starting again: {}", setback.what()));
      } catch (const LateLoss&) {
        TESSERA_MARK("loss shows after the fences");
        lossy_ = true;
      }
    }
  }

 private:
  using Calls = std::vector<RecovererPorts::Addressed>;
  // What the answers allow.
  struct Verdict {
    std::vector<std::string> logs;  // Of the chosen history, the best first.
    std::vector<std::string> gaps;  // Why something may be lost.
  };

  [[nodiscard]] size_t quorum() const { return majority_of(plan_.names.size()); }

  Outcome try_once() {
    ours_ = {};
    survey();
    if (const std::optional<Generation> running = running_generation()) {
      ours_.generation = *running;
      return {*running, founded_, lost_after_, await_ready({}), switched_, hearing_.has_witness};
    }
    if (plan_.in_place) require_present_names();
    const std::string_view state =
        unused_.empty() && !founded_ ? "Nothing has been changed" : kFencedState;
    require_all_known_groups(state);
    const Verdict forecast = judge();
    lossy_ |= plan_.accept_loss && !forecast.gaps.empty();
    draw_charter();
    require_consent(forecast, state);
    unused_.insert(ours_.generation);
    fence();
    const Verdict verdict = judge();
    require_consent(verdict, kFencedState);
    if (!verdict.gaps.empty()) require_a_lossy_charter();
    for (const std::string& gap : verdict.gaps) ports_.say("Accepting a loss, since " + gap);
    const std::string builder = build(verdict);
    const Calls founders = fetch(builder);
    unused_.erase(ours_.generation);
    founded_ = true;
    // Said now, since the command may not live to see the group sell.
    ports_.say("Starting the new generation" +
               (lost_after_ ? ". " + describe_loss(plan_, lost_after_) : ""));
    const ReplicaSet absent = await_ready(founders);
    return {ours_.generation, true, lost_after_, absent, switched_, hearing_.has_witness};
  }

  void learn(const Charter& charter) {
    for (const Seat& seat : charter.seats) names_.insert(seat.name);
    add(charters_, charter);
  }

  // Returns the answers that came, having learnt all the names and generations in them.
  Answers ask(const Calls& calls) {
    const std::vector<std::optional<Holding>> given = ports_.ask(calls);
    Answers answers;
    for (size_t i = 0; i < calls.size(); ++i) {
      if (!given[i]) continue;
      const Holding& holder = answers.insert_or_assign(calls[i].name, *given[i]).first->second;
      learn(hearsay(holder.lineage.generation, holder.names));
      for (const Charter& charter : holder.charters) learn(charter);
      const std::vector<Member>& members = holder.log.members.members;
      for (size_t id = 0; id < std::min(members.size(), plan_.listed.size()); ++id) {
        if (!members[id].moved_to.empty()) names_.insert(members[id].moved_to);
      }
      if (ours_.generation != Generation{} && holder.highest() > ours_.generation) {
        throw std::runtime_error(fmt::format(
            "{} knows of a later recovery of this group, so this one gives way", calls[i].name));
      }
    }
    return answers;
  }

  void survey() {
    answers_.clear();
    std::map<std::string, int> asks;
    for (;;) {
      Calls calls;
      for (const std::string& name : names_) {
        if (!answers_.contains(name) && asks[name]++ < kAsksOfASilentName) calls.push_back({name});
      }
      if (calls.empty()) break;
      answers_.merge(ask(calls));
    }
    if (answers_.size() == names_.size()) return;
    // The silent have cost seconds, in which an earlier command's generation may have begun.
    Calls again;
    for (const auto& [name, holder] : answers_) again.push_back({name});
    for (auto& [name, holder] : ask(again)) answers_[name] = std::move(holder);
  }

  [[nodiscard]] const Holding* at_seat(size_t place) const {
    const auto found = answers_.find(plan_.names[place]);
    if (found == answers_.end() || found->second.lent) return nullptr;
    if (found->second.place == place) return &found->second;
    throw std::runtime_error(fmt::format("{} is to be replica {}, but runs as replica {}",
                                         found->first, place, found->second.place));
  }

  // The newest, if it is all that the operator has asked for. One that a recovery has begun to
  // fence is not, even with a leader: the fenced replicas would never return to it.
  [[nodiscard]] std::optional<Generation> running_generation() const {
    const Generation newest = charters_.rbegin()->first;
    const auto from = answers_.find(plan_.from);
    if (from != answers_.end() && from->second.phase == Phase::kRunning) return std::nullopt;
    size_t ready = 0;
    for (size_t place = 0; place < plan_.names.size(); ++place) {
      const Holding* holder = at_seat(place);
      if (holder == nullptr || holder->phase != Phase::kReady) continue;
      if (holder->lineage.generation != newest || !has_planned_names(*holder)) return std::nullopt;
      ++ready;
    }
    return ready >= quorum() ? std::optional(newest) : std::nullopt;
  }

  // The hosts' own cluster files may have other names for the same machines.
  [[nodiscard]] bool has_planned_names(const Holding& holder) const {
    return std::ranges::equal(
        holder.names, plan_.names, [this](const auto& own, const auto& planned) {
          return own == planned ||
                 (answers_.contains(own) && answers_.contains(planned) &&
                  answers_.at(own).incarnation == answers_.at(planned).incarnation);
        });
  }

  // A group that was added in the lost part may sell an event which this one would then sell too.
  // So the settlement waits for all that the operator's file lists, and no machine may know of
  // more.
  void require_all_known_groups(std::string_view state) const {
    const auto require_listed = [&](const std::string& who, size_t groups) {
      if (groups <= plan_.groups) return;
      throw std::runtime_error(fmt::format(
          "{} knows of group {}, which your cluster file lacks. Use the present file. {}", who,
          groups - 1, state));
    };
    require_listed(fmt::format("group {}", hearing_.told_by), hearing_.groups);
    for (const auto& [name, holder] : answers_) require_listed(name, holder.groups_known);
    if (plan_.counted_groups == 0 || plan_.counted_groups == plan_.groups) return;
    throw std::runtime_error(fmt::format(
        "--group-count is {}, but your cluster file lists {}, with any retired groups. Use the "
        "present file. {}",
        plan_.counted_groups, plan_.groups, state));
  }

  // A leader whose file lacks a group could not reach it.
  void require_every_group(const std::string& name, const Holding& holder) const {
    if (!plan_.accept_loss || holder.groups >= plan_.groups) return;
    throw std::runtime_error(fmt::format(
        "the cluster file at {} lists {} of the {} groups. Give every new place the present file",
        name, holder.groups, plan_.groups));
  }

  // An old cluster file must not take the group back to machines that it has left.
  void require_present_names() const {
    const std::vector<std::string> logs = by_log(answers_);
    if (logs.empty()) return;
    const LogSummary& best = answers_.at(logs.front()).log;
    std::vector<std::string> present;
    for (const Seat& seat : hearsay(best.generation(), best.members, plan_.names).seats) {
      present.push_back(seat.name);
    }
    if (present == plan_.names) return;
    throw std::runtime_error(
        fmt::format("the cluster file is out of date: the group has moved to {}. Use the present "
                    "file, or list the places that the group is to have. Nothing has been changed",
                    fmt::join(present, ",")));
  }

  void draw_charter() {
    const Generation highest = charters_.rbegin()->first;
    Charter charter = hearsay(lossy_ || TESSERA_PLANTED("no_loss_outranks")
                                  ? generation_after(highest, ports_.wall_clock(), ports_.draw())
                                  : generation_just_after(highest, ports_.draw()),
                              plan_.names);
    std::vector<std::string> silent;
    for (size_t place = 0; place < charter.seats.size(); ++place) {
      Seat& seat = charter.seats[place];
      if (const Holding* holder = at_seat(place)) {
        require_every_group(seat.name, *holder);
        seat.incarnation = founder_for(charter.generation, seat.name, holder->incarnation);
      } else {
        silent.push_back(seat.name);
      }
    }
    if (const size_t heard = charter.seats.size() - silent.size(); heard < quorum()) {
      throw std::runtime_error(fmt::format(
          "only {} of the {} new places answer, and {} must. Start `tessera serve` of this release "
          "at {}. An empty data directory will do",
          heard, charter.seats.size(), quorum(), fmt::join(silent, ", ")));
    }
    ours_ = std::move(charter);
  }

  [[nodiscard]] Verdict judge() const {
    const std::vector<std::string> all = by_log(answers_);
    if (all.empty()) return {.gaps = {"no machine that answers has a log in place"}};
    const auto from = answers_.find(plan_.from);
    if (!plan_.from.empty() && from == answers_.end()) {
      throw std::runtime_error(fmt::format("{} does not answer", plan_.from));
    }
    const Holding& first = answers_.at(all.front());
    Verdict verdict;
    std::ranges::copy_if(all, std::back_inserter(verdict.logs), [&](const std::string& name) {
      const Holding& holder = answers_.at(name);
      return plan_.from.empty() ? holder.log.generation() == first.log.generation()
                                : lies_along(holder.log, from->second.log);
    });
    if (verdict.logs.empty()) return {.gaps = {fmt::format("{} has no log in place", plan_.from)}};
    const Holding& best = answers_.at(verdict.logs.front());
    Charters others = charters_;
    std::erase_if(others, [this](const auto& known) {
      return known.first == ours_.generation || unused_.contains(known.first);
    });
    verdict.gaps = find_gaps(answers_, best.log, others);
    if (hearing_.has_other_groups && !hearing_.has_witness) {
      verdict.gaps.emplace_back(
          "no other group has a majority that sells or lends its own files, and only they would "
          "know if an earlier recovery has left these machines out");
    }
    for (const std::string& name : all) {
      const Holding& other = answers_.at(name);
      const bool have_split = best.diverged && !lies_along(other.log, best.log);
      if (!is_rival(other, best) && !have_split && !other.log.is_better_than(best.log)) continue;
      if (plan_.from.empty()) {
        throw std::runtime_error(fmt::format(
            "{} and {} have different histories, and each may have sold what the other lacks. "
            "Choose one with --from ADDRESS --accept-loss",
            verdict.logs.front(), name));
      }
      verdict.gaps.push_back(fmt::format("{} has another history", name));
    }
    return verdict;
  }

  void require_consent(const Verdict& verdict, std::string_view state) const {
    const auto may_have_a_log = [](const auto& answer) { return answer.second.has_set_aside; };
    if (verdict.logs.empty() && std::ranges::none_of(answers_, may_have_a_log)) {
      throw std::runtime_error(fmt::format(
          "{}. Run `tessera serve` or `tessera recover --lend` where the group's files are, and "
          "name such machines with --old if the cluster file lacks them. {}",
          verdict.gaps.front(), state));
    }
    if (lossy_ && lacks_group_count(verdict)) {
      throw std::runtime_error(fmt::format(
          "the lost part of group 0's log may have added a group and moved events to it, and no "
          "other group can say. Those events would then be sold twice. Use the present cluster "
          "file, and add --group-count with the number of groups that the cluster has ever had. Do "
          "not take that from the file, which it is to check. {}",
          state));
    }
    if (verdict.gaps.empty() || plan_.accept_loss) return;
    std::optional<UnixMs> kept;
    std::string_view advice =
        "Start those machines, with `tessera serve` or `tessera recover --lend`. If they or their "
        "files are gone for good";
    if (!verdict.logs.empty()) {
      const LogSummary& best = answers_.at(verdict.logs.front()).log;
      kept = best.last_time;
      if (is_too_vacant(best)) {
        advice =
            "Only the group's leader can fill a vacant place. If it can still elect one, start "
            "`tessera serve` at those places, and wait until they are ready. If it cannot";
      }
    }
    throw std::runtime_error(fmt::format(
        "it cannot rule out a loss. {}. Machines that are not fenced may go on selling. To rule "
        "that out, {} of the {} places must be fenced:\n  {}\n{}, add --accept-loss{}. {}",
        describe_loss(plan_, kept), enough_fences(plan_.names.size()), plan_.names.size(),
        fmt::join(verdict.gaps, "\n  "), advice,
        lacks_group_count(verdict)
            ? ", and --group-count with the number of groups that the cluster has ever had"
            : "",
        state));
  }

  // The others' settlements learn the groups from group 0. Those that were added before its switch
  // are in no other log.
  [[nodiscard]] bool lacks_group_count(const Verdict& verdict) const {
    if (TESSERA_PLANTED("file_is_believed")) return false;
    if (plan_.group != 0 || plan_.counted_groups == plan_.groups) return false;
    const auto is_old = [this](const std::string& name) {
      return answers_.at(name).log.history.format < kGenerationsFormat;
    };
    return !hearing_.knows_all_groups || (!verdict.logs.empty() && is_old(verdict.logs.front()));
  }

  void require_a_lossy_charter() const {
    if (!lossy_) throw LateLoss();
  }

  // Leaves in `answers_` only those that are fenced.
  void fence() {
    ports_.say(fmt::format("Fencing the group for generation {}", number(ours_.generation)));
    std::set<std::string> alive;
    for (const auto& [name, holder] : std::exchange(answers_, {})) {
      alive.insert(name);
      if (TESSERA_PLANTED("fence_missing") && std::ranges::count(plan_.names, name) == 0) {
        answers_.emplace(name, holder);
      }
    }
    std::map<std::string, int> asks;
    for (const Instant began = ports_.now();; ports_.pause(kPollGap)) {
      Calls calls;
      for (const std::string& name : names_) {
        if (answers_.contains(name)) continue;
        if (alive.contains(name) || asks[name]++ < kAsksOfASilentName) {
          calls.push_back({name, {PutFence{ours_}}});
        }
      }
      if (calls.empty() || ports_.now() > began + kLongSilence) return;
      if (ports_.now() > began + kShortSilence && can_go_on()) return;
      for (auto& [name, holder] : ask(calls)) {
        alive.insert(name);
        if (holder.is_fenced_for(ours_.generation)) answers_.emplace(name, std::move(holder));
      }
    }
  }

  [[nodiscard]] bool can_go_on() const {
    return (plan_.from.empty() || answers_.contains(plan_.from)) && founders().size() >= quorum() &&
           judge().gaps.empty();
  }

  // The places whose machine is fenced, and is still the one that the charter names.
  [[nodiscard]] std::set<size_t> founders() const {
    std::set<size_t> places;
    for (size_t place = 0; place < ours_.seats.size(); ++place) {
      const Seat& seat = ours_.seats[place];
      const Holding* holder = at_seat(place);
      if (holder != nullptr &&
          seat.incarnation == founder_for(ours_.generation, seat.name, holder->incarnation)) {
        places.insert(place);
      }
    }
    return places;
  }

  // Hosts whose cluster files have any of the old names find the new ones by these.
  [[nodiscard]] Membership founding_members(const LogSummary& best) const {
    const std::set<size_t> able = founders();
    if (able.size() < quorum()) throw Setback("too few of the new places could be fenced");
    Membership members;
    for (size_t place = 0; place < ours_.seats.size(); ++place) {
      const Seat& seat = ours_.seats[place];
      std::vector<NameTag> old{tag_of(plan_.listed[place])};
      for (const auto& [name, holder] : answers_) {
        if (holder.place == place) old.push_back(tag_of(name));
        const bool matters = holder.log.last > Index{} || std::ranges::count(plan_.names, name) > 0;
        if (matters && place < holder.names.size()) old.push_back(tag_of(holder.names[place]));
      }
      Member member = best.members.members.at(place).moved(old, seat.name);
      if (member.left.empty()) member.moved_to.clear();
      if (able.contains(place)) member.incarnation = seat.incarnation;
      members.members.push_back(std::move(member));
    }
    return members;
  }

  [[nodiscard]] Lineage lineage_after(const Lineage& before) const {
    UnixMs now = std::max(ports_.wall_clock(), before.began);
    for (const auto& [name, holder] : answers_)
      now = std::max({now, holder.lineage.began, holder.log.history.lineage.began});
    Lineage next{ours_.generation, {}, ours_.generation, {}, now, now};
    if (lossy_) return next;
    next.floor = before.floor;
    next.floor_set = before.floor_set;
    next.earlier = before.earlier;
    next.earlier.push_back(before.generation);
    for (const auto& [generation, charter] : charters_) {
      if (generation > before.generation && generation < ours_.generation)
        next.earlier.push_back(generation);
    }
    if (next.earlier.size() > kMaxEarlier) {
      next.earlier.erase(next.earlier.begin(), next.earlier.end() - kMaxEarlier);
      next.floor = next.earlier.front();
      next.floor_set = now;
    }
    return next;
  }

  // Returns the builder. The best log's owner may lack a sound state, and then another builds. If
  // none can, a worse log is a loss.
  std::string build(const Verdict& verdict) {
    Term term{};
    for (const auto& [name, holder] : answers_) {
      term = std::max({term, holder.term, holder.log.last_term});
    }
    std::vector<std::string> failures;
    for (const std::string& source : verdict.logs) {
      const LogSummary& log = answers_.at(source).log;
      const bool is_best = log.end() == answers_.at(verdict.logs.front()).log.end();
      if (!is_best && !plan_.accept_loss) break;
      if (!is_best) require_a_lossy_charter();
      Build order{lineage_after(log.history.lineage),
                  founding_members(log),
                  lossy_ ? Term{static_cast<uint64_t>(term) + kTermLeap} : next(term),
                  lossy_,
                  {},
                  log.last,
                  log.history.chain,
                  static_cast<GroupId>(plan_.groups)};
      for (const auto& [group, generation] : hearing_.losses)
        order.losses.push_back({group, generation});
      std::vector<std::string> builders = verdict.logs;
      std::stable_partition(builders.begin(), builders.end(),
                            [&](const auto& name) { return name == source; });
      std::stable_partition(builders.begin(), builders.end(),
                            [&](const auto& name) { return !answers_.at(name).diverged; });
      for (const std::string& builder : builders) {
        if (answers_.at(builder).diverged && !lossy_) break;  // Its state may be the wrong one.
        ports_.say(fmt::format("Building the state at {}, from the log of {}, to index {}", builder,
                               source, number(log.last)));
        order.log_from = builder == source ? "" : source;
        const std::string failure = await_work({{builder, {order}}}).at(builder);
        // An earlier try may have been cut short just after it had accepted a loss.
        const bool follows_loss =
            !log.has_entries() && log.history.lineage.floor == log.generation();
        if (failure.empty()) {
          if (lossy_ || follows_loss) lost_after_ = log.last_time;
          switched_ |= log.history.format < kGenerationsFormat;
          return builder;
        }
        TESSERA_MARK("builder failed");
        failures.push_back(fmt::format("{}: {}", builder, failure));
        ports_.say(failures.back());
      }
    }
    throw std::runtime_error(fmt::format(
        "no machine could build the state:\n  {}\nRun this again, with more machines if you can.{}",
        fmt::join(failures, "\n  "),
        plan_.accept_loss ? "" : " With --accept-loss it would also try the shorter logs"));
  }

  // Returns each one's failure, or an empty text.
  std::map<std::string, std::string> await_work(Calls calls) {
    std::map<std::string, std::string> failures;
    std::map<std::string, Instant> heard;
    for (const auto& [name, call] : calls) heard[name] = ports_.now();
    for (; !calls.empty(); ports_.pause(kPollGap)) {
      const Answers answers = ask(calls);
      for (const auto& [name, call] : calls) {
        const auto found = answers.find(name);
        if (found == answers.end()) {
          if (ports_.now() > heard[name] + kShortSilence) failures[name] = "it has fallen silent";
          continue;
        }
        heard[name] = ports_.now();
        const Holding& holder = found->second;
        if (!holder.is_fenced_for(ours_.generation)) {
          failures[name] = "it has lost its fence";
        } else if (holder.work != Work::kBusy) {
          failures[name] = holder.work == Work::kDone ? "" : holder.failure;
        }
      }
      std::erase_if(calls, [&](const auto& call) { return failures.contains(call.name); });
    }
    return failures;
  }

  // No machine gives up its old files before all have the new, so the builder can be one of them.
  // Returns the calls that make them do so.
  Calls fetch(const std::string& builder) {
    ports_.say("Copying it to the new places");
    Calls fetches;
    for (const size_t place : founders()) {
      if (at_seat(place)->run == answers_.at(builder).run) continue;
      fetches.push_back({plan_.names[place], {Fetch{ours_.generation, builder}}});
    }
    std::map<std::string, std::string> failures = await_work(fetches);
    Calls calls;
    for (const size_t place : founders()) {
      const std::string& name = plan_.names[place];
      if (failures[name].empty()) {
        calls.push_back({name, {Found{ours_.generation, at_seat(place)->run}}});
      } else {
        ports_.say(fmt::format("{}: {}", name, failures[name]));
      }
    }
    if (calls.size() < quorum()) throw Setback("too few of the new places have the state");
    return calls;
  }

  // A holder that restarts before it has founded never will. The others must have begun to run, or
  // the next try would take them for silent.
  [[nodiscard]] bool too_few_have_founded(const Calls& founders, const Answers& answers) const {
    size_t founded = 0;
    for (const auto& [name, call] : founders) {
      const auto answer = answers.find(name);
      if (answer == answers.end()) return false;
      if (answer->second.phase != Phase::kStopped) {
        ++founded;
      } else if (answer->second.run == std::get<Found>(call.step).run) {
        return false;
      }
    }
    return !founders.empty() && founded < quorum();
  }

  // Returns the places that are not ready. It waits for all that answer, while a quorum is ready.
  ReplicaSet await_ready(const Calls& founders) {
    Calls calls;
    ReplicaSet awaited = 0;
    for (size_t place = 0; place < plan_.names.size(); ++place) {
      const auto found =
          std::ranges::find(founders, plan_.names[place], &RecovererPorts::Addressed::name);
      calls.push_back(found == founders.end() ? RecovererPorts::Addressed{plan_.names[place]}
                                              : *found);
      if (at_seat(place) != nullptr) awaited |= only(place);
    }
    Instant give_up_at = ports_.now() + 2 * kLongSilence;
    for (bool had_quorum = false;; ports_.pause(kPollGap)) {
      ReplicaSet ready = 0;
      const Answers answers = ask(calls);
      if (too_few_have_founded(founders, answers)) throw Setback("new places have restarted");
      for (const auto& [name, holder] : answers) {
        if (holder.phase == Phase::kReady && holder.lineage.generation == ours_.generation)
          ready |= only(holder.place);
      }
      const bool has_quorum = static_cast<size_t>(std::popcount(ready)) >= quorum();
      if (has_quorum && !std::exchange(had_quorum, true)) give_up_at = ports_.now() + kShortSilence;
      const bool is_late = ports_.now() > give_up_at;
      if (has_quorum && ((awaited & ~ready) == 0 || is_late))
        return first_replicas(calls.size()) & ~ready;
      if (is_late) throw Setback("too few of the new places have become ready");
    }
  }

  const Plan& plan_;
  RecovererPorts& ports_;
  std::set<std::string> names_;  // Of all machines that may have files of the group.
  Charters charters_;
  std::set<Generation> unused_;  // Those that it has drawn itself, and told nobody to found.
  Answers answers_;
  Charter ours_;
  Hearing hearing_;     // Its losses are the other groups'.
  bool lossy_ = false;  // The operator has accepted a loss, and one cannot be ruled out.
  bool founded_ = false;
  bool switched_ = false;
  std::optional<UnixMs> lost_after_;
};

}  // namespace

Outcome recover(const Plan& plan, RecovererPorts& ports) { return Recoverer(plan, ports).run(); }

std::string describe_loss(const Plan& plan, std::optional<UnixMs> kept) {
  // Another history may have parted from this one long before its end.
  if (!plan.from.empty()) {
    return fmt::format("All sales that the history of {} lacks are lost", plan.from);
  }
  if (!kept) return "Sales may be lost";
  return fmt::format(
      "Sales after {:%F %T} UTC may be lost, and so may all sales of events that have moved to the "
      "group since",
      fmt::gmtime(static_cast<time_t>(*kept / 1000)));
}

}  // namespace tessera::recovery
