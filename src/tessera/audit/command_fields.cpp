#include "tessera/audit/command_fields.h"

#include "tessera/json/build.h"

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

void put(Object& out, const api::HoldSeats& command) {
  out["buyer"] = std::to_string(command.buyer);
  put(out, command.seats);
  put(out, command.standing);
}

void put(Object& out, const api::HoldBest& command) {
  out["buyer"] = std::to_string(command.buyer);
  out["count"] = command.count;
  if (command.section) out["section"] = *command.section;
  if (command.tier) out["tier"] = *command.tier;
  out["allow_split"] = command.allow_split;
  put(out, command.standing);
}

void put(Object& out, const api::HoldStanding& command) {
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
  out["reason"] = json::utf8_only(command.reason);
}

void put(Object& out, const api::Unblock& command) { put(out, command.seats); }

void put(Object& out, const api::Archive& command) {
  if (command.last_order != 0) out["last_order"] = json::order_text(command.last_order);
  out["force"] = command.force;
}

void put(Object& out, const api::ReserveEvent& command) {
  out = {{"name", json::utf8_only(command.name)}, {"expected_demand", command.expected_demand}};
  if (command.group) out["group"] = *command.group;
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
