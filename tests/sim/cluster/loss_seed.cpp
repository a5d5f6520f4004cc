#include "sim/cluster/loss_seed.h"

#include "sim/cluster/box_office.h"
#include "sim/cluster/faults.h"
#include "sim/cluster/movers.h"
#include "sim/harness/violation.h"
#include "tessera/tickets/inventory/numbering.h"

namespace tessera::sim {
namespace {

// No promise bounds how long a settlement takes amid faults, but it must end once they have.
constexpr Duration kLossesSettleLimit = 40s;
constexpr size_t kMostCallsOpen = 100;

Settings draw_loss_settings(Random& random) {
  Settings settings;
  settings.max_datagram_bytes = random.one_of<size_t>({1472, 65507});
  settings.log_bytes = random.one_of({128 * kKiB, 512 * kKiB});
  return settings;
}

class LossStory {
 public:
  // Braces, so that the draws have an order.
  LossStory(Random& random, int verbosity, std::optional<size_t> replicas)
      : cluster_{random.next(), verbosity, draw_loss_settings(random),
                 random.one_of<size_t>({2, 3, 3, 4, 4}),
                 replicas.value_or(random.one_of<size_t>({3, 3, 3, 3, 3, 5}))},
        random_(cluster_.random()),
        chief_(cluster_, Cluster::kFirstClientIp, KeyKind::kOperator, cluster_.size()),
        movers_{cluster_,
                chief_,
                {.bytes_per_s = random_.one_of({100 * kKiB, 64 * kMiB}),
                 .piece_bytes = random_.one_of({2 * kKiB, 48 * kKiB}),
                 .patience = random_.one_of<Duration>({300ms, 1s, 3s})},
                {.balances = random_.chance(0.3), .above_per_s = 20}},
        fates_(cluster_.size()) {}

  Outcome play() {
    open();
    stir();
    for (const Instant end = cluster_.now() + random_.between(1s, 4s); cluster_.now() < end;) {
      act();
      cluster_.run_for(random_.skewed(10ms, 300ms));
    }
    if (losses_ == 0) lose(draw_group());
    cluster_.run_for(random_.between(0s, 2s));
    finish();
    return {std::nullopt, office_.calls(), cluster_.fabric().fingerprint()};
  }

 private:
  struct Fate {
    Duration clock_error{};
    std::vector<Cluster::Remains> checkpoints;  // Of all its generations, oldest first.
    bool is_down = false;                       // Its recovery is yet to come.
    bool retires = false;
  };

  GroupId draw_group() { return static_cast<GroupId>(random_.below(cluster_.size())); }

  void open() {
    latecomer_.set_news_delay(1h);
    movers_.set_news_delay(random_.one_of<Duration>({0ms, 300ms, 3s}));
    Weather& weather = cluster_.fabric().weather();
    weather.delay = random_.one_of<Duration>({30us, 500us, 1500us});
    weather.loss = random_.one_of({0.0, 0.01, 0.03});
    weather.duplicate = weather.reorder = random_.one_of({0.0, 0.02});
    for (const GroupId id : cluster_.running()) {
      fates_[id].clock_error = random_.between(0ms, 600ms) - 300ms;
      set_clocks(id);
    }
    keep_checkpoints();
    if (cluster_.size() > 2 && random_.chance(0.5)) open_bystander();
    const size_t events = office_.events().size() + random_.between(2, 5);
    while (reserved_.size() < events)
      create({.group = draw_group(), .is_series = random_.chance(0.2)});
    cluster_.run_until("the events' creation", kLossesSettleLimit, [&] {
      return office_.events().size() == events &&
             std::ranges::none_of(fates_,
                                  [](const Fate& fate) { return fate.checkpoints.empty(); });
    });
    cluster_.repeat(random_.one_of<Duration>({10ms, 30ms}), [this] {
      if (buying_ && office_.open() < kMostCallsOpen) shop(random_.element(office_.events()));
      return buying_;
    });
  }

  // A group that no fault strikes. Its event must sell throughout.
  void open_bystander() {
    bystander_ = random_.between(1, cluster_.size() - 1);
    faults_.spare(*bystander_);
    create({.group = bystander_});
    cluster_.run_until("its creation", kLossesSettleLimit,
                       [&] { return !office_.events().empty(); });
    office_.order(steady_ = office_.events().front(), api::PinEvent{});
    cluster_.run_until("its pin", kLossesSettleLimit, [&] { return office_.open() == 0; });
    office_.expect_answers(steady_, 1s);
    cluster_.repeat(100ms, [this] {
      if (buying_) office_.buy(steady_);
      return buying_;
    });
  }

  void set_clocks(GroupId id) {
    for (Node& node : cluster_.group(id).nodes) node.set_clock_error(fates_[id].clock_error);
  }

