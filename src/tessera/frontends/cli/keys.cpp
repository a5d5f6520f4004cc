// tessera keys add, switch and retire
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <set>
#include <thread>

#include "tessera/frontends/cli/cluster_flags.h"
#include "tessera/frontends/cli/commands.h"
#include "tessera/host/admin/rotation.h"
#include "tessera/host/config/text_file.h"
#include "tessera/host/os/clock.h"
#include "tessera/host/os/random.h"

namespace tessera::cli {
namespace {

enum class KeyStep : uint8_t { kAdd, kSwitch, kRetire };

struct KeyStepWords {
  const char* name;
  const char* help;
  const char* then;
};

constexpr std::array<KeyStepWords, 3> kKeySteps{{
    {"add", "Add a new key, which is accepted but not yet used", "Then run: tessera keys switch"},
    {"switch", "Use the new key, and still accept the old", "Then run: tessera keys retire"},
    {"retire", "Remove the old key", "Until then, that host still accepts the old key."},
}};

const KeyStepWords& words_for(KeyStep step) { return kKeySteps[static_cast<size_t>(step)]; }

struct KeyFlags {
  ClusterFlags cluster;
  std::vector<std::string> names;
  std::vector<std::string> without;
  bool cut_off_callers = false;
  uint32_t wait_s = 15;
};

KeyStep step_due(const config::Keys& keys, KeyKind kind) {
  const auto& second = keys.second[config::place_of(kind)];
  return !second ? KeyStep::kAdd : second->is_next ? KeyStep::kSwitch : KeyStep::kRetire;
}

// Loads the keys that were named, and returns those for which the step is due. Those that have
// just taken it are passed over, so that a command that was cut short can be repeated.
std::vector<KeyKind> choose_keys(const KeyFlags& flags, KeyStep step, config::Keys& keys) {
  std::vector<KeyKind> chosen;
  bool rotating = false;
  for (const KeyKind kind : config::kSealingKeys) {
    const std::filesystem::path file = config::key_file(keys.folder, kind);
    const bool named = std::ranges::count(flags.names, file.stem().string()) > 0;
    if (!named && (!flags.names.empty() || (step != KeyStep::kAdd && !exists(file)))) continue;
    config::load_key(keys, kind);
    const KeyStep due = step_due(keys, kind);
    rotating |= due != KeyStep::kAdd;
    if (due == step) chosen.push_back(kind);
    const bool early =
        (static_cast<size_t>(due) + 1) % kKeySteps.size() == static_cast<size_t>(step);
    if (early && (named || due != KeyStep::kAdd)) {
      throw std::runtime_error(fmt::format("the next step for {} is: tessera keys {} {}",
                                           file.string(), words_for(due).name,
                                           file.stem().string()));
    }
  }
  if (step == KeyStep::kSwitch && !rotating)
    throw std::runtime_error("there is no new key to switch to. Begin with: tessera keys add");
  return chosen;
}

admin::Roll call_roll(admin::Client& client, const std::vector<std::string>& without) {
  const std::vector<admin::Target> targets = client.all_targets();
  auto answers = client.call_all(targets, admin::GetStatus{});
  std::set<std::string> excused(without.begin(), without.end());
  admin::Roll roll;
  for (size_t i = 0; i < targets.size(); ++i) {
    const std::optional<admin::Status>& status = answers[i].value;
    if (status && status->load.groups > client.cluster().groups.size())
      throw std::runtime_error(
          "the cluster has a group that this cluster file lacks. Use the newest file");
    if (status && status->report.ready) client.follow(targets[i].group, status->report.membership);
    if (excused.erase(config::replica_name(targets[i].group, targets[i].replica)) == 0 || status)
      roll[targets[i]] = std::move(answers[i]);
  }
  if (!excused.empty())
    throw std::runtime_error(*excused.begin() + " is not one of the replicas, such as g0-r3");
  return roll;
}

std::set<std::string> obstacles_to(KeyStep step, const KeyFlags& flags, const admin::Roll& roll,
                                   const config::Keys& keys, std::span<const KeyKind> kinds) {
  constexpr std::array kJudges{admin::obstacles_to_adding, admin::obstacles_to_switching,
                               admin::obstacles_to_retiring};
  std::set<std::string> found;
  const auto out = std::inserter(found, found.end());
  for (const KeyKind kind : kinds) {
    std::ranges::move(kJudges[static_cast<size_t>(step)](roll, kind, keys.fingerprints(kind)), out);
    if (step == KeyStep::kRetire && !flags.cut_off_callers)
      std::ranges::move(admin::users_of_previous(roll, kind), out);
  }
  return found;
}

std::string text_after_step(const config::Keys& keys, KeyKind kind) {
  const config::Secret in_use = keys.in_use(kind).value_or(config::Secret{});
  const auto& second = keys.second[config::place_of(kind)];
  if (!second) return config::key_text(in_use, config::SecondKey{os::random<config::Secret>()});
  if (!second->is_next) return config::key_text(in_use, {});
  return config::key_text(second->secret, config::SecondKey{in_use, /*is_next=*/false});
}

void take_key_step(KeyStep step, const KeyFlags& flags) {
  config::Keys keys{.folder = flags.cluster.key_folder()};
  admin::Client client(config::load_cluster(flags.cluster.file),
                       config::load_keys(keys.folder, config::Holder::kOperator));
  const std::vector<KeyKind> kinds = choose_keys(flags, step, keys);
  if (kinds.empty()) return fmt::print("These files have taken that step already.\n");
  call_roll(client, flags.without);  // Learns of replicas that have moved.
  for (const Instant end = os::now() + flags.wait_s * 1s;; std::this_thread::sleep_for(200ms)) {
    const auto obstacles = obstacles_to(step, flags, call_roll(client, flags.without), keys, kinds);
    if (obstacles.empty()) break;
    if (os::now() < end) continue;
    throw std::runtime_error(fmt::format(
        "this step is not safe yet, so nothing has changed:\n  {}\nSee: tessera keys {} --help",
        fmt::join(obstacles, "\n  "), words_for(step).name));
  }
  config::Keys now = keys;
  for (const KeyKind kind : kinds) {
    config::load_key(now, kind);
    config::check_replaceable(config::key_file(keys.folder, kind));
  }
  if (now != keys) throw std::runtime_error("the key files have changed meanwhile");
  for (const KeyKind kind : kinds) {
    const std::filesystem::path file = config::key_file(keys.folder, kind);
    config::replace_text(file, text_after_step(keys, kind));
    fmt::print("Changed {}\n", file.string());
  }
  fmt::print("Copy each file to every host that has one. {}\n", words_for(step).then);
}

}  // namespace

void add_key_commands(CLI::App& app) {
  CLI::App& keys = *app.add_subcommand("keys", "Rotate the cluster's keys while it sells")
                        ->require_subcommand(1);
  for (const KeyStep step : {KeyStep::kAdd, KeyStep::kSwitch, KeyStep::kRetire}) {
    const auto flags = std::make_shared<KeyFlags>();
    CLI::App& command = *keys.add_subcommand(words_for(step).name, words_for(step).help);
    command.footer(
        "It changes the files in the key folder. Copy them to every host that has them, where "
        "running programs take them within 2 s. `switch` and `retire` refuse while a replica "
        "is down or lacks the files of the step before.");
    flags->cluster.add_to(command);
    command.add_option("key", flags->names, "Which keys (default: all three)")
        ->check(CLI::IsMember({"sale", "operator", "replica"}));
    command.add_option("--wait-s", flags->wait_s, "How long to wait for the step to become safe")
        ->capture_default_str();
    if (step != KeyStep::kAdd) {
      command
          .add_option("--without", flags->without,
                      "Go on although these replicas, such as g0-r3,g1-r3, are down. They stay cut "
                      "off until they get the newest files")
          ->allow_extra_args(false)
          ->delimiter(',');
    }
    if (step == KeyStep::kRetire) {
      command.add_flag("--cut-off-callers", flags->cut_off_callers,
                       "Go on although someone still uses the old key, as after a leak");
    }
    command.callback([step, flags] { take_key_step(step, *flags); });
  }
}

}  // namespace tessera::cli
