#include "sim/recovery/recovery_seed.h"

#include "sim/harness/violation.h"
#include "sim/recovery/site.h"
#include "tessera/base/hooks.h"

namespace tessera::sim {
namespace {

class RecoveryPlay {
 public:
  explicit RecoveryPlay(Site& site)
      : site_(site),
        random_(site.scheduler.random()),
        loses_disks_(random_.chance(0.4)),
        files_{site.names(0)} {
    site.has_other_groups = random_.chance(0.5);
    site.others_forget_gossip = random_.chance(0.7);
    site.groups = site.has_other_groups ? 3 : 1;
    site.call_loss = random_.one_of({0.0, 0.0, 0.02});
    site.late_fences = random_.one_of({0.0, 0.2});
    site.fabric.weather().loss = random_.one_of({0.0, 0.01});
    site.fabric.weather().replay = random_.one_of({0.0, 0.002});
  }

  void run() {
    // Most later states have too few sound machines for it.
    if (random_.chance(0.3)) recover_those_left_out();
    for (uint64_t steps = random_.between(4, 16); steps > 0; --steps) {
      step();
      site_.run_for(random_.skewed(1ms, 1500ms));
    }
    finish();
  }

 private:
  Host& any_host() {
    std::vector<Host*> hosts = site_.hosts();
    return *random_.element(hosts);
  }

  // Those of the newest cluster file, in a random order.
  std::vector<Host*> members() {
    std::vector<Host*> hosts;
    for (const std::string& name : files_.back()) hosts.push_back(&site_.host(name, files_.back()));
    random_.shuffle(hosts);
    return hosts;
  }

  void step() {
    switch (random_.below(14)) {
      case 0:
      case 1:
      case 2:
        return begin_command(random_.chance(0.8) ? 0 : 1);
      case 3:
        return cut_a_command_short();
      case 4:
        return cut_power();
      case 5:
      case 6:
        return boot_some();
      case 7:
        return partition();
      case 8:
        return lose_disks();
      case 9:
        return take_or_restore_an_image();
      case 10:
        return hide_a_rollback();
      case 11:
        return hide_a_generation();
      case 12:
        return recover_those_left_out();
      default:
        site_.mend();
    }
  }

  // The operator's cluster file may lack groups. One who is asked for their number knows it.
  void begin(Recovering command) {
    command.plan.groups = random_.chance(0.7) ? site_.groups : random_.one_of<size_t>({1, 1, 2});
    command.plan.groups = std::min(command.plan.groups, site_.groups);
    if (random_.chance(command.plan.groups == site_.groups ? 0.9 : 0.3))
      command.plan.counted_groups = site_.groups;
    site_.begin(std::move(command));
  }

  void begin_command(int side) {
    if (std::ranges::count_if(site_.commands(), &Recovering::running) >= 2) return;
    Recovering command{.side = side,
                       .clock_error = random_.one_of<Duration>({0us, 0us, -50min, 1h})};
    command.plan.listed = random_.chance(0.7) ? files_.back() : random_.element(files_);
    command.plan.names = command.plan.listed;
    const double moved = random_.one_of({0.0, 0.3, 0.6, 1.0});
    const Site::Names rack = site_.names(static_cast<int>(random_.between(0, 3)));
    for (size_t place = 0; place < site_.places; ++place) {
      if (random_.chance(moved)) command.plan.names[place] = rack[place];
    }
    command.plan.accept_loss = loses_disks_ && random_.chance(0.6);
    for (const std::string& name : command.plan.names) {
      Host& host = site_.host(name, command.plan.names);
      if (!host.up()) site_.set_side(host, side);
      if (random_.chance(0.95)) host.start();
    }
    const size_t number = site_.commands().size();
    if (random_.chance(0.5)) {
      command.on_line = [this, number](std::string_view /*line*/) { strike_within(number); };
    }
    files_.push_back(command.plan.names);
    begin(std::move(command));
    if (random_.chance(0.5)) site_.run_for(2s);
  }

