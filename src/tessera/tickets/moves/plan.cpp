#include "tessera/tickets/moves/plan.h"

namespace tessera::moves {
namespace {

using api::Fate;
using Stakes = std::span<const Stake>;

// More attempts to move one event than a lost part can have had.
constexpr uint64_t kEpochLeap = uint64_t{1} << 16;
// Room for the leaps of all the rounds and settlers that follow one loss.
constexpr uint64_t kEpochsPerLoss = 64 * kEpochLeap;

// It passes the epochs of earlier settlements, even if a later loss has left no stake that shows
// them: each loss raises the upper half of its group's generation.
uint64_t least_epoch_after(std::span<const api::Loss> losses) {
  uint64_t sum = 0;
  for (const api::Loss& loss : losses) sum += number(loss.generation) >> 32;
  return sum * kEpochsPerLoss;
}

// Where a stake says that its event is. Of two words, that with the higher epoch is the later.
struct Word {
  uint64_t epoch = 0;
  bool at_rest = false;  // The group says it of itself, and is not about to give the event up.
  GroupId group = 0;
  auto operator<=>(const Word&) const = default;
};

bool has_event(const Stake& stake) { return stake.kind >= Stake::kAwaited; }

Word word_of(const Stake& stake) {
  if (!has_event(stake)) return {stake.epoch, false, stake.peer};
  return {stake.epoch, stake.stay != Stay::kFrozen, stake.group};
}

// Null if the group has none. The catalogue's is not group 0's.
const Stake* stake_of(Stakes stakes, GroupId group) {
  const auto found = std::ranges::find_if(stakes, [&](const Stake& stake) {
    return stake.kind != Stake::kListed && stake.group == group;
  });
  return found != stakes.end() ? &*found : nullptr;
}

const Stake* listing_in(Stakes stakes) {
  const auto found = std::ranges::find(stakes, Stake::kListed, &Stake::kind);
  return found != stakes.end() ? &*found : nullptr;
}

// Takes the stakes of the first event off the list.
Stakes take_event(Stakes& stakes) {
  const auto end = std::ranges::find_if(
      stakes, [&](const Stake& stake) { return stake.event != stakes.front().event; });
  const Stakes taken(stakes.begin(), end);
  stakes = stakes.subspan(taken.size());
  return taken;
}

class Planner {
 public:
  Planner(GroupId own, const Survey& survey, uint64_t epoch)
      : own_(own), survey_(survey), plan_{.epoch = epoch} {}

  // `events` has the stakes of the tenant itself, and then those of each date.
  void add_tenant(std::span<const Stakes> events) {
    const std::vector<Stake> stakes = without_dead_ends(events.front());
    std::optional<Place> place = living_place(stakes);
    if (!place) place = find_home(stakes);
    if (!place) return;
    if (place->copy != nullptr && !place->archived &&
        (place->revival != nullptr || place->group == own_))
      compare_with_catalogue(events, *place);
    remind_birthplace(stakes, *place);
    redirect(stakes, *place);
    // Otherwise group 0's own settler will see what this one has done.
    if (own_ == api::kHeir || !is_unsettled(api::kHeir)) relist(events, *place);
  }

  Plan finish(api::EventId newest) && {
    if (reads_again_) return std::move(plan_);
    Reopen& step = plan_.reopen.emplace(Reopen{plan_.epoch, newest, survey_.given_up});
    if (own_ != api::kHeir) return std::move(plan_);
    step.group_count = survey_.count;
    step.retired = survey_.retired;
    for (const auto& [group, answer] : survey_.groups) {
      const Survey::Member member = answer.value_or(Survey::Member{});
      (member.closed ? step.retired : member.waits ? step.waiting : step.open).push_back(group);
    }
    return std::move(plan_);
  }

 private:
  // Where a tenant is, once any revival has been taken.
  struct Place {
    GroupId group = 0;
    uint64_t epoch = 0;
    uint64_t entered = 0;
    bool archived = false;
    const Stake* copy = nullptr;  // The newest, unless it moved on between two groups' answers.
    Revival* revival = nullptr;
  };

  [[nodiscard]] std::optional<Survey::Member> member(GroupId group) const {
    const auto found = survey_.groups.find(group);
    return found != survey_.groups.end() ? found->second : std::nullopt;
  }
  [[nodiscard]] bool is_unsettled(GroupId group) const {
    return member(group).value_or(Survey::Member{}).unsettled;
  }
  // Whether what the group has will go on being answered for. What a closed group has told group 0
  // may be lost, and it does not tell it twice.
  [[nodiscard]] bool lasts(GroupId group) const {
    const std::optional<Survey::Member> found = member(group);
    return found && !(found->closed && is_unsettled(api::kHeir));
  }
  // Whether it has every event that it was given, or knows where that went.
  [[nodiscard]] bool is_sound(GroupId group) const { return lasts(group) && !is_unsettled(group); }

