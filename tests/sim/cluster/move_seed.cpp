#include "sim/cluster/move_seed.h"

#include "sim/cluster/backups.h"
#include "sim/cluster/faults.h"
#include "sim/cluster/movers.h"
#include "sim/cluster/promoters.h"
#include "sim/cluster/warehouse.h"
#include "sim/harness/clock_faults.h"
#include "sim/harness/violation.h"
#include "tessera/tickets/inventory/catalogue.h"

namespace tessera::sim {
namespace {

bool has_series(Plot plot) {
  return plot == Plot::kSeries || plot == Plot::kCancellations || plot == Plot::kFeed;
}

// No promise bounds how long an interrupted move takes, but it must end.
constexpr Duration kMovesSettleLimit = 40s;

Settings draw_move_settings(Random& random) {
  Settings settings;
  settings.max_datagram_bytes = random.one_of<size_t>({1472, 8972, 65507});
  settings.retained_bytes = random.one_of({16 * kKiB, 256 * kMiB});
  settings.log_bytes = random.one_of({64 * kKiB, 128 * kKiB, 512 * kKiB});
  settings.catch_up_entries = random.one_of<size_t>({32, 512});
  return settings;
}

Weather draw_move_weather(Random& random) {
  Weather weather;
  weather.delay = random.one_of<Duration>({30us, 500us, 1500us});
  weather.jitter = random.skewed(0us, weather.delay);
  weather.loss = random.one_of({0.0, 0.01, 0.01, 0.05});
  weather.duplicate = random.one_of({0.0, 0.02});
  weather.reorder = random.one_of({0.0, 0.1});
  weather.replay = random.one_of({0.0, 0.002});
  return weather;
}

// Mostly tiny, so that a small event takes many pieces and rounds.
moves::MoveLimits draw_limits(Random& random) {
  return {.bytes_per_s = random.one_of({100 * kKiB, kMiB, 64 * kMiB}),
          .window_bytes = random.one_of({8 * kKiB, 2 * kMiB}),
          .piece_bytes = random.one_of({size_t{300}, 2 * kKiB, 48 * kKiB}),
          .moves = random.one_of<size_t>({1, 8}),
          .patience = random.one_of<Duration>({300ms, 1s})};
}

size_t draw_groups(Random& random, Plot plot) {
  if (plot == Plot::kNewcomers) return random.one_of<size_t>({3, 4});
  return plot == Plot::kTour ? random.one_of<size_t>({4, 4, 5})
                             : random.one_of<size_t>({2, 3, 3, 3, 4});
}

class Story {
 public:
  // Braces, so that the draws have an order.
  Story(Random& random, int verbosity, Plot plot, uint8_t format, bool lists)
      : cluster_{random.next(),
                 verbosity,
                 draw_move_settings(random),
                 draw_groups(random, plot),
                 random.one_of<size_t>({3, 3, 3, 3, 5}),
                 format},
        random_(cluster_.random()),
        chief_(cluster_, Cluster::kFirstClientIp, KeyKind::kOperator, cluster_.size()),
        // Sometimes the last group has just joined.
        old_groups_(cluster_.size() - (plot != Plot::kNewcomers && random_.chance(0.3) ? 1 : 0)),
        founders_(old_groups_ - (plot == Plot::kNewcomers ? random_.between(1, 2) : 0)),
        audience_(cluster_, {.callers = random_.between(2, 4),
                             .calls_per_s = random_.one_of({50.0, 150.0, 400.0}),
                             .most_payload_bytes = random_.one_of({size_t{64}, kKiB}),
                             .patience = random_.one_of<Duration>({400ms, 2s, 1h}),
                             .hold_time = random_.one_of({200ms, 2000ms}),
                             .groups_in_old_file = old_groups_,
                             .adds_seats = format > 3,
                             .changes_orders = has_series(plot),
                             .cancels = plot == Plot::kCancellations || plot == Plot::kFeed,
                             .lists = lists}),
        movers_{cluster_,
                chief_,
                draw_limits(random_),
                {.balances = random_.chance(0.5), .above_per_s = 20}},
        backups_(cluster_, chief_, audience_),
        faults_(cluster_),
        plot_(plot) {}

