// When waiting lists have their rounds. By the rules each has one in every millisecond, so what it
// offers follows from the requests and their times alone, and not from how the entries fall. Here
// the rounds that could do nothing are left out, and the others run when an entry passes their
// time.
#include "tessera/tickets/inventory/list_rules.h"
#include "tessera/tickets/inventory/waiting_list.h"
#include "tessera/tickets/tenants/tenants.h"

namespace tessera::tenants {
namespace {

// The rounds of one millisecond take at most so many entries in all the dates of a series. That is
// about a fifth of the apply thread. Other events can be spread over groups, but dates cannot.
constexpr uint32_t kEntriesPerSeriesRound = 10 * api::kEntriesPerRound;

}  // namespace

void Show::set_round(std::optional<UnixMs> time) {
  if (round_) lane_->rounds.erase({*round_, id()});
  round_ = time;
  if (round_) lane_->rounds.emplace(*round_, id());
}

void Show::tend_list(UnixMs now) {
  if (dormant_) return;
  inventory::ListRules rules(*seats_, lane_->cipher, now);
  rules.draw_if_due();
  if (!seats_->list()->flushed()) enlist(unsaved_, lane_->unsaved);
  if (round_ && *round_ <= now + 1) return;
  const std::optional<UnixMs> next = rules.next_round();
  if (next && (!round_ || next < round_)) set_round(next);
}

UnixMs Tenants::time_of(api::EventId event, UnixMs now) const {
  return residence_of(event).shown({0, now}, format()).time;
}

void Tenants::run_rounds(UnixMs after, UnixMs now) {
  // By tenant: the time of its last round, and how many entries the rounds of that time took.
  absl::flat_hash_map<api::EventId, std::pair<UnixMs, uint32_t>> last_rounds;
  while (!lane_.rounds.empty() && lane_.rounds.begin()->first <= now) {
    const auto [time, id] = *lane_.rounds.begin();
    Show& show = show_of(id);
    // An event that has come from another group may be ahead of this one's time.
    const UnixMs first = time_of(id, after) + 1;
    if (time < first) {
      show.set_round(first);
      if (first > now) show.tend_list(now);  // Its draw needs no round.
      continue;
    }
    // In all events, since a date's offers depend on what buyers hold in the others.
    expire_holds(time);
    auto& [last_time, taken] = last_rounds[api::tenant_of(id)];
    if (std::exchange(last_time, time) != time) taken = 0;
    taken += inventory::ListRules(*show.seats_, lane_.cipher, time)
                 .make_offers(std::min(api::kEntriesPerRound, kEntriesPerSeriesRound - taken));
    show.set_round(std::nullopt);
    show.tend(time);
  }
}

void Tenants::reset_rounds() {
  for (const api::EventId id : events()) {
    Show& show = show_of(id);
    if (show.seats_->list() != nullptr && !show.dormant_) show.set_round(0);
  }
}

UnixMs Tenants::rounds_due_by() const {
  // A list's rounds of that time take under half a millisecond, so a whole tour may open at once.
  constexpr UnixMs kMostRoundsAtOnce = 20;
  if (lane_.rounds.empty()) return UINT64_MAX;
  return std::min(lane_.rounds.begin()->first, UINT64_MAX - kMostRoundsAtOnce) + kMostRoundsAtOnce;
}

bool Tenants::awaits_round(UnixMs now) {
  return std::ranges::any_of(lane_.rounds, [&](const Lane::Alarm& round) {
    const api::EventId id = round.second;
    return inventory::ListRules(*show_of(id).seats_, lane_.cipher, time_of(id, now)).awaits_round();
  });
}

}  // namespace tessera::tenants