  // A command's steps are short, so most faults would otherwise fall between commands.
  void strike_within(size_t command) {
    if (is_over_ || !random_.chance(0.4)) return;
    site_.scheduler.after(random_.skewed(0us, 60ms), [this, command] {
      if (is_over_) return;
      switch (random_.below(4)) {
        case 0:
          return cut_short(site_.commands()[command]);
        case 1:
          return begin_rival();
        case 2:
          return cut_power();
        default:
          for (Host* host : members()) {
            if (random_.chance(0.5)) host->disk().fail_after(random_.below(40));
          }
      }
    });
  }

  void begin_rival() {
    if (std::ranges::count_if(site_.commands(), &Recovering::running) >= 2) return;
    TESSERA_MARK("second operator within a recovery");
    const Site::Names names = site_.names(static_cast<int>(random_.between(0, 3)));
    site_.start(names);
    begin({.plan = {random_.element(files_), names},
           .clock_error = random_.one_of<Duration>({0us, -50min, 1h})});
    files_.push_back(names);
  }

  void cut_short(Recovering& command) {
    if (!command.running()) return;
    TESSERA_MARK("recovery cut short");
    site_.scheduler.trace(1, "an operator is cut short");
    command.fiber.reset();
  }

  void cut_a_command_short() {
    if (!site_.commands().empty()) cut_short(site_.commands().back());
  }

  void cut_power() {
    const double share = random_.one_of({0.2, 0.6, 1.0});
    const bool only_killed = random_.chance(0.3);
    for (Host* host : site_.hosts()) {
      if (random_.chance(share)) only_killed ? host->kill() : host->cut_power();
    }
  }

  void boot_some() {
    const double share = random_.one_of({0.6, 1.0});
    for (Host* host : site_.hosts()) {
      if (random_.chance(share)) random_.chance(0.1) ? host->lend() : host->start();
    }
  }

  void partition() {
    const bool by_rack = random_.chance(0.5);
    const Ip rack = any_host().ip() / 10;
    for (Host* host : site_.hosts()) {
      site_.set_side(*host, (by_rack ? host->ip() / 10 == rack : random_.chance(0.4)) ? 1 : 0);
    }
  }

  void lose_disks() {
    if (!loses_disks_) return;
    std::vector<Host*> hosts = members();
    hosts.resize(random_.between(1, majority_of(site_.places)));
    for (Host* host : hosts) random_.chance(0.7) ? host->wipe() : host->damage_state();
  }

  void take_or_restore_an_image() {
    if (images_.empty() || random_.chance(0.4)) {
      Host& host = any_host();
      return static_cast<void>(images_.emplace_back(&host, host.image()));
    }
    const auto& [host, image] = random_.element(images_);
    if (may_roll_back()) {
      host->roll_back(image);
    } else if (loses_disks_) {
      host->put_data(image);
    }
    host->start();
  }

  // The fault model has one such machine, and none in a group of one.
  bool may_roll_back() {
    if (site_.places == 1 || std::exchange(has_rolled_back_, true)) return false;
    TESSERA_MARK("machine rolled back around a recovery");
    return true;
  }

  // A bare quorum sells. One of them then forgets that, and the others fall silent.
  void hide_a_rollback() {
    if (!may_roll_back()) return;
    const std::vector<Host*> hosts = members();
    Host& forgetful = *hosts.front();
    const Host::Image image = forgetful.image();
    for (size_t i = 0; i < hosts.size(); ++i) {
      site_.set_side(*hosts[i], i < majority_of(site_.places) ? 1 : 0);
    }
    site_.run_for(1s);
    forgetful.roll_back(image);
    site_.set_side(forgetful, 0);
    forgetful.start();
    begin_command(0);
  }

  // The group moves, and then an operator with the old cluster file cannot reach its new machines.
  void hide_a_generation() {
    const Site::Names listed = files_.back();
    const int rack = static_cast<int>(random_.between(1, 2));
    for (const Site::Names& names : {site_.names(rack), site_.names(rack + 1)}) {
      site_.start(names);
      files_.push_back(names);
      begin({.plan = {listed, names}});
      site_.run_for(random_.between(0us, 3s));
      for (Host* host : members()) site_.set_side(*host, 1);
    }
  }