  Outcome play() {
    if (plot_ == Plot::kNewcomers) keep_newcomers_away();
    open();
    if (plot_ == Plot::kFeed) backups_.show_to(warehouse_.emplace(cluster_, chief_));
    stir();
    for (const GroupId id : away_) bring_in(id);
    if (plot_ == Plot::kUpgrade) plan_switches();
    if (plot_ == Plot::kSeasons) {
      for (const char* name : {"gala", "play"})
        promoters_.emplace_back(cluster_, chief_, name).start();
    }
    plot_ == Plot::kTour ? tour() : rage();
    settle();
    return {std::nullopt, audience_.history().size(), cluster_.fabric().fingerprint()};
  }

 private:
  void open() {
    cluster_.fabric().weather() = draw_move_weather(random_);
    for (const GroupId id : cluster_.running()) {
      const Duration error = random_.between(0ms, 600ms) - 300ms;
      const auto checkpoint_time = random_.one_of<Duration>({5ms, 5ms, 200ms});
      for (Node& node : cluster_.group(id).nodes) {
        node.set_clock_error(error);
        node.paces().state.most = checkpoint_time;
      }
    }
    const size_t events = random_.between(1, 4);
    for (size_t event = 0; event < events; ++event) {
      reserve(event, random_.below(founders_), [this](api::EventId id) { audience_.create(id); });
    }
    // This one is never sold, so that it can be archived at any moment.
    reserve(events, random_.below(founders_), [this](api::EventId id) {
      chief_.insist(id, decode<api::Command>(Tickets::creation(1s).command).value(),
                    [this, id](const std::optional<api::Result>&, Stamp) { doomed_ = id; });
    });
    cluster_.run_until("the events' creation", kMovesSettleLimit,
                       [&] { return audience_.events().size() == events && doomed_ != 0; });
    if (has_series(plot_)) open_series();
    audience_.set_buying(true);
    cluster_.run_for(random_.between(0ms, 400ms));
  }

  void open_series() {
    const size_t events = audience_.events().size();
    chief_.insist(api::kCatalogue,
                  api::ReserveEvent{.name = "series",
                                    .group = static_cast<GroupId>(random_.below(founders_)),
                                    .group_count = old_groups_,
                                    .is_series = true},
                  [this](const std::optional<api::Result>& result, Stamp) {
                    audience_.create(series_ = std::get<api::EventEntry>(result.value()).event);
                  });
    cluster_.run_until("the series' creation", kMovesSettleLimit,
                       [&] { return audience_.events().size() > events; });
    for (int dates = 0; dates < 2; ++dates) add_date(/*sells=*/true);
  }

  // One that does not sell is archived a little later.
  void add_date(bool sells) {
    ++orders_open_;
    chief_.insist(api::kCatalogue,
                  api::ReserveEvent{.name = fmt::format("date {}", ++dates_), .series = series_},
                  [this, sells](const std::optional<api::Result>& result, Stamp) {
                    const api::EventId date = std::get<api::EventEntry>(result.value()).event;
                    --orders_open_;
                    sells ? audience_.create(date) : audience_.create_and_archive(date);
                  });
  }

  void reserve(size_t number, GroupId group, const std::function<void(api::EventId)>& then) {
    ++orders_open_;
    chief_.insist(api::kCatalogue,
                  api::ReserveEvent{
                      .name = std::to_string(number), .group = group, .group_count = old_groups_},
                  [this, then, group](const std::optional<api::Result>& result, Stamp) {
                    --orders_open_;
                    if (group >= founders_ && result == api::Result{api::Status::kGroupClosed})
                      return;
                    then(std::get<api::EventEntry>(result.value()).event);
                  });
  }

  void stir() {
    movers_.set_lateness(random_.one_of({0.0, 0.1, 0.5}));
    movers_.set_linger(random_.one_of<Duration>({0ms, 100ms, 2s}));
    // A tour needs its moves to end.
    const double chance = random_.one_of({0.03, 0.1, 0.3}) / (plot_ == Plot::kTour ? 10 : 1);
    movers_.watch([this, chance](const moves::Step& step, GroupId from, GroupId to) {
      cluster_.scheduler().trace(2, "step {} from group {} to {}", step.index(), from, to);
      faults_.aim_at(step, from, to, chance);
    });
  }

