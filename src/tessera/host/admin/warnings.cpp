#include "tessera/host/admin/warnings.h"

#include <absl/time/time.h>
#include <fmt/format.h>

namespace tessera::admin {
namespace {

// Holds last minutes, and a clock that is kept right is off by milliseconds.
constexpr int64_t kFarMs = 5000;

std::string span_of(int64_t ms) {
  return absl::FormatDuration(absl::Seconds((std::abs(ms) + 500) / 1000));
}

}  // namespace

std::vector<std::string> warnings_of(const Status& status, Asked asked) {
  const replica::Report& report = status.report;
  std::vector<std::string> warnings;
  if (const int64_t offset = asked.offset_ms(report.clock); std::abs(offset) > kFarMs) {
    warnings.push_back(fmt::format("its clock is {} {} this machine's", span_of(offset),
                                   offset > 0 ? "ahead of" : "behind"));
  }
  // An idle log is behind by nature, and a busy one only if the clocks are.
  if (const int64_t ahead = asked.offset_ms(report.log_time); ahead > kFarMs) {
    warnings.push_back(
        fmt::format("its log's time is {} ahead of this machine's clock", span_of(ahead)));
  }
  if (report.in_doubt) {
    warnings.emplace_back(
        "its state differs from a peer's, and too few others run to show which is right. Start "
        "them, or else restart both of these");
  }
  if (!report.hang.empty()) warnings.push_back(report.hang);
  if (report.time_doubt_ms > 0) {
    warnings.push_back(fmt::format(
        "the clocks that it hears are {} apart, so a sale that opens or closes within that time "
        "waits. Set them, or start another replica",
        span_of(static_cast<int64_t>(report.time_doubt_ms))));
  }
  if (report.headway.losing_ground) {
    warnings.emplace_back(
        "it is losing ground: its link, disk or processor, or its source's, is too slow for this "
        "load");
  }
  for (const std::string& problem : status.unresolved) warnings.push_back("there, " + problem);
  if (!status.damage.empty()) warnings.push_back(status.damage);
  if (status.set_aside == admin::SetAside::kLostEntries) {
    warnings.emplace_back("its set-aside files hold committed entries that the group lacks");
  }
  std::ranges::copy(status.load.stalls, std::back_inserter(warnings));
  if (!status.key_problem.empty())
    warnings.push_back("it keeps its earlier key: " + status.key_problem);
  if (!status.file_problem.empty()) {
    warnings.push_back("it keeps to its earlier cluster file: " + status.file_problem);
  }
  return warnings;
}

std::string progress_of(const Headway& headway) {
  if (headway.stage == Headway::Stage::kInstall) return "installing a snapshot";
  const std::string stage =
      headway.stage == Headway::Stage::kSnapshot
          ? fmt::format("has fetched {} of a snapshot's {} MiB",
                        (headway.snapshot_bytes - headway.snapshot_bytes_left) / kMiB,
                        headway.snapshot_bytes / kMiB)
          : fmt::format("{} entries behind", headway.entries_behind);
  return stage + (headway.seconds_left
                      ? fmt::format(", about {} left",
                                    span_of(static_cast<int64_t>(*headway.seconds_left) * 1000))
                      : "");
}

}  // namespace tessera::admin