  // A loss is accepted with one survivor. Its new machines are then cut off, and an operator with
  // the old cluster file recovers from the others.
  void recover_those_left_out() {
    if (!loses_disks_ || std::exchange(has_left_some_out_, true)) return;
    const Site::Names listed = files_.back();
    const std::vector<Host*> old = members();
    const auto missing = std::span(old).subspan(1);
    site_.mend();
    old.front()->start();
    for (Host* host : missing) host->cut_power();
    site_.start(files_.emplace_back(site_.names(4)));
    site_.begin(
        {.plan = {listed, files_.back(), {}, true, {}, site_.groups, false, 0, site_.groups}});
    site_.run_for(random_.between(3s, 6s));
    for (Host* host : site_.hosts()) site_.set_side(*host, std::ranges::count(missing, host) == 0);
    const bool lend = random_.chance(0.8);
    for (Host* host : missing) lend ? host->lend() : host->start();
    site_.start(files_.emplace_back(site_.names(5)));
    begin({.plan = {listed, files_.back(), {}, random_.chance(0.2)}});
    site_.run_for(random_.between(2s, 5s));
  }

  // What the runbook says: start all machines, and add a flag only when the command asks for it.
  void finish() {
    is_over_ = true;
    for (Recovering& command : site_.commands()) command.fiber.reset();
    site_.call_loss = site_.late_fences = 0;
    site_.mend();
    for (Host* host : members()) {
      // Its file may be from a command that was refused, with names that the group never had.
      if (host->ip() < site_.places) continue;
      host->kill();
      host->set_file(files_.back());
    }
    recovery::Plan plan{random_.element(files_), files_.back()};
    plan.groups = plan.counted_groups = site_.groups;
    for (Host* host : site_.hosts()) {
      host->disk().repair();
      if (!host->runs_replica()) host->kill();
      host->start();
      plan.others.push_back(std::to_string(host->ip()));
    }
    site_.run_for(4s);  // Until late fences have come, and rivals have met.
    for (;;) {
      const Recovering& command = site_.recover(plan);
      if (command.outcome) return site_.expect_sales(plan.names, command.outcome->generation);
      const auto asks_for = [&](const char* text) {
        return command.refusal.find(text) != std::string::npos;
      };
      if (asks_for("--from") && plan.from.empty()) {
        require(loses_disks_, "histories: there are two, though no loss was accepted");
        plan.from = command.refusal.substr(0, command.refusal.find(' '));
        plan.accept_loss = true;
      } else if (asks_for("--accept-loss") && !plan.accept_loss) {
        TESSERA_MARK(loses_disks_       ? "loss accepted in the end"
                     : has_rolled_back_ ? "loss accepted after a rollback"
                                        : "loss accepted with all disks sound");
        plan.accept_loss = true;
      } else {
        const bool all_is_lost = asks_for("has a log") || asks_for("could build");
        return require(loses_disks_ && all_is_lost, "recover: {}", command.refusal);
      }
    }
  }

  Site& site_;
  Random& random_;
  bool loses_disks_;
  bool has_rolled_back_ = false;
  bool has_left_some_out_ = false;
  bool is_over_ = false;
  std::vector<Site::Names> files_;  // Each cluster file that there has been.
  std::vector<std::pair<Host*, Host::Image>> images_;
};

}  // namespace

Outcome run_recovery_seed(uint64_t seed, int verbosity) {
  Random random(seed);
  Settings settings = Site::small_log();
  settings.log_bytes = random.one_of({64 * kKiB, 128 * kKiB});
  settings.catch_up_entries = random.one_of<size_t>({8, 512});
  try {
    Site site(random.next(), random.one_of<size_t>({1, 3, 5, 5, 5, 5, 5, 5}), verbosity, settings);
    RecoveryPlay(site).run();
    return {std::nullopt, site.books.all_sales(), site.fabric.fingerprint()};
  } catch (const std::exception& error) {
    return {error.what()};
  }
}

}  // namespace tessera::sim