  // Each runs, and cannot enlist, or has not been started.
  void keep_newcomers_away() {
    for (GroupId id = founders_; id < cluster_.size(); ++id) {
      away_.insert(id);
      if (random_.chance(0.3)) faults_.black_out(id);
    }
    movers_.hold_back(
        [this](const moves::Step& step) {
          const auto* enlist = std::get_if<moves::Enlist>(&step);
          return enlist != nullptr && away_.contains(enlist->group);
        },
        10ms);
  }

  void bring_in(GroupId id) {
    const auto sometime = [this](double chance, const Action& action) {
      if (!random_.chance(chance)) return;
      ++orders_open_;
      cluster_.scheduler().after(random_.between(0ms, 1500ms),
                                 [this, action] { action(), --orders_open_; });
    };
    cluster_.scheduler().after(random_.between(0ms, 900ms), [this, id] {
      away_.erase(id);
      if (cluster_.group(id).retired) return;
      for (Node& node : cluster_.group(id).nodes) node.start();
    });
    sometime(0.8, [this, id] { write_off(id); });
    sometime(0.2, [this, id] { retire(id); });
    sometime(0.5, [this] { backups_.start(); });
    sometime(0.7, [this, id] {
      reserve(100 + id, id, [this](api::EventId event) { audience_.create(event); });
    });
  }

  void write_off(GroupId id) {
    cluster_.scheduler().trace(1, "group {} is to be written off", id);
    ++orders_open_;
    chief_.insist(
        api::kCatalogue, api::WriteOffGroup{id},
        [this, id](const std::optional<api::Result>& result, Stamp) {
          --orders_open_;
          // If its machines stay on, it must retire by itself.
          if (result == api::Result{api::Status::kOk})
            switch_off(id, random_.one_of({api::GroupState::kOpen, api::GroupState::kRetired}));
        });
  }

  void plan_switches() {
    for (const GroupId id : cluster_.running()) {
      cluster_.repeat(10ms, [this, id, due = cluster_.now() + random_.between(0ms, 2s)] {
        Node* leader = cluster_.group(id).leader();
        if (cluster_.now() < due || leader == nullptr) return true;
        leader->pledge(kLogFormat);
        return leader->report().format < kLogFormat;
      });
    }
  }

  void rage() {
    const Duration length = random_.between(1s, 3s);
    if (random_.chance(plot_ == Plot::kSeasons ? 0.8 : 0.3)) {
      cluster_.scheduler().after(random_.skewed(0us, length),
                                 [this] { retire(random_.between(1, cluster_.size() - 1)); });
    }
    // With short gaps most moves are overtaken by the next.
    const auto least_gap = random_.one_of<Duration>({1ms, 30ms, 60ms});
    for (const Instant end = cluster_.now() + length; cluster_.now() < end;) {
      act();
      cluster_.run_for(random_.skewed(least_gap, 300ms));
    }
  }

  template <class T>
  void shuffle(std::vector<T>& items) {
    for (size_t left = items.size(); left > 1; --left)
      std::swap(items[left - 1], items[random_.below(left)]);
  }

  void run_at_most(Duration limit, const std::function<bool()>& done) {
    for (const Instant end = cluster_.now() + limit; !done() && cluster_.now() < end;)
      cluster_.run_for(10ms);
  }

  void keep_copies(GroupId group, Duration duration) {
    constexpr uint64_t kBackup = 1000;
    cluster_.scheduler().trace(1, "group {} keeps copies for {} ms", group, milliseconds(duration));
    chief_.insist(api::group_scope(group),
                  api::KeepForBackup{kBackup, static_cast<uint32_t>(duration / 1ms)});
  }

  void call_off_a_move(api::EventId event) {
    const GroupId home = cluster_.seller_of(event).value_or(api::kHeir);
    const auto any = static_cast<GroupId>(random_.below(cluster_.size()));
    order(event, api::MoveEvent{random_.one_of({api::kHeir, api::kHeir, any})});
    cluster_.run_for(random_.skewed(5ms, 300ms));
    order(event, api::MoveEvent{home});
  }