  void keep_checkpoints() {
    cluster_.repeat(random_.one_of<Duration>({20ms, 100ms}), [this] {
      for (const GroupId id : cluster_.running()) {
        Node* const node = cluster_.group(id).leader();
        if (node == nullptr) continue;
        if (const auto state = node->checkpoint(); state->meta())
          fates_[id].checkpoints.push_back({&cluster_.group(id), state});
        node->tell([](replica::Replica& replica) { replica.checkpoint([] {}); });
      }
      return buying_;
    });
  }

  void stir() {
    movers_.set_lateness(random_.one_of({0.0, 0.1, 0.3}));
    movers_.set_linger(random_.one_of<Duration>({0ms, 100ms, 2s}));
    const double faults = random_.one_of({0.0, 0.02, 0.06});
    const double losses = random_.one_of({0.0, 0.02, 0.1});
    movers_.watch([this, faults, losses](const moves::Step& step, GroupId from, GroupId to) {
      cluster_.scheduler().trace(2, "step {} from group {} to {}", step.index(), from, to);
      // Each round of a settlement has many of these, and begins again after a fault.
      const bool is_common = std::holds_alternative<moves::Bar>(step);
      faults_.aim_at(step, from, to, is_common ? faults / 4 : faults);
      if (!random_.chance(is_common ? losses / 8 : losses)) return;
      cluster_.scheduler().after(random_.skewed(0us, 20ms),
                                 [this, victim = random_.one_of({from, to})] { lose(victim); });
    });
  }

  void create(api::ReserveEvent event) {
    event.name = fmt::format("show {}", reserved_.size());
    office_.create(reserved_.emplace_back(std::move(event)));
  }

  void shop(api::EventId event) { random_.chance(0.1) ? office_.amend(event) : office_.buy(event); }

  // The group stops, or is merely cut off from its operator, and is recovered a little later.
  void lose(GroupId id) {
    Fate& fate = fates_[id];
    // `tessera recover` refuses a group that has closed.
    if (!buying_ || losses_ == most_losses_ || id == bystander_ || fate.is_down ||
        cluster_.group(id).state >= api::GroupState::kClosed) {
      return;
    }
    ++losses_;
    fate.is_down = true;
    const bool stops = fate.retires || random_.chance(0.6);
    if (stops) faults_.black_out(id);
    const size_t back = random_.skewed(0, fate.checkpoints.size() - 1);
    cluster_.scheduler().after(
        stops ? random_.skewed(0ms, 1s) : 0ms,
        [this, remains = fate.checkpoints.rbegin()[static_cast<ptrdiff_t>(back)]] {
          recover(remains);
        });
  }

  void recover(const Cluster::Remains& remains) {
    const GroupId id = remains.of->id;
    // Known issue 76: each series takes up a second of the clock's numbers.
    const UnixMs clock = true_time(cluster_.now() + fates_[id].clock_error);
    if (id == api::kHeir &&
        office_.newest_series() >= inventory::count_by_clock(clock, inventory::kSlowLeapPerMs))
      return cluster_.scheduler().after(100ms, [this, remains] { recover(remains); });
    fates_[id].is_down = false;
    if (cluster_.group(id).state >= api::GroupState::kClosed) return restart(id);
    // Known issue 15: a settler can take old machines for their group, if neither that group nor a
    // third one can say that they were given up.
    const auto remembers = [&](GroupId other) {
      return other != id && cluster_.group(other).generation == Generation{} &&
             !fates_[other].is_down && !fates_[other].retires;
    };
    const auto is_unheard = [&](GroupId other) {
      return other != id && cluster_.group(other).generation != Generation{} &&
             !cluster_.is_heard(other);
    };
    if (std::ranges::none_of(cluster_.running(), remembers) &&
        std::ranges::any_of(cluster_.running(), is_unheard)) {
      stop_old_machines();
    }
    former_.push_back(&cluster_.group(id));
    cluster_.recover(remains);
    set_clocks(id);
    for (const api::EventId event : former_.back()->selling) {
      const Operation move = operation_on(event, api::MoveEvent{draw_group()});
      cluster_.scheduler().after(random_.between(0ms, 1500ms), [this, move] {
        if (buying_) latecomer_.call(move, 1s, [](const channel::Completion&) {});
      });
    }
  }

  void stop_old_machines() {
    for (Cluster::Group* old : former_) {
      for (Node& node : old->nodes) node.cut_power();
    }
  }

  void restart(GroupId id) {
    if (cluster_.group(id).retired) return;
    for (Node& node : cluster_.group(id).nodes) node.start();
  }

  void retire(GroupId id) {
    if (id == api::kHeir || id == bystander_ || fates_[id].is_down ||
        cluster_.group(id).generation != Generation{} || std::exchange(fates_[id].retires, true)) {
      return;
    }
    cluster_.scheduler().trace(1, "group {} is to retire", id);
    chief_.insist(api::group_scope(id), api::SetGroupState{api::GroupState::kRetiring});
  }

