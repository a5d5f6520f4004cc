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

void put(Object& out, const api::HoldSeats& command) {
  put_channel(out, command.channel);
  out["buyer"] = std::to_string(command.buyer);
  put(out, command.seats);
  put(out, command.standing);
}

void put(Object& out, const api::HoldBest& command) {
  put_channel(out, command.channel);
  out["buyer"] = std::to_string(command.buyer);
  out["count"] = command.count;
  if (command.section) out["section"] = *command.section;
  if (command.tier) out["tier"] = *command.tier;
  out["allow_split"] = command.allow_split;
  put(out, command.standing);
}

void put(Object& out, const api::HoldStanding& command) {
  put_channel(out, command.channel);
  out["buyer"] = std::to_string(command.buyer);
  put(out, command.standing);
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