  void tour() {
    const api::EventId event = random_.element(audience_.events());
    const auto travel = [&](GroupId to) {
      order(event, api::MoveEvent{to});
      run_at_most(3s, [&] { return cluster_.seller_of(event) == to; });
    };
    std::vector<GroupId> route = cluster_.running();
    shuffle(route);
    // The heir has a part of its own, so it is mostly among the first.
    if (random_.chance(0.7)) std::iter_swap(route.begin(), std::ranges::find(route, api::kHeir));
    travel(route.front());
    for (const GroupId group : route) keep_copies(group, 20s);
    std::ranges::for_each(route.begin() + 1, route.end(), travel);

    // The one that retires mostly had the event from the one that is down.
    const size_t stop = random_.below(route.size() - 1);
    const GroupId absent = route[stop];
    const GroupId retiree = route[random_.chance(0.8) ? stop + 1 : random_.below(route.size())];
    if (absent != api::kHeir) faults_.black_out(absent);
    std::vector<Action> turns = {[&] { faults_.strike(api::kHeir); }, [&] { act(); },
                                 [&] { call_off_a_move(event); }, [&] { call_off_a_move(event); },
                                 [&] { faults_.crash_leader(api::kHeir); }};
    for (const GroupId group : route) turns.emplace_back([this, group] { keep_copies(group, 0s); });
    if (retiree != api::kHeir) {
      turns.emplace_back([&] {
        keep_copies(retiree, 0s);
        retire(retiree);
        run_at_most(3s, [this] { return retiring_ == 0; });
      });
    }
    shuffle(turns);
    for (const Action& turn : turns) {
      turn();
      cluster_.run_for(random_.skewed(10ms, 800ms));
    }
    if (random_.chance(0.5)) call_off_a_move(event);
  }

  // All groups' clocks step alike, and one group may be out meanwhile.
  void upset_the_clocks() {
    std::vector<Node*> all;
    std::vector<Node*> out;
    std::vector<GroupId> running = cluster_.running();
    const GroupId victim = random_.element(running);
    for (const GroupId id : running) {
      cluster_.group(id).oracle.expect_clocks_off(kFurthestUpset);
      for (Node& node : cluster_.group(id).nodes) {
        all.push_back(&node);
        if (id == victim) out.push_back(&node);
      }
    }
    backups_.expect_lapses();
    upset_clocks(cluster_.scheduler(), all, out);
  }

  void act() {
    if (plot_ == Plot::kClocks && random_.chance(0.15)) return upset_the_clocks();
    if (has_series(plot_) && dates_ < 9 && random_.chance(0.2))
      return add_date(random_.chance(0.5));
    const auto group = static_cast<GroupId>(random_.below(cluster_.size()));
    const api::EventId event = random_.chance(0.15) ? doomed_ : random_.element(audience_.events());
    switch (random_.below(24)) {
      case 0:
      case 1:
        return faults_.strike(group);
      case 2:
        return audience_.restart_one();
      case 3:
        return audience_.put_one_to_sleep(random_.skewed(10ms, 2s));
      case 4:
      case 5:
        if (!backups_.under_way() || random_.chance(0.1)) backups_.start();
        return;
      case 6:  // A backup that is killed.
        return chief_.insist(api::group_scope(group), api::KeepForBackup{group, 300});
      case 7:
        return order(event, api::PinEvent{random_.chance(0.5)});
      case 8:
        if (random_.chance(0.3)) order(doomed_, api::Archive{.force = true});
        return;
      default:
        return order(event, api::MoveEvent{group});
    }
  }

  void order(api::EventId event, const api::Command& command) {
    cluster_.scheduler().trace(1, "{} {}", api::name_of(command), event);
    ++orders_open_;
    chief_.insist(event, command,
                  [this](const std::optional<api::Result>&, Stamp) { --orders_open_; });
  }

  void retire(GroupId id) {
    cluster_.scheduler().trace(1, "group {} is to retire", id);
    chief_.insist(api::group_scope(id), api::SetGroupState{api::GroupState::kRetiring});
    switch_off(id, api::GroupState::kRetired);
  }

  void switch_off(GroupId id, api::GroupState once) {
    ++retiring_;
    cluster_.repeat(50ms, [this, id, once] {
      const Cluster::Group& group = cluster_.group(id);
      if (!group.retired && (group.state < once || backups_.under_way())) return true;
      cluster_.switch_off(id);
      chief_.reread_file();
      --retiring_;
      return false;
    });
  }

  bool is_at_rest() {
    return std::ranges::all_of(cluster_.running(), [this](GroupId id) {
      moves::Custody* custody = cluster_.group(id).newest_state();
      return custody != nullptr && custody->holdings().tenants.in_transit().empty();
    });
  }

