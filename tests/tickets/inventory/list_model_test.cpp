// Random sales with waiting lists, against a plain reading of docs/waiting-list.md.
//
// The reference keeps its lists in vectors and searches them from the front. It sells through a
// twin group without lists, where it makes each offer as a direct hold, one millisecond at a time.
// The group under test gets the same time in leaps, and restarts now and then.
#include <map>
#include <random>

#include "tickets/inventory/rig.h"

namespace tessera::inventory {
namespace {

using namespace api;

constexpr EventId kListedTour = series_id(1, 0);
constexpr uint32_t kRowSeats = 7;
constexpr uint32_t kVenueSeats = 4 * 3 * kRowSeats;

// The second and the fourth section have one name. The first row of each is in a dearer tier.
Manifest mixed_venue(uint32_t max_per_buyer, UnixMs opens_at) {
  Manifest manifest = grid_manifest(4, 3, kRowSeats, 12);
  manifest.tiers.push_back({"front", 9000});
  for (Section& section : manifest.sections) section.rows[0].tier = 1;
  manifest.sections[3].name = manifest.sections[1].name;
  for (Row& row : manifest.sections[3].rows) row.label += "b";
  manifest.terms = {.max_per_buyer = max_per_buyer, .hold_ms = 40, .opens_at = opens_at};
  return manifest;
}

bool covers(const Best& best, SeatNumber seat) {
  const auto name_of = [](uint32_t section) { return section == 3 ? 1 : section; };
  const uint32_t row = seat / kRowSeats;
  return (!best.section || name_of(*best.section) == name_of(row / 3)) &&
         (!best.tier || *best.tier == (row % 3 == 0 ? 1 : 0));
}

// What a hold would get.
std::optional<Places> places_for(const Wanted& wanted, const SeatMap& map) {
  if (wanted.standing.count > 0) {
    if (map.pools[0].free < wanted.standing.count) return std::nullopt;
    return Places{{}, wanted.standing};
  }
  const uint32_t count = wanted.best.count;
  std::vector<SeatRun> stretches;
  std::vector<SeatNumber> free;
  for (SeatNumber seat = 0; seat < map.seat_count; ++seat) {
    if (state_of(map, seat) != SeatState::kFree || !covers(wanted.best, seat)) continue;
    if (seat % kRowSeats == 0 || free.empty() || free.back() != seat - 1)
      stretches.push_back({seat, 0});
    ++stretches.back().count;
    free.push_back(seat);
  }
  for (const bool strands : {false, true}) {
    for (const SeatRun run : stretches) {
      if (run.count >= count && (run.count == count + 1) == strands)
        return Places{{{run.first, count}}};
    }
  }
  if (!wanted.best.allow_split || free.size() < count) return std::nullopt;
  free.resize(count);
  return Places{runs_of(free)};
}

// It looks for the places in a copy of the map in which the holds have ended.
bool awaits(const Wanted& wanted, const Places& places, const SeatMap& map) {
  if (places_for(wanted, map)) return false;
  if (wanted.standing.count > 0) {
    return places.standing.count > 0 &&
           map.pools[0].free + map.pools[0].held >= wanted.standing.count;
  }
  return std::ranges::any_of(numbers_of(places.seats), [&](SeatNumber sought) {
    if (!covers(wanted.best, sought)) return false;
    SeatMap later = map;
    for (SeatNumber seat = 0; seat < map.seat_count; ++seat) {
      // A party that sits together must have this very seat, so it cannot use those far from it.
      const bool is_near = seat / kRowSeats == sought / kRowSeats &&
                           std::max(seat, sought) - std::min(seat, sought) < wanted.best.count;
      const bool is_free =
          state_of(map, seat) <= SeatState::kHeld && (is_near || wanted.best.allow_split);
      later.states[seat / 4] &= ~(3 << seat % 4 * 2);
      later.states[seat / 4] |= static_cast<int>(is_free ? SeatState::kFree : SeatState::kSold)
                                << seat % 4 * 2;
    }
    return places_for(wanted, later).has_value();
  });
}

Command hold_for(BuyerId buyer, const Wanted& wanted) {
  if (wanted.standing.count > 0) return HoldStanding{buyer, wanted.standing};
  const auto [count, section, tier, allow_split] = wanted.best;
  return HoldBest{buyer, count, section, tier, allow_split};
}

class ListSale {
 public:
  explicit ListSale(uint64_t seed) : random_(seed) {
    const bool is_tour = seed % 2 == 1;
    if (is_tour) {
      const Manifest tour = series_manifest({.max_per_buyer = 7, .hold_ms = 25});
      both(CreateEvent{pack(tour)}, kListedTour);
    }
    const UnixMs opens_at = kStart + 10 + below(150);
    for (const EventId id : is_tour ? std::vector{date_id(kListedTour, 1), date_id(kListedTour, 2)}
                                    : std::vector{kEvent}) {
      both(CreateEvent{pack(mixed_venue(seed % 3 == 0 ? 0 : 6, opens_at))}, id);
      EXPECT_EQ(real_.status(SetList{}, id), Status::kOk);
      lists_[id] = {.opens_at = opens_at,
                    .secret = HoldCipher(bytes_of("secret")).secret_of(id, kStart)};
    }
  }