  // An unsettled group's records are from before the bars. If one names a sound group that knows
  // less, that group has lost the event and settled without this record. The trail then ends here.
  [[nodiscard]] std::vector<Stake> without_dead_ends(Stakes stakes) const {
    std::vector<Stake> mended(stakes.begin(), stakes.end());
    for (Stake& stake : mended) {
      const GroupId author = stake.kind == Stake::kListed ? api::kHeir : stake.group;
      if (has_event(stake) || stake.epoch == 0 || !is_unsettled(author) || !is_sound(stake.peer))
        continue;
      const Stake* there = stake_of(stakes, stake.peer);
      if (there == nullptr || (!has_event(*there) && there->epoch < stake.epoch))
        stake.peer = author;
    }
    return mended;
  }

  [[nodiscard]] Word last_word(Stakes stakes) const {
    Word last = word_of(stakes.front());
    for (const Stake& stake : stakes) {
      // Nothing arrives any more from an unsettled group, but it may from any other.
      const bool may_arrive = stake.stay == Stay::kFrozen && !is_unsettled(stake.group);
      last = std::max(last, may_arrive ? Word{stake.epoch + 1, false, stake.peer} : word_of(stake));
    }
    return last;
  }

  [[nodiscard]] const Stake* seller_in(Stakes stakes) const {
    const auto found = std::ranges::find_if(stakes, [&](const Stake& stake) {
      return stake.kind == Stake::kWhole && stake.stay == Stay::kHere && is_sound(stake.group);
    });
    return found != stakes.end() ? &*found : nullptr;
  }

  // Empty if the trail ends in a group that has lost the event.
  [[nodiscard]] std::optional<Place> living_place(Stakes stakes) const {
    const Word last = last_word(stakes);
    const bool rests = last.at_rest && lasts(last.group) && seller_in(stakes) == nullptr;
    if (!rests && !is_sound(last.group)) return std::nullopt;
    const Word known = word_of(*std::ranges::max_element(stakes, {}, word_of));
    const uint64_t entered = std::ranges::max_element(stakes, {}, &Stake::entered)->entered;
    const Stake& best = best_of(stakes);
    const bool archived = best.kind == Stake::kArchived;
    const bool is_newest = has_event(best) && (archived || best.epoch >= entered);
    return Place{known.group, known.epoch, entered, archived, is_newest ? &best : nullptr};
  }

  // For an event without a living place. Empty if it is merely reserved.
  std::optional<Place> find_home(Stakes stakes) {
    const Stake* seller = seller_in(stakes);
    const Stake& best = seller != nullptr ? *seller : best_of(stakes);
    if (has_event(best)) {
      if (best.kind == Stake::kWhole && seller == nullptr) report(best, Fate::kOlderCopy);
      Place place = revive(stakes, lasts(best.group) ? best.group : api::kHeir,
                           best.kind == Stake::kArchived);
      place.copy = &best;
      return place;
    }
    const GroupId named = last_word(stakes).group;
    const GroupId home = lasts(named) ? named : api::kHeir;
    // Otherwise no loss is to blame.
    if (!is_unsettled(home)) return std::nullopt;
    const bool was_archived = std::ranges::any_of(stakes, &Stake::retired);
    if (!was_archived && std::ranges::none_of(stakes, &Stake::moved)) {
      if (home == own_) plan_.findings.push_back({best.event, Fate::kNotCreated, home});
      return std::nullopt;
    }
    if (!was_archived) plan_.findings.push_back({best.event, Fate::kLost, home});
    return revive(stakes, home, /*archived=*/true);
  }

  Place revive(Stakes stakes, GroupId home, bool archived) {
    const api::EventId event = stakes.front().event;
    Revival revival{event, tenants::birth_residence(event, home).stay, 0, archived};
    if (const Stake* there = stake_of(stakes, home)) {
      revival.stay = there->stay;
      revival.epoch = there->epoch;
    }
    return {.group = home,
            .epoch = plan_.epoch,
            .entered = plan_.epoch,
            .archived = archived,
            .revival = &plan_.revivals[home].emplace_back(std::move(revival))};
  }

  void report(const Stake& stake, Fate fate) {
    plan_.findings.push_back({stake.event, fate, stake.group});
  }

