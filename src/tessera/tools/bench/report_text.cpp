#include <fmt/format.h>

#include <boost/json.hpp>
#include <map>

#include "tessera/tools/bench/moves.h"
#include "tessera/tools/bench/report.h"
#include "tessera/tools/bench/report_lists.h"

namespace tessera::bench {
namespace {

namespace json = boost::json;

// A second of a series is one line.
bool fits_one_line(const json::value& value, size_t depth) {
  constexpr size_t kOneLineDepth = 4;
  const json::object* object = value.if_object();
  return depth >= kOneLineDepth || (object != nullptr && object->contains("p99_ms"));
}

std::string text_at(const json::value& value, size_t depth) {
  if (value.is_double()) return fmt::format("{:.10g}", value.get_double());
  if (value.is_primitive()) return json::serialize(value);
  std::vector<std::string> items;
  if (value.is_array()) {
    for (const json::value& item : value.get_array()) items.push_back(text_at(item, depth + 1));
  } else {
    for (const auto& [key, item] : value.get_object()) {
      items.push_back(json::serialize(key) + ": " + text_at(item, depth + 1));
    }
  }
  const char* ends = value.is_array() ? "[]" : "{}";
  if (items.empty() || fits_one_line(value, depth)) {
    return fmt::format("{}{}{}", ends[0], fmt::join(items, ", "), ends[1]);
  }
  const std::string outer = "\n" + std::string(2 * depth, ' ');
  return fmt::format("{}{}  {}{}{}", ends[0], outer, fmt::join(items, "," + outer + "  "), outer,
                     ends[1]);
}

// A null is an infinite wait.
double number(const json::value& value, std::string_view pointer) {
  const json::value& found = value.at_pointer(pointer);
  return found.is_null() ? INFINITY : found.to_number<double>();
}

std::string_view text(const json::value& value, std::string_view pointer) {
  return value.at_pointer(pointer).as_string();
}

std::string waits_line(const json::value& report) {
  const auto at = [&](std::string_view pointer) { return number(report, pointer); };
  std::string line = fmt::format("p50 {:.2f}, p99 {:.2f}, p99.9 {:.2f} ms", at("/latency_ms/p50"),
                                 at("/latency_ms/p99"), at("/latency_ms/p999"));
  if (report.at("outcomes").as_object().contains("purchased")) {
    line += fmt::format("; purchases' p99 {:.2f} ms", at("/purchase_latency_ms/p99"));
  }
  if (!report.at_pointer("/shed_latency_ms/max").is_null()) {
    line += fmt::format("; shed after at most {:.0f} ms", at("/shed_latency_ms/max"));
  }
  return line;
}

std::string stages_line(const json::value& stages) {
  double total = 0;
  for (const auto& [name, ms] : stages.as_object()) total += number(ms, "");
  std::vector<std::string> parts;
  for (const auto& [name, ms] : stages.as_object()) {
    parts.push_back(fmt::format("{} {:.0f}%", std::string_view(name),
                                total > 0 ? 100 * number(ms, "") / total : 0));
  }
  return fmt::format("{:.1f} ms: {}", total, fmt::join(parts, ", "));
}

std::string outcomes_line(const json::value& report) {
  std::multimap<double, std::string_view, std::greater<>> by_count;
  for (const auto& [name, count] : report.at("outcomes").as_object()) {
    by_count.emplace(count.to_number<double>(), name);
  }
  std::vector<std::string> parts;
  parts.reserve(by_count.size());
  for (const auto& [count, name] : by_count) {
    parts.push_back(fmt::format("{} {:.3g}%", name, 100 * count / number(report, "/offered")));
  }
  return fmt::format("{}", fmt::join(parts, ", "));
}

std::string replicas_line(const json::value& report) {
  double most_cpu_s = 0;
  double all_cpu_s = 0;
  double most_memory = 0;
  for (const json::value& replica : report.at("replicas").as_array()) {
    most_cpu_s = std::max(most_cpu_s, number(replica, "/cpu_s"));
    all_cpu_s += number(replica, "/cpu_s");
    most_memory = std::max(most_memory, number(replica, "/peak_memory_bytes"));
  }
  const double duration_s = number(report, "/duration_s");
  std::string line =
      fmt::format("{:.2f} cores in all; at most {:.2f} cores and {:.0f} MiB each",
                  all_cpu_s / duration_s, most_cpu_s / duration_s, most_memory / kMiB);
  if (report.at("payload_copies").is_null()) return line;
  return line + fmt::format("; {:.2f} copies of a payload", number(report, "/payload_copies"));
}

// The least and the most of a field, over the items that `counts` is not 0 for. Null without any.
std::pair<const json::value*, const json::value*> extremes(const json::value& items,
                                                           std::string_view field,
                                                           std::string_view counts) {
  const json::value* least = nullptr;
  const json::value* most = nullptr;
  for (const json::value& item : items.as_array()) {
    if (number(item, counts) == 0) continue;
    if (least == nullptr || number(item, field) < number(*least, field)) least = &item;
    if (most == nullptr || number(item, field) > number(*most, field)) most = &item;
  }
  return {least, most};
}

std::string seconds_line(const json::value& report) {
  const auto [best, worst] = extremes(report.at("seconds"), "/p99_ms", "/offered");
  if (best == nullptr) return "none had a request";
  return fmt::format("p99 from {:.2f} ms to {:.2f} ms, in second {:.0f}", number(*best, "/p99_ms"),
                     number(*worst, "/p99_ms"), number(*worst, "/second"));
}

std::string sales_line(const json::value& report) {
  constexpr std::string_view kChanging = "/state_changing_share";
  std::string line = fmt::format("{:.0f} seats sold; {:.1f}% of requests changed state",
                                 number(report, "/seats_sold"), 100 * number(report, kChanging));
  const auto [least, most] = extremes(report.at("minutes"), kChanging, "/offered");
  if (least == most) return line;
  return line +
         fmt::format(", and at least {:.1f}% in each minute", 100 * number(*least, kChanging));
}

std::string bytes_in_line(const json::value& report) {
  const auto [least, most] = extremes(report.at("replicas"), "/bytes_in", "/bytes_in");
  if (least == nullptr) return "no replica reported any";
  const auto show = [&](const json::value& replica) {
    return fmt::format("{:.1f} MB/s (group {:.0f} replica {:.0f})",
                       number(replica, "/bytes_in") / 1e6 / number(report, "/duration_s"),
                       number(replica, "/group"), number(replica, "/replica"));
  };
  return fmt::format("from {} to {}", show(*least), show(*most));
}

std::string laggard_line(const json::value& report) {
  const json::value& thread = report.at_pointer("/generator/threads/0");
  const auto at = [&](std::string_view pointer) { return number(thread, pointer); };
  return fmt::format(
      "{}, share {:.0f}, thread {:.0f}: p99 {:.2f} ms, at most {:.1f} ms in second {:.0f}; {:.0f}% "
      "busy",
      text(thread, "/host"), at("/share"), at("/thread"), at("/lag_ms/p99"), at("/lag_ms/max"),
      at("/worst_second"), 100 * at("/cpu_s") / number(report, "/duration_s"));
}

std::string gateways_line(const json::value& report) {
  const auto at = [&](std::string_view pointer) { return number(report, pointer); };
  std::string line =
      fmt::format("{:.0f} of {:.0f} measured: {:.2f} cores, {:.0f} requests/s a core",
                  at("/gateways/measured"), at("/gateways/count"),
                  at("/gateways/cpu_s") / at("/duration_s"), at("/gateways/requests_per_cpu_s"));
  if (at("/gateways/cut_off") > 0)
    line += fmt::format("; {:.0f} tries cut off", at("/gateways/cut_off"));
  if (at("/gateways/held_up") == 0) return line;
  return line + fmt::format("; {:.0f} tries WAITED FOR A CONNECTION", at("/gateways/held_up"));
}

std::string verdict_lines(const json::value& report) {
  const json::value& check = report.at("check");
  std::string lines;
  for (const json::value& replica : check.at("replicas_left_out").as_array()) {
    lines += fmt::format("uncompared {}\n", text(replica, ""));
  }
  for (const json::value& problem : check.at("problems").as_array()) {
    lines += fmt::format("problem    {}\n", text(problem, ""));
  }
  return lines + fmt::format(
                     "check      {}: {:.0f} answers checked, {:.0f} orders read back, {:.0f} "
                     "replicas compared\n",
                     check.at("ok").as_bool() ? "PASSED" : "FAILED", number(check, "/checked"),
                     number(check, "/orders_read_back"), number(check, "/replicas_compared"));
}

}  // namespace

std::string to_text(const json::value& report) { return text_at(report, 0) + "\n"; }

std::string summary_of(const json::object& object) {
  const json::value report = object;
  const auto at = [&](std::string_view pointer) { return number(report, pointer); };
  const json::array& faults = report.at("faults").as_array();
  const auto struck = std::ranges::count_if(
      faults, [](const json::value& fault) { return fault.at("struck").as_bool(); });
  std::string lines;
  const auto line = [&](std::string_view label, const std::string& content) {
    lines += fmt::format("{:<10} {}\n", label, content);
  };
  line("workload", fmt::format("{} for {:g} s; groups {}, {} payloads, datagrams of {:.0f} B",
                               text(report, "/workload"), at("/duration_s"),
                               report.at("groups").as_array().size(), text(report, "/payload_kind"),
                               at("/datagram_bytes")));
  line("rate", fmt::format("{:.0f} answers/s; {:.0f} of {:.0f} requests answered",
                           at("/answered_per_s"), at("/answered"), at("/offered")));
  line("waits", waits_line(report));
  line("seconds", seconds_line(report));
  for (const auto& [which, stages] : report.at("stages_ms").as_object()) {
    line(which == "slowest" ? "slowest 1%" : std::string_view(which), stages_line(stages));
  }
  line("outcomes", outcomes_line(report));
  line("sales", sales_line(report));
  if (const json::value* list = object.if_contains("waiting_list")) {
    line("list", list_line(*list));
    line("bots", bots_line(*list));
  }
  if (const json::value* stop = object.if_contains("payment_stop"))
    line("payments", payments_line(*stop));
  line("leaders", fmt::format("{:.1f}% of replies, {:.1f}% of repairs, {:.1f}% of bytes sent",
                              100 * at("/leader_share/replies"), 100 * at("/leader_share/repairs"),
                              100 * at("/leader_share/bytes_sent")));
  line("replicas", replicas_line(report));
  line("bytes in", bytes_in_line(report));
  line("clients", fmt::format("{:.0f} bodies, {:.3f}% sent again, {:.1f}% thinned, {:.1f}% "
                              "relayed; {:.0f} nudges, {:.0f} probes",
                              at("/client_traffic/bodies"), 100 * at("/client_resend_share"),
                              100 * at("/thinned_share"), 100 * at("/relayed_share"),
                              at("/client_traffic/nudges"), at("/client_traffic/probes")));
  line("faults",
       fmt::format("{} of {} struck; elections {:.0f}, longest silence {:.0f} ms, longest "
                   "transfer stall {:.0f} ms",
                   struck, faults.size(), at("/elections"), at("/longest_silence_ms"),
                   at("/longest_transfer_stall_ms")));
  if (object.contains("gateways")) line("gateways", gateways_line(report));
  if (report.at("groups").as_array().size() > 1) line("moves", moves_line(object));
  line("generator",
       fmt::format("{}: p99 lag {:.2f} ms, {:.2f} cores",
                   report.at("valid").as_bool() ? "kept up" : "FELL BEHIND, run void",
                   at("/generator/lag_ms/p99"), at("/generator/cpu_s") / at("/duration_s")));
  if (at("/offered") > 0) line("most lag", laggard_line(report));
  return lines + verdict_lines(report);
}

std::string reply_shares_of(const json::object& report) {
  std::map<int, std::vector<double>> groups;
  for (const json::value& replica : report.at("replicas").as_array()) {
    groups[replica.at("group").to_number<int>()].push_back(number(replica, "/counters/replies"));
  }
  std::string lines = "Each replica's share of its group's replies:\n";
  for (const auto& [group, replies] : groups) {
    const double total = std::max(1.0, std::accumulate(replies.begin(), replies.end(), 0.0));
    lines += fmt::format("  group {}", group);
    for (const double count : replies) lines += fmt::format("  {:5.1f}%", 100 * count / total);
    lines += '\n';
  }
  return lines;
}

}  // namespace tessera::bench