  void step() {
    auto& [id, list] = *std::next(lists_.begin(), static_cast<int>(below(lists_.size())));
    const uint64_t roll = below(100);
    if (roll < 45) return join(id, list);
    if (roll < 50) return leave(id, list);
    if (roll < 58) return hold_directly(id, list);
    if (roll < 70) return use_a_hold();
    if (roll < 76) return operate(id, list);
    if (roll < 94) return pass_time(1 + below(roll < 90 ? 3 : 60));
    if (roll < 95) return real_.restart();
    if (roll < 96) return jump();
    compare(id, list);
  }

  void compare_all() {
    for (auto& [id, list] : lists_) compare(id, list);
  }

  std::map<Status, int> refusals;
  std::map<EntryState, int> states;
  int second_offers_put_off = 0;

 private:
  struct Waiter {
    ListEntry shown;
    uint64_t rank = 0;
    HoldId hold;
  };
  struct List {
    UnixMs opens_at = 0;
    DrawBytes secret{};
    bool drawn = false;
    uint32_t cap = 0;
    std::vector<Waiter> entries;
    std::vector<std::pair<BuyerId, HoldId>> offers;
  };

  uint64_t below(uint64_t bound) { return random_() % bound; }

  Result both(const Command& command, EventId id) {
    Result result = twin_.call(command, id);
    EXPECT_EQ(real_.call(command, id), result) << name_of(command);
    return result;
  }

  Wanted any_wish() {
    if (below(6) == 0) return {.standing = {0, static_cast<uint16_t>(1 + below(4))}};
    Wanted wanted{{.count = static_cast<uint16_t>(1 + below(below(8) == 0 ? 9 : 4))}};
    if (below(2) == 0) wanted.best.section = below(4);
    if (below(3) == 0) wanted.best.tier = below(2);
    wanted.best.allow_split = below(4) == 0;
    return wanted;
  }

  static Waiter* find(List& list, BuyerId buyer) {
    const auto found =
        std::ranges::find(list.entries, buyer, [](const Waiter& one) { return one.shown.buyer; });
    return found == list.entries.end() ? nullptr : &*found;
  }

  // In order.
  static std::vector<Waiter*> waiting_in(List& list) {
    std::vector<Waiter*> line;
    for (Waiter& one : list.entries) {
      if (one.shown.state == EntryState::kWaiting) line.push_back(&one);
    }
    std::ranges::sort(line, {},
                      [](const Waiter* one) { return std::pair(one->rank, one->shown.buyer); });
    return line;
  }