  // For a copy that may be out of date. The catalogue shows the creations and archivings since.
  void compare_with_catalogue(std::span<const Stakes> events, Place& place) {
    const Stake* copy = place.copy;
    for (const Stakes stakes : events) {
      const Stake* listing = listing_in(stakes);
      if (listing == nullptr) continue;
      const Stake* kept = stake_of(stakes, copy->group);
      if (!listing->retired && (kept == nullptr || kept->kind == Stake::kAwaited))
        plan_.findings.push_back({listing->event, Fate::kNotCreated, copy->group});
      if (!listing->retired || kept == nullptr || kept->kind != Stake::kWhole) continue;
      report(*kept, Fate::kPaused);
      if (place.revival == nullptr) place = revive(events.front(), copy->group, false);
      place.copy = copy;
      place.revival->paused.push_back(kept->event);
    }
  }

  // Otherwise it would deny the event to callers, and create it a second time.
  void remind_birthplace(Stakes stakes, const Place& place) {
    const api::EventId event = stakes.front().event;
    const GroupId birthplace = api::group_of(event);
    const Survey::Member there = member(birthplace).value_or(Survey::Member{.closed = true});
    if (place.group == own_ && place.copy != nullptr && there == Survey::Member{} &&
        stake_of(stakes, birthplace) == nullptr) {
      plan_.reminders[birthplace].push_back({event, own_, plan_.epoch, place.entered});
    }
  }

  void redirect(Stakes stakes, const Place& place) {
    const api::EventId event = stakes.front().event;
    const Stake* own = stake_of(stakes, own_);
    // Callers or a frozen copy's group may ask here. The heir is asked in place of retired groups.
    const bool is_asked = own != nullptr || own_ == api::group_of(event) || own_ == api::kHeir ||
                          std::ranges::count(stakes, own_, &Stake::peer) > 0;
    if (!is_asked || place.group == own_ || std::ranges::none_of(stakes, &Stake::moved) ||
        (own != nullptr && (own->epoch >= place.epoch || own->kind == Stake::kArchived))) {
      return;
    }
    if (own != nullptr && own->kind == Stake::kWhole && place.revival == nullptr && !place.archived)
      plan_.findings.push_back({event, Fate::kMovedOn, place.group});
    plan_.redirections.push_back({event, place.group, place.epoch, place.entered});
  }

  void relist(std::span<const Stakes> events, const Place& place) {
    const Stakes tenant = events.front();
    const bool moved = place.revival != nullptr || std::ranges::any_of(tenant, &Stake::moved);
    if (own_ == api::kHeir && place.copy == nullptr && !place.archived && moved)
      reads_again_ |= listing_in(tenant) == nullptr || api::is_series(tenant.front().event);
    for (const Stakes stakes : events) {
      const Stake* listing = listing_in(stakes);
      const Stake* kept = place.copy != nullptr ? stake_of(stakes, place.copy->group) : nullptr;
      Relisting next{stakes.front().event, place.group, moved ? place.epoch : 0,
                     place.archived || (kept != nullptr && kept->kind == Stake::kArchived)};
      if (listing != nullptr) {
        if (listing->epoch >= next.epoch && (listing->retired || !next.archived)) continue;
      } else {
        // Any other may have been created since the catalogue was read.
        const bool stands_still =
            own_ == api::kHeir || place.group == own_ || place.revival != nullptr;
        if (next.archived || kept == nullptr || !kept->digest || !stands_still) continue;
        next.digest = kept->digest;
        plan_.findings.push_back({next.event, Fate::kUnnamed, place.group});
      }
      plan_.relistings.push_back(next);
    }
  }

  GroupId own_;
  const Survey& survey_;
  Plan plan_;
  bool reads_again_ = false;
};

}  // namespace

Plan plan_settlement(GroupId own, const Survey& survey, std::vector<Stake> stakes) {
  uint64_t epoch = least_epoch_after(survey.losses);
  api::EventId newest = 0;
  for (const Stake& stake : stakes) {
    epoch = std::max(epoch, stake.epoch + kEpochLeap);
    if (!api::in_series(stake.event)) newest = std::max(newest, stake.event);
  }
  std::ranges::sort(stakes, {},
                    [](const Stake& stake) { return std::pair(stake.event, stake.group); });
  Planner planner(own, survey, epoch);
  std::vector<Stakes> events;
  for (Stakes rest = stakes; !rest.empty() && !TESSERA_PLANTED("no_rule");) {
    const api::EventId tenant = api::tenant_of(rest.front().event);
    events.clear();
    while (!rest.empty() && api::tenant_of(rest.front().event) == tenant)
      events.push_back(take_event(rest));
    if (events.front().front().event == tenant) planner.add_tenant(events);
  }
  return std::move(planner).finish(newest);
}

}  // namespace tessera::moves