  bool catalogue_is_right() {
    moves::Custody* custody = cluster_.group(api::kHeir).newest_state();
    if (custody == nullptr) return false;
    const api::Result list = custody->holdings().catalogue.run(api::ListEvents{});
    return std::ranges::all_of(std::get<api::EventPage>(list).events, [&](const auto& entry) {
      return entry.event == doomed_ || (entry.retired && plot_ == Plot::kSeasons) ||
             cluster_.seller_of(entry.event) == entry.group();
    });
  }

  void settle() {
    // A retirement mostly ends after the moves, and its last steps need their faults too.
    for (int more = 0; more < 20 && retiring_ > 0; ++more) cluster_.run_for(100ms);
    audience_.set_buying(false);
    faults_.heal();
    movers_.set_lateness(0);
    for (Promoter& promoter : promoters_) promoter.wind_up();
    cluster_.run_until("the end of all calls", kMovesSettleLimit, [this] {
      return audience_.open() == 0 && orders_open_ == 0 && !backups_.under_way() &&
             std::ranges::all_of(promoters_, &Promoter::done);
    });
    for (const api::EventId event : audience_.events()) order(event, api::PinEvent{false});
    order(doomed_, api::PinEvent{false});
    cluster_.run_until("the end of all moves", kMovesSettleLimit,
                       [this] { return retiring_ == 0 && orders_open_ == 0 && is_at_rest(); });
    audience_.restart_one();
    audience_.audit();
    if (random_.chance(0.2)) backups_.start();
    cluster_.run_until("the audit", kMovesSettleLimit,
                       [this] { return audience_.open() == 0 && !backups_.under_way(); });
    audience_.disclose_lists();
    if (warehouse_) warehouse_->finish(audience_.events(), kMovesSettleLimit);
    cluster_.run_until("the catalogue's news", kMovesSettleLimit,
                       [this] { return catalogue_is_right(); });
    cluster_.run_until("the replicas' agreement", kMovesSettleLimit, [this] { return agree(); });
    Tickets::verify(audience_.history(), {.standstills = cluster_.standstills(),
                                          .arrivals = cluster_.arrivals(),
                                          .older_format = plot_ == Plot::kUpgrade});
  }

  bool agree() {
    return std::ranges::all_of(cluster_.running(), [this](GroupId id) {
      Cluster::Group& group = cluster_.group(id);
      return std::ranges::all_of(group.nodes, [&](Node& node) {
        if (node.report().applied != group.oracle.applied()) return false;
        group.oracle.reached_state(group.oracle.applied(), node.machine().state_digest());
        return true;
      });
    });
  }

  Cluster cluster_;
  Random& random_;
  Caller chief_;  // The operator.
  GroupId old_groups_;
  GroupId founders_;  // The first events are created in these.
  Audience audience_;
  Movers movers_;
  Backups backups_;
  Faults faults_;
  std::deque<Promoter> promoters_;
  Plot plot_;
  std::optional<Warehouse> warehouse_;
  api::EventId doomed_ = 0;
  api::EventId series_ = 0;
  size_t dates_ = 0;
  size_t orders_open_ = 0;
  size_t retiring_ = 0;
  std::set<GroupId> away_;  // Newcomers that cannot enlist yet.
};

Outcome play_story(uint64_t seed, int verbosity, Plot plot, uint8_t older, bool lists) {
  Random random(seed);
  try {
    return Story(random, verbosity, plot, plot == Plot::kUpgrade ? older : kLogFormat, lists)
        .play();
  } catch (const std::exception& error) {
    return {error.what()};
  }
}

}  // namespace

Outcome run_move_seed(uint64_t seed, int verbosity, Plot plot, uint8_t from_format) {
  return play_story(seed, verbosity, plot, older_format(seed, from_format), /*lists=*/false);
}

Outcome run_list_seed(uint64_t seed, int verbosity) {
  constexpr std::array kPlots = {
      Plot::kBustle, Plot::kUpgrade, Plot::kCancellations, Plot::kBustle, Plot::kClocks,
      Plot::kBustle, Plot::kUpgrade, Plot::kCancellations, Plot::kBustle, Plot::kTour};
  return play_story(seed, verbosity, kPlots.at(seed % kPlots.size()), kPreviousFormat,
                    /*lists=*/true);
}

}  // namespace tessera::sim