  ListEntry shown(EventId id, List& list, const Waiter& waiter) {
    ListEntry entry = waiter.shown;
    entry.revision = twin_.get<SeatMap>(ReadSeatMap{}, id).revision;
    if (entry.state == EntryState::kWaiting && list.drawn) {
      const auto told_apart = [&](uint64_t rank) { return entry.in_draw ? rank >> 48 : rank; };
      for (const Waiter* other : waiting_in(list))
        entry.position += told_apart(other->rank) <= told_apart(waiter.rank) ? 1 : 0;
    }
    if (entry.state != EntryState::kOffered) return entry;
    const Result hold = twin_.call(ReadHold{waiter.hold}, id);
    if (const auto* live = std::get_if<HoldInfo>(&hold)) {
      entry.hold = *live;
    } else if (const auto* bought = std::get_if<Purchased>(&hold)) {
      std::tie(entry.state, entry.order) = std::pair(EntryState::kPurchased, bought->order);
    } else if (const auto* refunded = std::get_if<OrderRefunded>(&hold)) {
      std::tie(entry.state, entry.order) = std::pair(EntryState::kPurchased, refunded->order);
    } else {
      entry.state =
          status_of(hold) == Status::kExpired ? EntryState::kExpired : EntryState::kReleased;
    }
    return entry;
  }

  Result expected_of_join(EventId id, List& list, BuyerId buyer, const Wanted& wanted) {
    Waiter* known = find(list, buyer);
    if (known != nullptr) {
      const ListEntry entry = shown(id, list, *known);
      if (entry.state == EntryState::kWaiting && entry.wanted == wanted) return entry;
      if (entry.state <= EntryState::kOffered) return Status::kAlreadyJoined;
    }
    const auto passes_limit = [&](EventId event) {
      const uint32_t limit =
          twin_.group().tenants().seats_of(event)->state().newest().terms.max_per_buyer;
      return limit != 0 &&
             twin_.get<BuyerInfo>(ReadBuyer{buyer}, event).places + wanted.count() > limit;
    };
    if (passes_limit(id)) return Status::kOverLimit;
    if (is_date(id) && passes_limit(kListedTour)) return Status::kOverSeriesLimit;
    Waiter& waiter = known != nullptr ? *known : list.entries.emplace_back();
    waiter = {{buyer, wanted, EntryState::kWaiting, !list.drawn},
              list.drawn ? (uint64_t{1} << 60) + ++arrivals_ : Draw(list.secret).lot_of(buyer)};
    return shown(id, list, waiter);
  }

  void join(EventId id, List& list) {
    const JoinList command{below(120), any_wish()};
    const Result result = real_.call(command, id);
    ++refusals[status_of(result)];
    EXPECT_EQ(result, expected_of_join(id, list, command.buyer, command.wanted));
  }

  void leave(EventId id, List& list) {
    const BuyerId buyer = below(120);
    const Result result = real_.call(LeaveList{buyer}, id);
    Waiter* const waiter = find(list, buyer);
    if (waiter == nullptr) {
      EXPECT_EQ(result, Result(Status::kNotJoined));
      return;
    }
    if (waiter->shown.state == EntryState::kWaiting) waiter->shown.state = EntryState::kLeft;
    if (waiter->shown.state == EntryState::kOffered) twin_.call(Release{waiter->hold}, id);
    EXPECT_EQ(result, Result(shown(id, list, *waiter)));
  }

  bool fits(List& list, const Waiter& waiter, const SeatMap& map) {
    const std::optional<Places> places = places_for(waiter.shown.wanted, map);
    if (!places) return false;
    const BuyerId buyer = waiter.shown.buyer;
    if (std::ranges::count(list.offers, buyer, &std::pair<BuyerId, HoldId>::first) == 0)
      return true;
    for (const Waiter* ahead : waiting_in(list)) {
      if (ahead == &waiter) return true;
      if (awaits(ahead->shown.wanted, *places, map)) break;
    }
    ++second_offers_put_off;
    return false;
  }

