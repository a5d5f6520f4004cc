#include "tessera/frontends/cli/following.h"

#include <absl/time/time.h>
#include <fmt/format.h>

#include <future>
#include <iostream>
#include <thread>

#include "tessera/host/os/clock.h"
#include "tessera/host/os/path.h"
#include "tessera/host/os/signals.h"
#include "tessera/tickets/json/scalars.h"
#include "tessera/tools/backup/follow.h"

namespace tessera::cli {
namespace {

// Moves that a round has held up try again twice a second, and must find a gap.
constexpr Duration kLeastRest = 700ms;
// A round that ends frees its leases at once. But it may take hours, and is safe to cut short.
constexpr Duration kLastRoundPatience = 3s;

void add_seconds(CLI::App& command, const char* name, uint32_t& seconds, const char* help) {
  const auto parse = [name, &seconds](const std::string& text) {
    absl::Duration time;
    if (!absl::ParseDuration(text, &time) || time < absl::Seconds(1) || time > absl::Hours(100'000))
      throw CLI::ValidationError(name, "it takes from 1s to 100000h, such as 90m or 24h");
    seconds = absl::ToInt64Seconds(time);
  };
  command.add_option_function<std::string>(name, parse, help)
      ->option_text("TIME")
      ->needs("--follow");
}

void warn_of(const std::string& problem) { std::cerr << "tessera: " + problem + '\n'; }

std::string lag_of(const backup::Point& newest) {
  if (newest.groups.empty()) return "no point yet";
  const auto ms = static_cast<int64_t>(os::wall_clock() - newest.name.time);
  return fmt::format("lag {:.1f} s", static_cast<double>(ms) / 1000);
}

std::optional<backup::Point> find_point(const backup::Trail& trail,
                                        const std::optional<std::string>& at) {
  try {
    return trail.find(at ? json::parse_time(*at, "--at") : std::numeric_limits<UnixMs>::max());
  } catch (const backup::Trail::Damaged& damage) {
    throw std::runtime_error(fmt::format("{}. Delete it to get the point before", damage.what()));
  }
}

// The future is ready once a stop signal has come. Call this before any other thread is started.
std::future<void> watch_for_stop() {
  std::promise<void> stop;
  std::future<void> stopped = stop.get_future();
  std::thread([signals = os::block_stop_signals(), stop = std::move(stop)]() mutable {
    int signal = 0;
    sigwait(&signals, &signal);
    stop.set_value();
    std::this_thread::sleep_for(kLastRoundPatience);
    std::_Exit(0);
  }).detach();
  return stopped;
}

}  // namespace

backup::Cipher cipher_from(const std::optional<std::string>& key_file) {
  return key_file ? backup::Cipher(*key_file) : backup::Cipher();
}

void FollowFlags::add_to(CLI::App& command) {
  CLI::Option* const flag = command.add_flag(
      "--follow", follow, "Keep copying what is new, and leave a point to restore from each time");
  add_seconds(command, "--keep", keep_s, "How long --follow keeps points, such as 90m or 24h");
  add_seconds(command, "--every", every_s, "How often --follow makes a point (default: 2s)");
  flag->needs("--keep");
}

void follow(const FollowFlags& flags, const ClusterFlags& cluster, const backup::Path& folder,
            const backup::Cipher& cipher) {
  const std::future<void> stopped = watch_for_stop();
  // Each round reads them again, for new groups, addresses and keys.
  const auto options = [&] {
    return client::load_options(cluster.file, KeyKind::kOperator, cluster.key_folder());
  };
  backup::TrailWriter writer(folder, options().cluster.id, cipher);
  backup::Following following(writer, warn_of);
  for (Duration rest{}; stopped.wait_for(rest) == std::future_status::timeout;) {
    const Instant next = os::now() + flags.every_s * 1s;
    try {
      const UnixMs now = os::wall_clock();
      writer.tidy(now - std::min(now, UnixMs{flags.keep_s} * 1000));
      const uint64_t bytes = following.add_point(options());
      std::cout << fmt::format("point {}: {} new bytes, {}\n",
                               json::time_text(writer.newest().name.time), bytes,
                               lag_of(writer.newest()))
                << std::flush;
    } catch (const backup::CannotFollow&) {
      throw;
    } catch (const std::runtime_error& failure) {
      warn_of(fmt::format("a round failed ({}): {}", lag_of(writer.newest()), failure.what()));
    }
    rest = std::max<Duration>(next - os::now(), kLeastRest);
  }
}

void BackupFlags::add_to(CLI::App& command) {
  command.add_option("backup", folder, "The backup's folder")->required();
  command.add_option("--at", at,
                     "Take a following backup's last point before this time, such as "
                     "2027-03-01T09:30:00Z (default: its newest)");
  command.add_option("--key-file", key_file, "The key with which it was encrypted");
}

ChosenBackup::ChosenBackup(const BackupFlags& flags, const backup::Path& scratch_name)
    : folder(flags.folder) {
  if (!backup::Trail::is_in(folder)) {
    if (exists(folder / "points"))
      throw std::runtime_error((folder / backup::Trail::kHeadName).string() + " is missing");
    contents = backup::read_contents(folder);
    if (flags.at)
      throw std::runtime_error(flags.folder + " is a single backup, so it takes no --at");
    if (!flags.key_file) return;
    throw std::runtime_error(flags.folder + " is not encrypted, so it takes no --key-file");
  }
  const backup::Trail trail(folder, cipher_from(flags.key_file));
  const std::vector<backup::PointName> all = trail.points();
  if (all.empty()) throw std::runtime_error(flags.folder + " has no point yet");
  const std::string span =
      all.size() == 1
          ? "The backup has one point, at " + json::time_text(all.front().time)
          : fmt::format("The backup has {} points, from {} to {}", all.size(),
                        json::time_text(all.front().time), json::time_text(all.back().time));
  const std::optional<backup::Point> point = find_point(trail, flags.at);
  if (!point) throw std::runtime_error("no point was complete by that time. " + span);
  backup::DraftFolder::remove_abandoned(os::plain(scratch_name));
  folder = unpacked.emplace(scratch_name).path();
  const std::string time = json::time_text(point->name.time);
  try {
    contents = trail.unpack(*point, folder);
  } catch (const backup::Trail::Damaged& damage) {
    if (point->name == all.front()) throw;
    throw std::runtime_error(
        fmt::format("{}. For the point before, add --at {}", damage.what(), time));
  }
  extent = fmt::format(
      "{}.\nThis one has everything that was confirmed before {}, and nothing that was asked for "
      "after {}.\n",
      span, time, json::time_text(point->frozen));
}

}  // namespace tessera::cli
