#include "tessera/frontends/gateway/routes.h"

#include "tessera/frontends/gateway/batch.h"
#include "tessera/frontends/gateway/catalogue.h"
#include "tessera/frontends/gateway/cluster_view.h"
#include "tessera/frontends/gateway/consumers.h"
#include "tessera/frontends/gateway/feeds.h"
#include "tessera/frontends/gateway/metrics.h"
#include "tessera/frontends/gateway/public_maps.h"
#include "tessera/frontends/gateway/seat_maps.h"
#include "tessera/tickets/json/commands.h"
#include "tessera/tickets/json/waiting_list.h"

namespace tessera::gateway {
namespace {

using api::Command;

template <class T>
Command plain(Input /*in*/) {
  return T{};
}

Command hold(Input in) {
  // It names an order by its number.
  if (!in.reused_name.empty() && in.fields.has("replaces"))
    throw json::name_reused(in.reused_name, in.event);
  return json::read_hold(in.fields, in.index, &in.neighbours);
}
Command hold_package(Input in) {
  if (!api::is_series(in.event)) throw json::Error("only a series has packages");
  return json::read_package(in.fields, in.neighbours);
}
Command cancel(Input in) {
  if (api::is_series(in.event)) throw json::Error("cancel a series date by date");
  // It refunds every order, so a slip in the path or an empty body must not be enough.
  if (json::parse_event(in.fields.text_or("event", "")) != in.event)
    throw json::Error("the body's event must be the ID of the event that the path names");
  return api::CancelEvent{};
}
Command read_hold(Input in) { return api::ReadHold{json::parse_hold(in.item)}; }
Command read_order(Input in) { return api::ReadOrder{json::parse_order(in.item)}; }
Command find_order(Input in) { return api::FindOrder{std::string(in.item)}; }
// A browser takes the references "." and ".." out of a path, however they are encoded.
Command query_order(Input in) { return api::FindOrder{std::string(in.fields.text("reference"))}; }
Command read_buyer(Input in) { return api::ReadBuyer{json::parse_decimal(in.item, "buyer")}; }
Command block(Input in) { return json::read_block(in.fields, in.index); }
Command unblock(Input in) { return json::read_unblock(in.fields, in.index); }
Command set_aside(Input in) { return json::read_set_aside(in.item, in.fields, in.index); }
Command open_channel(Input in) { return json::read_open_channel(in.item, in.fields, in.index); }
Command erase_payload(Input in) { return api::ErasePayload{json::parse_order(in.item)}; }

Command extend(Input in) {
  return api::Extend{json::parse_hold(in.item), in.fields.number<uint64_t>("for_ms")};
}

Command release(Input in) {
  return api::Release{json::parse_hold(in.item), json::read_part(in.fields, in.index)};
}

Command purchase(Input in) {
  return api::Purchase{json::parse_hold(in.item), std::string(in.fields.text_or("reference", ""))};
}

Command refund(Input in) {
  return api::Refund{json::parse_order(in.item), json::read_part(in.fields, in.index),
                     json::read_channel(in.fields)};
}

Command change_order(Input in) {
  return json::read_change(json::parse_order(in.item), in.fields, in.index, in.neighbours);
}

Command read_blocks(Input in) {
  return api::ReadBlocks{in.fields.number_or<api::SeatNumber>("after", 0)};
}

Command read_changes(Input in) {
  return api::ReadChanges{in.fields.number_or<api::Cursor>("after", 0),
                          in.fields.number_or("limit", api::kMaxItemsPerPage)};
}

Command export_orders(Input in) {
  return api::ExportOrders{json::parse_order(in.fields.text_or("after", "ord_0")),
                           in.fields.number_or("limit", api::kMaxOrdersPerPage),
                           in.fields.flag("payloads"), in.fields.number_or<uint64_t>("seen", 0)};
}

Command read_seat(Input in) { return api::ReadSeat{json::read_seat(in.fields, in.index)}; }

Command join_list(Input in) { return json::read_join(in.fields, in.index); }
Command leave_list(Input in) { return api::LeaveList{json::parse_decimal(in.item, "buyer")}; }
Command read_entry(Input in) { return api::ReadListEntry{json::parse_decimal(in.item, "buyer")}; }

Command set_list(Input in) {
  if (api::is_series(in.event)) throw json::Error(json::kSeriesHasNoList);
  return json::read_list_settings(in.fields);
}

Command read_offers(Input in) {
  return api::ReadOffers{in.fields.number_or<uint64_t>("after", 0),
                         in.fields.number_or("limit", api::kMaxItemsPerPage)};
}

Command export_entries(Input in) {
  return api::ExportList{in.fields.number_or<uint32_t>("after", 0),
                         in.fields.number_or("limit", api::kMaxItemsPerPage)};
}

constexpr Role kSale = Role::kSale;
constexpr Role kOperator = Role::kOperator;
constexpr Body kBody = Body::kDecides;
constexpr Body kNoBody = Body::kNothing;
constexpr Body kNarrows = Body::kNarrows;
constexpr auto kCommand = serve_command;

// The busiest come first.
constexpr auto kRoutes = std::to_array<Route>({
    {"POST", "/v1/events/{event}/holds", kSale, kCommand, hold, 201},
    {"POST", "/v1/events/{event}/holds/{hold}/purchase", kSale, kCommand, purchase, 201},
    {"POST", "/v1/events/{event}/holds/{hold}/release", kSale, kCommand, release, 200, kNarrows},
    {"POST", "/v1/events/{event}/holds/{hold}/extend", kSale, kCommand, extend},
    {"POST", "/v1/events/{event}/waiting-list", kSale, kCommand, join_list, 201},
    {"GET", "/v1/events/{event}/waiting-list/{buyer}", kSale, kCommand, read_entry},
    {"POST", "/v1/events/{event}/orders/{order}/refund", kSale, kCommand, refund, 200, kNarrows},
    {"POST", "/v1/events/{event}/packages", kSale, kCommand, hold_package, 201},
    {"POST", "/v1/events/{event}/orders/{order}/change", kSale, kCommand, change_order},
    {"GET", "/v1/events/{event}", kSale, kCommand, plain<api::ReadAvailability>},
    {"POST", "/v1/batch", kSale, serve_batch, nullptr, 200, kBody, Form::kBatch},
    {"GET", "/v1/events/{event}/seat-map", kSale, serve_seat_map},
    {"GET", "/v1/events/{event}/manifest", kSale, serve_manifest},
    {"GET", "/v1/events/{event}/holds/{hold}", kSale, kCommand, read_hold},
    {"GET", "/v1/events/{event}/orders/{order}", kSale, kCommand, read_order},
    {"GET", "/v1/events/{event}/references/{reference}", kSale, kCommand, find_order},
    {"GET", "/v1/events/{event}/references", kSale, kCommand, query_order},
    {"GET", "/v1/events/{event}/buyers/{buyer}", kSale, kCommand, read_buyer},
    {"GET", "/v1/events/{event}/changes", kSale, kCommand, read_changes},
    {"GET", "/v1/events/{event}/changes/stream", kSale, serve_changes, nullptr, 200, kNoBody,
     Form::kStream},
    {"POST", "/v1/events/{event}/waiting-list/{buyer}/leave", kSale, kCommand, leave_list, 200,
     kNoBody},
    {"GET", "/v1/events/{event}/waiting-list", kSale, kCommand, plain<api::ReadList>},
    {"GET", "/v1/events/{event}/offers", kSale, kCommand, read_offers},
    {"GET", "/v1/events/{event}/offers/stream", kSale, serve_offers, nullptr, 200, kNoBody,
     Form::kStream},
    {"GET", "/v1/events/{event}/freeze", kSale, kCommand, plain<api::ReadFreeze>},
    {"GET", "/v1/public/{event}/seat-map", Role::kAnyone, serve_public_map, nullptr, 200, kNoBody,
     Form::kText},
    {"GET", "/v1/events", kSale, serve_list},
    {"GET", "/metrics", kSale, serve_metrics, nullptr, 200, kNoBody, Form::kText},
    {"POST", "/v1/events", kOperator, serve_create, nullptr, 201},
    {"POST", "/v1/series", kOperator, serve_create_series, nullptr, 201},
    {"POST", "/v1/imports", kOperator, serve_import, nullptr, 201, kBody, Form::kText},
    {"POST", "/v1/events/{event}/amend", kOperator, serve_amend},
    {"POST", "/v1/events/{event}/rename", kOperator, serve_rename},
    {"POST", "/v1/events/{event}/seats", kOperator, serve_add_seats},
    {"POST", "/v1/events/{event}/imports", kOperator, serve_import_seats, nullptr, 200, kBody,
     Form::kText},
    {"POST", "/v1/events/{event}/channels/{channel}", kOperator, kCommand, set_aside},
    {"POST", "/v1/events/{event}/channels/{channel}/open", kOperator, kCommand, open_channel, 200,
     kNarrows},
    {"POST", "/v1/events/{event}/orders/{order}/erase-payload", kOperator, kCommand, erase_payload,
     200, kNoBody},
    {"POST", "/v1/events/{event}/block", kOperator, kCommand, block},
    {"POST", "/v1/events/{event}/unblock", kOperator, kCommand, unblock},
    {"POST", "/v1/events/{event}/pause", kOperator, kCommand, plain<api::Pause>, 200, kNoBody},
    {"POST", "/v1/events/{event}/resume", kOperator, kCommand, plain<api::Resume>, 200, kNoBody},
    {"POST", "/v1/events/{event}/freeze", kOperator, kCommand, plain<api::FreezeHolds>, 200,
     kNoBody},
    {"POST", "/v1/events/{event}/thaw", kOperator, kCommand, plain<api::ThawHolds>, 200, kNoBody},
    {"POST", "/v1/events/{event}/set-waiting-list", kOperator, kCommand, set_list},
    {"GET", "/v1/events/{event}/entries", kOperator, kCommand, export_entries},
    {"GET", "/v1/events/{event}/seat", kOperator, kCommand, read_seat},
    {"POST", "/v1/events/{event}/cancel", kOperator, kCommand, cancel},
    {"POST", "/v1/events/{event}/archive", kOperator, serve_archive},
    {"GET", "/v1/events/{event}/blocks", kOperator, kCommand, read_blocks},
    {"GET", "/v1/events/{event}/orders", kOperator, kCommand, export_orders},
    {"GET", "/v1/cluster", kOperator, serve_cluster},
    {"GET", "/v1/consumers", kOperator, serve_consumers},
    {"POST", "/v1/consumers/{consumer}", kOperator, serve_add_consumer, nullptr, 200, kNoBody},
    {"POST", "/v1/consumers/{consumer}/drop", kOperator, serve_drop_consumer, nullptr, 200,
     kNoBody},
    {"GET", "/v1/consumers/{consumer}/feed", kOperator, serve_order_feed},
    {"POST", "/v1/consumers/{consumer}/acknowledge", kOperator, serve_acknowledge},
});

struct Parameters {
  std::string_view reference;
  std::string_view item;
};

struct Pattern {
  std::array<std::string_view, 6> parts;
  size_t size = 0;
};

constexpr auto kPatterns = [] {
  std::array<Pattern, kRoutes.size()> patterns{};
  for (size_t i = 0; i < kRoutes.size(); ++i) {
    for (std::string_view path = kRoutes[i].path; !path.empty();) {
      size_t end = 1;
      while (end < path.size() && path[end] != '/') ++end;
      patterns[i].parts.at(patterns[i].size++) = path.substr(1, end - 1);
      path.remove_prefix(end);
    }
  }
  return patterns;
}();

std::optional<Parameters> fit(const Pattern& pattern, std::span<const std::string_view> segments) {
  if (segments.size() != pattern.size) return std::nullopt;
  Parameters parameters;
  for (size_t i = 0; i < segments.size(); ++i) {
    const std::string_view segment = segments[i];
    const std::string_view part = pattern.parts[i];
    if (segment.empty()) return std::nullopt;
    if (part == "{event}") {
      parameters.reference = segment;
    } else if (part.starts_with('{')) {
      parameters.item = segment;
    } else if (part != segment) {
      return std::nullopt;
    }
  }
  return parameters;
}

}  // namespace

Match match(std::string_view method, std::span<const std::string_view> segments) {
  Match found;
  for (const Route& route : kRoutes) {
    const auto parameters = fit(kPatterns[&route - kRoutes.data()], segments);
    if (!parameters) continue;
    if (route.method == method) {
      const auto operation = static_cast<size_t>(&route - kRoutes.data()) + 1;
      return {&route, operation, std::string(parameters->reference), std::string(parameters->item)};
    }
    found.allowed.append(found.allowed.empty() ? "" : ", ").append(route.method);
  }
  return found;
}

bool is_repeated_without_key(const Route& route) {
  constexpr std::array kServers{serve_create,  serve_create_series, serve_import,
                                serve_archive, serve_acknowledge,   serve_batch};
  return std::ranges::count(kServers, route.serve) > 0;
}

const Route& route_of(size_t operation) { return kRoutes.at(operation - 1); }

}  // namespace tessera::gateway
