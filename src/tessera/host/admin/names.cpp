#include "tessera/host/admin/names.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <cmath>

namespace tessera::admin {
namespace {

// The other counters are maxima, which have no rate.
bool is_total(std::string_view name) {
  return !name.starts_with("peak_") && !name.starts_with("longest_");
}

}  // namespace

std::string_view name_of(Role role) {
  constexpr std::array kNames{"learner", "follower", "candidate", "leader"};
  const auto number = static_cast<size_t>(role);
  return number < kNames.size() ? kNames[number] : "unrecognised";
}

std::string name_of(const Build& build) { return build.version + " (" + build.commit + ")"; }

std::string describe_wait(GroupId group, ReplicaId replica, const replica::Report& report) {
  std::vector<int> ids;
  for (ReplicaId id = 0; id < kMaxReplicas; ++id) {
    if (contains(report.awaited, id)) ids.push_back(id);
  }
  if (report.moved || report.left_behind) {
    return fmt::format("it waits for replica {}, in a move that only its own release can finish",
                       fmt::join(ids, " and "));
  }
  const size_t places = report.membership.size();
  const std::string remedy =
      places < ids.size() + majority_of(places)
          ? "too few are left for a majority, so use `tessera recover`"
          : fmt::format(
                "and this machine has only rebooted, run `tessera vouch --group {} "
                "--replica {} --yes`. If it was restored, use `tessera recover`",
                group, replica);
  return fmt::format(
      "it waits for replica {}: it cannot prove that its disk is its newest, as after a reboot, so "
      "it counts in no majority until it has heard most of the others. If they are gone for good, "
      "{}",
      fmt::join(ids, " or "), remedy);
}

std::vector<Figure> figures_of(const Status& status) {
  const replica::Report& report = status.report;
  const uint64_t voters = std::ranges::count_if(
      report.membership.members,
      [](const Member& member) { return member.incarnation != Incarnation::kNone; });
  std::vector<Figure> figures{
      {"term", "The current term", static_cast<uint64_t>(report.term)},
      {"voters", "Places in the group that have a voter", voters},
      {"log_format", "The format that its group has committed", report.format},
      {"newest_log_format", "The newest format that its release can run", report.newest_format},
      {"last_index", "The last entry in the log", number(report.last)},
      {"synced_index", "The last entry on disk", number(report.synced)},
      {"commit_index", "The last entry known to be committed", number(report.commit)},
      {"applied_index", "The last entry applied", number(report.applied)},
      {"checkpoint_index", "The entry of the newest checkpoint", number(report.checkpoint)},
      {"hollow", "1 while it logs for the quorum ahead of its state", report.hollow() ? 1U : 0U},
      {"entries_behind", "What it lacks of the commit, while it catches up",
       report.headway.entries_behind},
      {"snapshot_bytes", "The size of the snapshot that it is fetching",
       report.headway.snapshot_bytes},
      {"snapshot_left_bytes", "What it has yet to fetch of that",
       report.headway.snapshot_bytes_left},
      {"catch_up_left_seconds", "Until it has that snapshot, or else those entries. 0 if unknown",
       report.headway.seconds_left.value_or(0)},
      {"losing_ground", "1 while its catch-up has gained nothing for ten seconds",
       report.headway.losing_ground ? 1U : 0U},
      {"spilled_bytes", "Entries that it keeps on disk for a peer that is away or catching up",
       report.spilled_bytes},
      {"pool_bytes", "Memory in bodies that wait to be ordered", report.pool_bytes},
      {"replies_owed", "Replies that this replica has yet to send", report.replies_owed},
      {"slots_in_use", "Receive slots held by transfers", report.slot_sources.size()},
      {"clients", "How many clients the group has lately had", report.clients},
      {"grant_window_bytes", "What each client may have unanswered", report.grant.window_bytes},
      {"shedding", "1 while the group is past its capacity",
       report.grant.shed_after_ms == wire::Grant::kNoShedding ? 0U : 1U},
      {"relaying", "1 while thin clients send through followers", report.grant.relay ? 1U : 0U},
      {"diverged", "1 once it has stopped because it differs from another replica",
       report.diverged.empty() ? 0U : 1U},
      {"awaited_peers", "Peers that it waits for, having no proof that its disk is its newest",
       static_cast<uint64_t>(std::popcount(report.awaited))},
      {"keeps_no_proof", "1 if each of its starts counts as a reboot",
       status.keeps_no_proof ? 1U : 0U},
      {"damaged", "1 once it has found damage to its state", status.damage.empty() ? 0U : 1U},
      {"lost_entries", "1 if its set-aside files hold committed entries that the group lacks",
       status.set_aside == SetAside::kLostEntries ? 1U : 0U},
      {"clock_unix_ms", "Its wall clock", report.clock},
      {"log_time_unix_ms", "The time of the last entry, which an idle log does not advance",
       report.log_time},
      {"log_time_ahead_ms", "How far that is past its wall clock",
       report.log_time - std::min(report.log_time, report.clock)},
      {"names_unresolved", "Names in its group that do not resolve", status.unresolved.size()},
      {"datagram_bytes", "The largest datagram that the paths to its peers carry",
       status.datagram_bytes},
      {"group_requests_per_s", "What its group's events have lately been asked",
       status.load.rate.requests_per_s},
      {"group_bytes_per_s", "The commands and payloads of those requests",
       status.load.rate.bytes_per_s},
      {"group_events", "Events that sell in its group", status.load.events},
      {"group_free_places", "Seats and standing places on general sale in those events",
       status.sales.free},
      {"group_held_places", "Places that are held in those events", status.sales.held},
      {"group_sold_places", "Places that are sold in those events", status.sales.sold},
      {"group_orders", "Orders in those events, refunded or not", status.sales.orders},
      {"group_open", "0 once its group is being drained or retired",
       status.load.state == api::GroupState::kOpen ? 1U : 0U},
      {"group_arrivals", "Events that have ever moved to its group", status.load.arrivals, true},
      {"stopped_us", "About how long its process has stood still under load",
       status.timing ? status.timing->stopped_us : 0, true},
  };
#define TESSERA_FIGURE(name, help) \
  figures.push_back({#name, help, report.counters.name, is_total(#name)});
  TESSERA_REPLICA_COUNTERS(TESSERA_FIGURE)
#undef TESSERA_FIGURE
#define TESSERA_FIGURE(name, help) \
  figures.push_back({#name, help, status.host.name, is_total(#name)});
  TESSERA_HOST_COUNTERS(TESSERA_FIGURE)
#undef TESSERA_FIGURE
  return figures;
}

std::string metric_lines(std::string_view name, std::string_view labels,
                         const WaitHistogram& waits) {
  std::string text;
  uint64_t count = 0;
  for (size_t bucket = 0; bucket < waits.counts.size(); ++bucket) {
    count += waits.counts[bucket];
    const double bound =
        bucket + 1 < waits.counts.size() ? WaitHistogram::bound_us(bucket) / 1e6 : INFINITY;
    text += fmt::format("{}_bucket{{{},le=\"{}\"}} {}\n", name, labels,
                        std::isinf(bound) ? "+Inf" : fmt::to_string(bound), count);
  }
  return text + fmt::format("{0}_sum{{{1}}} {2}\n{0}_count{{{1}}} {3}\n", name, labels,
                            waits.sum_us / 1e6, count);
}

}  // namespace tessera::admin