  bool is_wanted(EventId id, List& list, const std::optional<Places>& places) {
    if (!places || twin_.get<Availability>(ReadAvailability{}, id).sale != SaleState::kOpen)
      return false;
    const auto map = twin_.get<SeatMap>(ReadSeatMap{}, id);
    return std::ranges::any_of(waiting_in(list), [&](const Waiter* waiter) {
      const Wanted& wanted = waiter->shown.wanted;
      if (awaits(wanted, *places, map)) return true;
      if (!fits(list, *waiter, map)) return false;
      if (wanted.standing.count > 0) return places->standing.count > 0;
      return std::ranges::any_of(numbers_of(places->seats),
                                 [&](SeatNumber seat) { return covers(wanted.best, seat); });
    });
  }

  void hold_directly(EventId id, List& list) {
    const auto map = twin_.get<SeatMap>(ReadSeatMap{}, id);
    const BuyerId buyer = below(120);
    const Wanted wanted = any_wish();
    Command command = hold_for(buyer, wanted);
    std::optional<Places> places = places_for(wanted, map);
    EventId scope = id;
    if (below(2) == 0) {
      const SeatRuns seat{{static_cast<SeatNumber>(below(kVenueSeats)), 1}};
      places = state_of(map, seat[0].first) == SeatState::kFree ? std::optional(Places{seat})
                                                                : std::nullopt;
      command = HoldSeats{buyer, seat};
      if (is_date(id) && below(2) == 0) {
        command = HoldPackage{buyer, {{id, seat}}};
        scope = kListedTour;
      }
    }
    if (is_wanted(id, list, places)) {
      EXPECT_EQ(real_.status(command, scope), Status::kOthersWaiting);
      ++refusals[Status::kOthersWaiting];
    } else if (const Result result = both(command, scope); std::holds_alternative<Held>(result)) {
      holds_.emplace_back(scope, std::get<Held>(result).hold);
    }
  }

  void use_a_hold() {
    if (holds_.empty()) return;
    const auto [id, hold] = holds_[holds_.size() - 1 - below(std::min<size_t>(holds_.size(), 25))];
    const uint64_t roll = below(10);
    if (roll < 3) return void(both(Release{hold}, id));
    if (roll < 5) return void(both(Extend{hold, below(90)}, id));
    if (roll < 8) return void(both(Purchase{hold}, id));
    both(Refund{1 + below(1 + twin_.group().tenants().seats_of(id)->state().orders().count())}, id);
  }

  void operate(EventId id, List& list) {
    const EventId either = below(2) == 0 ? id : tenant_of(id);
    const auto section = static_cast<uint16_t>(below(4));
    switch (below(14)) {
      case 0:
        return void(both(Pause{}, either));
      case 1:
        return void(both(FreezeHolds{}, either));
      case 2:
        return void(both(Block{.areas = {{section}}, .pools = {0}}, id));
      case 3:
      case 4:
        return void(both(Unblock{.areas = {{0}, {1}, {2}}, .pools = {0}}, id));
      case 5:
        list.opens_at = twin_.now() + below(20);
        both(Amend{.opens_at = list.opens_at}, id);
        list.drawn |= twin_.now() >= list.opens_at;
        return;
      case 6:
      case 7:
        list.cap = below(2) == 0 ? 0 : 1 + below(12);
        return void(real_.call(SetList{list.cap}, id));
      case 8:
      case 9:
        return void(both(ThawHolds{}, either));
      default:
        both(Resume{}, either);
    }
  }

  uint32_t live_offers(EventId id, const List& list) {
    const Event& event = *twin_.group().tenants().seats_of(id);
    return std::ranges::count_if(list.offers, [&](const auto& offer) {
      const HoldNumber hold = event.hold_of(offer.second, twin_.group().tenants().cipher());
      return event.state().holds().find(hold) != kNoSlot;
    });
  }

