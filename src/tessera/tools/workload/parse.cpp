#include "tessera/tools/workload/parse.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <fstream>

#include "tessera/tickets/api/limits.h"
#include "tessera/tickets/api/series.h"
#include "tessera/tools/workload/fields.h"

namespace tessera::workload {
namespace {

constexpr Bounds kShare{0, 1};
constexpr Bounds kWeight{0, 1e12};
constexpr Bounds kZipf{0, 10};
constexpr double kMaxUsers = 1e15;
constexpr double kMaxEvents = 1'000'000;
using api::kMaxSeats;
constexpr double kMaxClients = 20'000;

constexpr double kMaxOverload = 1000;
constexpr uint32_t kDefaultRetryMax = 3;
constexpr uintmax_t kMaxFileBytes = kMiB;
constexpr Span kDefaultStops{2ms, 10ms};

Inventory read_inventory(Fields fields) {
  const auto count = [&](std::string_view key, Bounds bounds) {
    return static_cast<uint32_t>(fields.need(key, fields.whole(key, bounds)));
  };
  Inventory inventory;
  inventory.events = count("events", {1, kMaxEvents});
  inventory.sections = count("sections", {0, api::kMaxSections});
  inventory.rows = count("rows", {0, kMaxSeats});
  inventory.seats_per_row = count("seats_per_row", {0, kMaxSeats});
  inventory.standing = fields.whole("standing", {0, api::kMaxStanding}).value_or(0);
  inventory.max_per_buyer = count("max_per_buyer", {0, 1e9});
  inventory.hold_ttl = fields.need("hold_ttl_s", fields.time("hold_ttl_s", 1ms));
  inventory.forecast_error = fields.number("forecast_error", kShare);
  inventory.copies = fields.whole("copies", {1, kMaxEvents}).value_or(1);
  inventory.replace_at_sold = fields.number("replace_at_sold", kShare);
  fields.finish();
  if (inventory.replace_at_sold == 0.0) fields.fail("replace_at_sold", "must be above 0");
  if (inventory.seats() > kMaxSeats) {
    fields.fail("sections", fmt::format("* rows * seats_per_row is {}, but an event has at most {}",
                                        inventory.seats(), kMaxSeats));
  }
  if (inventory.capacity() == 0) fields.fail("standing", "must be above 0 if there are no seats");
  if (static_cast<double>(inventory.events) * inventory.copies > kMaxEvents) {
    fields.fail("copies", fmt::format("* events must be at most {}", kMaxEvents));
  }
  return inventory;
}

bool any_weight(const std::vector<Pair>& pairs) {
  return std::ranges::any_of(pairs, [](Pair pair) { return pair.second > 0; });
}

std::vector<Pair> read_sizes(Fields& fields, std::string_view key, Bounds bounds) {
  std::vector<Pair> sizes =
      fields.pairs(key, bounds, kWeight).value_or(std::vector<Pair>{{bounds.low, 1}});
  if (!any_weight(sizes)) fields.fail(key, "needs a weight above 0");
  for (const Pair size : sizes) {
    if (size.first != std::floor(size.first)) fields.fail(key, "must give whole sizes");
  }
  return sizes;
}

std::vector<Pair> read_shape(Fields& fields) {
  std::vector<Pair> shape = fields.pairs("shape", {0, seconds_of(24h)}, {0, kMaxOverload})
                                .value_or(std::vector<Pair>{{0, 1}});
  if (!std::ranges::is_sorted(shape, {}, &Pair::first)) {
    fields.fail("shape", "must list its seconds in order");
  }
  if (!any_weight(shape)) fields.fail("shape", "needs a share above 0");
  return shape;
}

Traffic read_traffic(Fields fields, uint64_t users) {
  Traffic traffic;
  traffic.shape = read_shape(fields);
  traffic.event_zipf = fields.number("event_zipf", kZipf).value_or(0);
  traffic.section_zipf = fields.number("section_zipf", kZipf).value_or(0);
  traffic.party_size = read_sizes(fields, "party_size", {1, api::kMaxParty});
  traffic.payload_bytes = read_sizes(fields, "payload_bytes", {0, kMaxPayloadBytes});
  traffic.payload_kind =
      static_cast<PayloadKind>(fields.word("payload_kind", kPayloadKindNames).value_or(0));
  traffic.request_ids = static_cast<IdKind>(fields.word("request_ids", kIdKindNames).value_or(0));
  traffic.bot_users = fields.whole("bot_users", {0, kMaxUsers}).value_or(0);
  traffic.bot_share = fields.number("bot_share", kShare).value_or(0);
  traffic.repeat_share = fields.number("repeat_share", kShare).value_or(0);
  traffic.repeat_after = fields.span("repeat_after_ms").value_or(Span{});
  traffic.repeat_altered_share = fields.number("repeat_altered_share", kShare).value_or(0);
  traffic.rerank_at = fields.times("rerank_at_s");
  traffic.retry_after = fields.time("retry_after_ms", 1ms);
  traffic.retry_max = fields.whole("retry_max", {0, 1000}).value_or(kDefaultRetryMax);
  traffic.client_lifetime = fields.time("client_lifetime_s", 1ms);
  traffic.client_zipf = fields.number("client_zipf", kZipf).value_or(0);
  traffic.client_max_in_flight = fields.whole("client_max_in_flight", {1, 1e6});
  fields.finish();
  if (traffic.bot_share > 0 && traffic.bot_users == 0) {
    fields.fail("bot_users", "must be above 0 when bot_share is");
  }
  // A file cut down with --set users=N keeps working: all of its buyers are then bots.
  traffic.bot_users = std::min(traffic.bot_users, users);
  return traffic;
}

Mix read_mix(Fields fields, const Inventory& inventory, bool has_lists) {
  const auto weight = [&](std::string_view key) { return fields.number(key, kWeight).value_or(0); };
  const Mix mix{weight("hold_best"),         weight("hold_seats"), weight("hold_standing"),
                weight("read_availability"), weight("read_order"), weight("join"),
                weight("read_entry")};
  fields.finish();
  const double seated = mix.hold_best + mix.hold_seats;
  const double listed = mix.join + mix.read_entry;
  if (listed > 0 && !has_lists) fields.fail("join", "and mix.read_entry need a [waiting_list]");
  if (seated + listed + mix.hold_standing + mix.read_availability + mix.read_order == 0) {
    throw BadWorkload("mix needs a weight above 0");
  }
  if (mix.hold_standing > 0 && inventory.standing == 0) {
    fields.fail("hold_standing", "must be 0 when inventory.standing is");
  }
  if (seated > 0 && inventory.seats() == 0) {
    fields.fail("hold_best", "and mix.hold_seats must be 0 when events have no seats");
  }
  return mix;
}

AfterHold read_after_hold(Fields fields) {
  AfterHold after;
  after.purchase = fields.number("purchase", kWeight).value_or(0);
  after.release = fields.number("release", kWeight).value_or(0);
  const bool acts = after.purchase + after.release > 0;
  after.abandon = fields.number("abandon", kWeight).value_or(acts ? 0 : 1);
  after.think = fields.span("think_ms").value_or(Span{});
  after.refund_share = fields.number("refund_share", kShare).value_or(0);
  fields.finish();
  if (!acts && after.abandon == 0) {
    throw BadWorkload("after_hold needs a weight above 0 for purchase, release or abandon");
  }
  return after;
}

Tour read_tour(Fields fields, const Inventory& inventory) {
  if (inventory.replace_at_sold || inventory.all_events() > api::kMaxDates)
    throw BadWorkload(fmt::format("a tour has at most {} events, and no inventory.replace_at_sold",
                                  api::kMaxDates));
  const auto share = [&](std::string_view key) { return fields.number(key, kShare).value_or(0); };
  Tour tour{static_cast<uint32_t>(fields.whole("max_per_buyer", {0, 1e9}).value_or(0)),
            share("package_share"),
            read_sizes(fields, "package_dates", {1, api::kMaxPartsPerPackage}),
            share("same_seats_share"),
            share("exchange_share"),
            share("transfer_share")};
  fields.finish();
  return tour;
}

WaitingList read_waiting_list(Fields fields, const Workload& workload) {
  if (workload.inventory.replace_at_sold || workload.tour)
    throw BadWorkload("waiting_list goes with neither inventory.replace_at_sold nor a tour");
  const WaitingList list{fields.need("opens_at_s", fields.time("opens_at_s")),
                         static_cast<uint32_t>(fields.whole("max_offers", {0, 1e9}).value_or(0))};
  fields.finish();
  return list;
}

PaymentStop read_payment_stop(Fields fields, const Workload& workload) {
  if (workload.inventory.replace_at_sold)
    throw BadWorkload("payment_stop does not go with inventory.replace_at_sold");
  PaymentStop stop{.from = fields.need("at_s", fields.time("at_s"))};
  stop.until = stop.from + fields.need("for_s", fields.time("for_s"));
  stop.freezes = fields.word("holds", {"frozen", "ageing"}).value_or(0) == 0;
  fields.finish();
  if (stop.until > workload.duration) fields.fail("for_s", "must end within duration_s");
  return stop;
}

Network read_network(Fields fields) {
  Network network;
  network.loss = fields.number("loss", kShare).value_or(0);
  network.loss_burst = fields.number("loss_burst", {1, 1e6}).value_or(1);
  network.shared_loss = fields.number("shared_loss", kShare).value_or(0);
  network.duplicate = fields.number("duplicate", kShare).value_or(0);
  network.every_link = fields.word("links", {"clients", "all"}) == 1;
  network.max_datagram_bytes = fields.whole("max_datagram_bytes", {kMinDatagramBytes, UINT16_MAX});
  fields.finish();
  return network;
}

void read_groups(Fields& fields, Fault& fault) {
  const toml::node* group = fields.node("group");
  if (group != nullptr && group->is_number()) {
    fault.groups = GroupChoice::kNumbered;
    fault.group = fields.whole("group", {0, UINT16_MAX}).value_or(0);
  } else {
    fault.groups = static_cast<GroupChoice>(fields.word("group", {"busiest", "all"}).value_or(0));
  }
}

Fault read_fault(Fields& fields) {
  Fault fault;
  fault.at = fields.need("at_s", fields.time("at_s"));
  fault.lasts = fields.time("for_s");
  fault.action = static_cast<Action>(fields.need("action", fields.word("action", kActionNames)));
  const std::optional<size_t> target = fields.word("target", kTargetNames);
  if (fault.action != Action::kRestartGroup) {
    fault.target = static_cast<Target>(fields.need("target", target));
  }
  read_groups(fields, fault);
  const std::optional<Duration> sync_delay = fields.time("sync_delay_ms");
  const std::optional<double> loss = fields.number("loss", kShare);
  if (fault.action == Action::kSlowDisk)
    fault.sync_delay = fields.need("sync_delay_ms", sync_delay);
  if (fault.action == Action::kLossy) fault.loss = fields.need("loss", loss);
  const std::optional<double> share = fields.number("share", {0.001, 0.999});
  const std::optional<Span> stops = fields.span("stops_ms");
  if (fault.action == Action::kStutter) fault.share = fields.need("share", share);
  fault.stops = stops.value_or(kDefaultStops);
  fields.finish();
  if ((share || stops) && fault.action != Action::kStutter)
    fields.fail(share ? "share" : "stops_ms", "goes only with action = \"stutter\"");
  if (fault.target == Target::kAll && fault.action != Action::kStutter)
    fields.fail("target", "can be \"all\" only with action = \"stutter\"");
  if (fault.stops.high == 0us) fields.fail("stops_ms", "must end above 0");
  if (sync_delay && fault.action != Action::kSlowDisk) {
    fields.fail("sync_delay_ms", "goes only with action = \"slow_disk\"");
  }
  if (loss && fault.action != Action::kLossy)
    fields.fail("loss", "goes only with action = \"lossy\"");
  return fault;
}

Workload read_workload(const toml::table& root) {
  Fields fields(&root, "");
  Workload workload;
  workload.name = fields.text("name").value_or("unnamed");
  workload.seed = fields.whole("seed", {0, 9e18}).value_or(0);
  workload.duration = fields.need("duration_s", fields.time("duration_s", 1ms));
  workload.users = fields.need("users", fields.whole("users", {1, kMaxUsers}));
  workload.clients = fields.need("clients", fields.whole("clients", {1, kMaxClients}));
  workload.moves_per_s = fields.number("moves_per_s", {0, 1000}).value_or(0);
  const Fields inventory = fields.table("inventory");
  const Fields traffic = fields.table("traffic");
  const Fields mix = fields.table("mix");
  const Fields after_hold = fields.table("after_hold");
  const Fields network = fields.table("network");
  const Fields tour = fields.table("tour");
  const Fields waiting_list = fields.table("waiting_list");
  const Fields payment_stop = fields.table("payment_stop");
  std::vector<Fields> faults = fields.tables("fault");
  fields.finish();

  workload.inventory = read_inventory(inventory);
  workload.traffic = read_traffic(traffic, workload.users);
  workload.mix = read_mix(mix, workload.inventory, root.contains("waiting_list"));
  workload.after_hold = read_after_hold(after_hold);
  workload.network = read_network(network);
  if (root.contains("tour")) workload.tour = read_tour(tour, workload.inventory);
  if (root.contains("waiting_list"))
    workload.waiting_list = read_waiting_list(waiting_list, workload);
  if (root.contains("payment_stop"))
    workload.payment_stop = read_payment_stop(payment_stop, workload);
  for (Fields& fault : faults) workload.faults.push_back(read_fault(fault));
  std::ranges::stable_sort(workload.faults, {}, &Fault::at);
  return workload;
}

// A table whose one key is "value".
toml::table parse_value(const std::string& text) {
  try {
    return toml::parse("value = " + text);
  } catch (const toml::parse_error&) {
    return toml::table{{"value", text}};  // Shells eat the quotes of payload_kind="json".
  }
}

void apply_override(toml::table& root, const std::string& assignment) {
  const size_t equals = assignment.find('=');
  if (equals == std::string::npos || equals == 0) {
    throw BadWorkload(fmt::format("\"{}\" is not KEY=VALUE", assignment));
  }
  const std::string path = assignment.substr(0, equals);
  const size_t dot = path.rfind('.');
  toml::table* parent = &root;
  if (dot != std::string::npos) {
    const std::string parent_path = path.substr(0, dot);
    if (!root.at_path(parent_path)) root.insert(parent_path, toml::table{});
    parent = root.at_path(parent_path).as_table();
    if (parent == nullptr) throw BadWorkload(fmt::format("{} is an unknown key", path));
  }
  const toml::table value = parse_value(assignment.substr(equals + 1));
  parent->insert_or_assign(path.substr(dot + 1), value.at("value"));
}

}  // namespace

Workload parse_workload(std::string_view text, std::span<const std::string> overrides) {
  toml::table root;
  try {
    root = toml::parse(text);
  } catch (const toml::parse_error& error) {
    throw BadWorkload(fmt::format("line {}: {}", error.source().begin.line, error.description()));
  }
  for (const std::string& assignment : overrides) apply_override(root, assignment);
  return read_workload(root);
}

Workload load_workload(const std::filesystem::path& file, std::span<const std::string> overrides) {
  try {
    std::error_code error;
    const uintmax_t size = std::filesystem::file_size(file, error);
    if (error) throw BadWorkload(error.message());
    if (size > kMaxFileBytes) throw BadWorkload("too large for a workload file");
    std::string text(size, '\0');
    if (!std::ifstream(file).read(text.data(), size)) throw BadWorkload("cannot be read");
    return parse_workload(text, overrides);
  } catch (const BadWorkload& error) {
    throw BadWorkload(fmt::format("{}: {}", file.string(), error.what()));
  }
}

}  // namespace tessera::workload