  void switch_off_retired_groups() {
    for (const GroupId id : cluster_.running()) {
      if (cluster_.group(id).state == api::GroupState::kRetired) cluster_.switch_off(id);
    }
    chief_.reread_file();
  }

  void act() {
    if (random_.chance(0.3)) switch_off_retired_groups();
    const GroupId group = draw_group();
    const api::EventId event = random_.element(office_.events());
    switch (random_.below(24)) {
      case 0:
        return faults_.strike(group);
      case 1:
        lose(draw_group());
        [[fallthrough]];
      case 2:
        return lose(group);
      case 3:
      case 4:
        if (api::in_series(event)) return create({.series = api::tenant_of(event)});
        return create({.group = group, .is_series = random_.chance(0.2)});
      case 5:
        return office_.create(random_.element(reserved_));
      case 6:
        if (event != steady_) office_.archive(event);
        return;
      case 7:  // A backup, for which the group keeps the copies that events leave behind.
        return chief_.insist(api::group_scope(group), api::KeepForBackup{1, 2000});
      case 8:
        if (random_.chance(0.4)) retire(group);
        return;
      default:
        if (event != steady_) office_.order(api::tenant_of(event), api::MoveEvent{group});
    }
  }

  bool is_at_rest() {
    return std::ranges::all_of(cluster_.running(), [this](GroupId id) {
      moves::Custody* custody = cluster_.group(id).newest_state();
      if (fates_[id].is_down || custody == nullptr) return false;
      const moves::Agenda agenda = custody->agenda();
      return !agenda.unsettled && agenda.transits.empty() &&
             (agenda.state == api::GroupState::kOpen || agenda.state == api::GroupState::kRetired);
    });
  }

  // It lists each event that is on sale with its group, unless it has that as archived.
  bool catalogue_agrees() {
    moves::Custody* custody = cluster_.group(api::kHeir).newest_state();
    if (custody == nullptr) return false;
    const auto listings = custody->holdings().catalogue.listings();
    return std::ranges::all_of(office_.events(), [&](api::EventId event) {
      if (ledger_.surviving(event).empty()) return true;
      const auto found = std::ranges::find(listings, event, &inventory::Catalogue::Listing::event);
      // Known issue 85.
      if (found == listings.end()) return api::is_date(event) && office_.straddles_a_loss(event);
      return found->retired || found->group == cluster_.seller_of(event);
    });
  }

  bool replicas_agree() {
    return std::ranges::all_of(cluster_.running(), [this](GroupId id) {
      Cluster::Group& group = cluster_.group(id);
      return std::ranges::all_of(group.nodes, [&](Node& node) {
        if (node.report().applied != group.oracle.applied()) return false;
        group.oracle.reached_state(group.oracle.applied(), node.machine().state_digest());
        return true;
      });
    });
  }

  void finish() {
    buying_ = false;
    cluster_.run_until("the recoveries", kLossesSettleLimit,
                       [this] { return std::ranges::none_of(fates_, &Fate::is_down); });
    faults_.heal();
    movers_.set_lateness(0);
    cluster_.run_until("the settlements", kLossesSettleLimit,
                       [this] { return office_.open() == 0 && is_at_rest(); });
    stop_old_machines();
    switch_off_retired_groups();
    office_.audit(kLossesSettleLimit);
    office_.await_feed(kLossesSettleLimit);
    cluster_.run_until("the catalogue's news", kLossesSettleLimit,
                       [this] { return catalogue_agrees(); });
    cluster_.run_until("the replicas' agreement", kLossesSettleLimit,
                       [this] { return replicas_agree(); });
  }

  Cluster cluster_;
  Random& random_;
  Caller chief_;  // The operator.
  // An operator who hears of no recovery, and so has old machines move their events.
  Caller latecomer_{cluster_, Cluster::kFirstClientIp + 4, KeyKind::kOperator, cluster_.size()};
  Ledger ledger_{cluster_};
  BoxOffice office_{cluster_, ledger_};
  Movers movers_;
  Faults faults_{cluster_};
  std::vector<Fate> fates_;
  std::vector<Cluster::Group*> former_;
  std::vector<api::ReserveEvent> reserved_;
  std::optional<GroupId> bystander_;
  api::EventId steady_ = 0;
  size_t most_losses_ = random_.one_of<size_t>({1, 2, 2, 3, 5});
  size_t losses_ = 0;
  bool buying_ = true;
};

}  // namespace

Outcome run_loss_seed(uint64_t seed, int verbosity, std::optional<size_t> replicas) {
  Random random(seed);
  try {
    return LossStory(random, verbosity, replicas).play();
  } catch (const std::exception& error) {
    return {error.what()};
  }
}

}  // namespace tessera::sim