  void run_round(EventId id, List& list) {
    if (twin_.get<Availability>(ReadAvailability{}, id).sale != SaleState::kOpen) return;
    for (int taken = 0; taken < 10 && (list.cap == 0 || live_offers(id, list) < list.cap);
         ++taken) {
      const auto map = twin_.get<SeatMap>(ReadSeatMap{}, id);
      const std::vector<Waiter*> line = waiting_in(list);
      const auto first =
          std::ranges::find_if(line, [&](const Waiter* one) { return fits(list, *one, map); });
      if (first == line.end()) return;
      ListEntry& entry = (*first)->shown;
      const Result result = twin_.call(hold_for(entry.buyer, entry.wanted), id);
      const auto* held = std::get_if<Held>(&result);
      entry.state = held != nullptr ? EntryState::kOffered : EntryState::kOverLimit;
      if (held == nullptr) continue;
      (*first)->hold = held->hold;
      list.offers.emplace_back(entry.buyer, held->hold);
      holds_.emplace_back(id, held->hold);
    }
  }

  void note_time() {
    for (auto& [id, list] : lists_) list.drawn |= twin_.now() >= list.opens_at;
  }

  void pass_time(uint64_t ms) {
    real_.wait(ms);
    for (; ms > 0; --ms) {
      twin_.wait(1);
      note_time();
      for (auto& [id, list] : lists_) run_round(id, list);
    }
  }

  void jump() {
    const bool back = below(2) == 0;
    const uint64_t ms = 1 + below(100);
    for (Rig* rig : {&real_, &twin_}) back ? rig->set_back(ms) : rig->set_forward(ms);
    note_time();
  }

  void compare(EventId id, List& list) {
    both(ReadSeatMap{}, id);
    const Cursor cursor = twin_.get<SeatMap>(ReadSeatMap{}, id).cursor;
    both(ReadChanges{cursor - std::min<Cursor>(cursor, 200)}, id);

    std::vector<ListEntry> entries;
    for (const Waiter& waiter : list.entries)
      ++states[entries.emplace_back(shown(id, list, waiter)).state];
    EXPECT_EQ(real_.get<EntryPage>(ExportList{}, id).entries, entries);

    std::vector<std::pair<BuyerId, HoldId>> offers;
    uint64_t next = 0;
    for (OfferPage page; !(page = real_.get<OfferPage>(ReadOffers{next, 50}, id)).offers.empty();) {
      for (const Offer& offer : page.offers) offers.emplace_back(offer.buyer, offer.hold);
      next = page.next;
    }
    EXPECT_EQ(offers, list.offers);
    const ListInfo info{static_cast<uint32_t>(entries.size()),
                        static_cast<uint32_t>(waiting_in(list).size()),
                        offers.size(),
                        live_offers(id, list),
                        list.cap,
                        next,
                        commitment_to(list.secret),
                        list.drawn ? std::optional(list.secret) : std::nullopt};
    EXPECT_EQ(real_.get<ListInfo>(ReadList{}, id), info);
  }

  std::mt19937_64 random_;
  Rig real_;
  Rig twin_;
  std::map<EventId, List> lists_;
  std::vector<std::pair<EventId, HoldId>> holds_;
  uint64_t arrivals_ = 0;
};

TEST(ListModel, RandomSalesAgreeWithTheManual) {
  std::map<Status, int> refusals;
  std::map<EntryState, int> states;
  int second_offers_put_off = 0;
  for (uint64_t seed = 0; seed < 36; ++seed) {
    ListSale sale(seed);
    for (int step = 0; step < 1200; ++step) {
      sale.step();
      ASSERT_FALSE(HasFailure()) << "seed " << seed << ", step " << step;
    }
    sale.compare_all();
    refusals.merge(sale.refusals);
    states.merge(sale.states);
    second_offers_put_off += sale.second_offers_put_off;
  }
  EXPECT_GT(second_offers_put_off, 0);
  EXPECT_EQ(states.size(), 7);
  for (const Status status : {Status::kAlreadyJoined, Status::kOverLimit, Status::kOverSeriesLimit,
                              Status::kOthersWaiting})
    EXPECT_TRUE(refusals.contains(status)) << name_of(status);
}

}  // namespace
}  // namespace tessera::inventory
