#include "tessera/tools/audit/command_fields.h"

#include "tessera/tickets/json/build.h"

namespace tessera::audit {
namespace {

using json::Object;

// Commands with nothing worth an auditor's time, such as reads.
template <class T>
void put(Object& /*out*/, const T& /*command*/) {
  static_assert(api::ReadCommand<T> || std::is_empty_v<T>);
}

void put(Object& out, const api::SeatRuns& seats) {
  json::put_objects(out, "seats", seats, [](Object& item, api::SeatRun run) {
    item = {{"first", run.first}, {"count", run.count}};
  });
}

void put(Object& out, const api::Standing& standing) {
  if (standing.count > 0) out["standing"] = {{"pool", standing.pool}, {"count", standing.count}};
}

void put(Object& out, const std::optional<api::Places>& part) {
  if (!part) return;
  put(out, part->seats);
  put(out, part->standing);
}

void put(Object& out, const std::vector<api::Area>& areas) {
  if (areas.empty()) return;
  json::put_objects(out, "areas", areas, [](Object& item, const api::Area& area) {
    item["section"] = area.section;
    if (!area.row.empty()) item["row"] = json::utf8_only(area.row);
  });
}

void put(Object& out, const std::vector<uint16_t>& pools) {
  if (!pools.empty()) out["pools"] = json::Array(pools.begin(), pools.end());
}

void put_channel(Object& out, const std::string& channel) {
  if (!channel.empty()) out["channel"] = json::utf8_only(channel);
}

template <class T>
void put_given(Object& out, std::string_view name, const std::optional<T>& value) {
  if (value) out[name] = *value;
}

void put_holder(Object& out, const auto& command) {
  put_channel(out, command.channel);
  out["buyer"] = std::to_string(command.buyer);
  if (command.replaces.order != 0) out["replaces"] = json::order_text(command.replaces.order);
  if (command.replaces.event != 0) out["replaces_event"] = json::event_text(command.replaces.event);
}

void put(Object& out, const api::HoldSeats& command) {
  put_holder(out, command);
  put(out, command.seats);
  put(out, command.standing);
}

void put(Object& out, const api::Best& best) {
  out["count"] = best.count;
  put_given(out, "section", best.section);
  put_given(out, "tier", best.tier);
  out["allow_split"] = best.allow_split;
}

void put(Object& out, const api::HoldBest& command) {
  put_holder(out, command);
  put(out, api::Best{command.count, command.section, command.tier, command.allow_split});
  put(out, command.standing);
}

void put(Object& out, const api::HoldStanding& command) {
  put_holder(out, command);
  put(out, command.standing);
}

void put(Object& out, const api::HoldPackage& command) {
  out["buyer"] = std::to_string(command.buyer);
  json::put_objects(out, "parts", command.parts, [](Object& item, const api::Wish& wish) {
    item["event"] = json::event_text(wish.event);
    put_channel(item, wish.channel);
    wish.best ? put(item, *wish.best) : put(item, wish.seats);
    put(item, wish.standing);
  });
  if (command.same_seats) put(out["same_seats"].emplace_object(), *command.same_seats);
}

void put(Object& out, const api::Extend& command) {
  out = {{"hold", json::hold_text(command.hold)}, {"for_ms", command.for_ms}};
}

void put(Object& out, const api::Release& command) {
  out["hold"] = json::hold_text(command.hold);
  put(out, command.part);
}

void put(Object& out, const api::Purchase& command) {
  out = {{"hold", json::hold_text(command.hold)},
         {"reference", json::utf8_only(command.reference)}};
}

void put(Object& out, const api::Refund& command) {
  out["order"] = json::order_text(command.order);
  put(out, command.part);
  put_channel(out, command.channel);
}

void put(Object& out, const api::ChangeOrder& command) {
  out = {{"order", json::order_text(command.order)},
         {"reference", json::utf8_only(command.reference)}};
  put(out["give_up"].emplace_object(), std::optional(command.give_up));
  put_channel(out, command.channel);
  if (command.hold) out["hold"] = json::hold_text(*command.hold);
  if (command.hold_event != 0) out["hold_event"] = json::event_text(command.hold_event);
  put(out["pass_on"].emplace_object(), std::optional(command.pass));
  if (command.to) out["to"] = std::to_string(*command.to);
}

void put(Object& out, const api::CreateEvent& command) {
  out["manifest_bytes"] = command.packed_manifest.size();
}

void put(Object& out, const api::Block& command) {
  put(out, command.seats);
  put(out, command.areas);
  put(out, command.pools);
  if (command.even_taken) out["even_taken"] = true;
  out["reason"] = json::utf8_only(command.reason);
}

void put(Object& out, const api::Unblock& command) {
  put(out, command.seats);
  put(out, command.areas);
  put(out, command.pools);
}

void put(Object& out, const api::Amend& command) {
  put_given(out, "max_per_buyer", command.max_per_buyer);
  put_given(out, "hold_ms", command.hold_ms);
  put_given(out, "max_hold_ms", command.max_hold_ms);
  put_given(out, "opens_at", command.opens_at);
  put_given(out, "closes_at", command.closes_at);
  put_given(out, "decimals", command.decimals);
  json::put_objects(out, "prices", command.prices, [](Object& item, api::TierPrice price) {
    item = {{"tier", price.tier}, {"price", price.price}};
  });
}

void put(Object& out, const api::AddSeats& command) {
  if (command.listing == api::Listing::kOnlyNew)
    out["confirmation"] = std::to_string(command.confirmation);
  out["manifest_bytes"] = command.packed_manifest.size();
}

void put(Object& out, const api::SetAside& command) {
  put_channel(out, command.channel);
  put(out, command.seats);
  put(out, command.areas);
  if (command.allow_empty) out["allow_empty"] = true;
  json::put_objects(out, "standing", command.standing, [](Object& item, api::Share share) {
    item = {{"pool", share.pool}, {"count", share.count}};
  });
  put_given(out, "opens_at", command.opens_at);
  put_given(out, "closes_at", command.closes_at);
}

void put(Object& out, const api::OpenChannel& command) {
  put_channel(out, command.channel);
  put(out, command.seats);
  put(out, command.areas);
}

void put(Object& out, const api::ErasePayload& command) {
  out["order"] = json::order_text(command.order);
}

void put(Object& out, const api::AmendEntry& command) {
  out["event"] = json::event_text(command.event);
  if (command.name) out["name"] = json::utf8_only(*command.name);
  put_given(out, "expected_demand", command.expected_demand);
  if (command.stamp) out["event_position"] = std::to_string(command.stamp->position);
}

void put(Object& out, const api::Archive& command) {
  if (command.last_order != 0) out["last_order"] = json::order_text(command.last_order);
  out["force"] = command.force;
  if (command.seen) out["seen"] = std::to_string(*command.seen);
  if (command.discard_payloads) out["discard_payloads"] = true;
}

void put(Object& out, const api::ReserveEvent& command) {
  out = {{"name", json::utf8_only(command.name)}, {"expected_demand", command.expected_demand}};
  if (command.group) out["group"] = *command.group;
  if (command.is_series) out["is_series"] = true;
  if (command.series != 0) out["series"] = json::event_text(command.series);
}

void put(Object& out, const api::MoveEvent& command) {
  out = {{"to", command.to}, {"by_balancer", command.only_from.has_value()}};
  if (command.pin) out["pin"] = true;
}

void put(Object& out, const api::PinEvent& command) { out["pinned"] = command.pinned; }

void put(Object& out, const api::SetGroupState& command) { out["state"] = name_of(command.state); }

void put(Object& out, const api::KeepForBackup& command) { out["for_ms"] = command.for_ms; }

void put(Object& out, const api::RenewForBackup& command) { out["for_ms"] = command.for_ms; }

void put(Object& out, const api::ClaimGroup& command) { out["group"] = command.names.group; }

void put(Object& out, const api::NoteGroups& command) {
  out = {{"group", command.from}, {"count", command.count}};
}

void put(Object& out, const api::WriteOffGroup& command) { out["group"] = command.group; }

void put(Object& out, const api::AvoidGroups& command) {
  out["groups"] = json::Array(command.groups.begin(), command.groups.end());
}

void put(Object& out, const api::MoveStep& command) { out["bytes"] = command.step.size(); }

void put(Object& out, const api::AddConsumer& command) {
  out["consumer"] = json::utf8_only(command.name);
}

void put(Object& out, const api::DropConsumer& command) {
  out["consumer"] = json::utf8_only(command.name);
}

void put(Object& out, const api::Acknowledge& command) {
  out = {{"consumer", json::utf8_only(command.consumer.name)},
         {"through", std::to_string(command.through)}};
}

void put(Object& out, const api::JoinList& command) {
  const auto& [best, standing] = command.wanted;
  out["buyer"] = std::to_string(command.buyer);
  if (best.count > 0) out["count"] = best.count;
  put_given(out, "section", best.section);
  put_given(out, "tier", best.tier);
  if (best.allow_split) out["allow_split"] = true;
  put(out, standing);
}

void put(Object& out, const api::LeaveList& command) {
  out["buyer"] = std::to_string(command.buyer);
}

void put(Object& out, const api::SetList& command) {
  put_given(out, "max_offers", command.max_offers);
}

void put(Object& out, const api::RetireEvent& command) {
  out["event"] = json::event_text(command.event);
}

}  // namespace

Object fields_of(const api::Command& command) {
  Object out;
  std::visit([&](const auto& typed) { put(out, typed); }, command);
  return out;
}

}  // namespace tessera::audit
