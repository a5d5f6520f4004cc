#include "tessera/tickets/json/waiting_list.h"

#include <fmt/core.h>

#include "tessera/tickets/json/commands.h"
#include "tessera/tickets/json/results.h"

namespace tessera::json {
namespace {

// In the form in which the buyer asked for it.
void write_wanted(Writer& out, const api::Wanted& wanted, const api::Manifest& manifest) {
  if (wanted.standing.count > 0) {
    return out.object("standing", [&](Writer& standing) {
      standing["pool"] = manifest.pools.at(wanted.standing.pool).name;
      standing["count"] = wanted.standing.count;
    });
  }
  out.object("best", [&](Writer& best) {
    best["count"] = wanted.best.count;
    if (wanted.best.section) best["section"] = manifest.sections.at(*wanted.best.section).name;
    if (wanted.best.tier) best["tier"] = manifest.tiers.at(*wanted.best.tier).name;
    best["allow_split"] = wanted.best.allow_split;
  });
}

}  // namespace

api::JoinList read_join(Fields& fields, const api::SeatIndex& index) {
  for (const std::string_view name : {"seats", "channel", "replaces"}) {
    if (fields.has(name)) throw Error(fmt::format("an entry of a waiting list has no {}", name));
  }
  if (fields.has("best") == fields.has("standing"))
    throw Error("an entry of a waiting list needs best or standing, and not both");
  const api::JoinList join{
      fields.id("buyer"),
      {read_best(fields, "best", index).value_or(api::Best{}), read_standing(fields, index)}};
  const uint32_t most = fields.has("best") ? api::kMaxParty : api::kMaxPlacesPerHold;
  if (join.wanted.count() == 0 || join.wanted.count() > most)
    throw Error(fmt::format("the count must be from 1 to {}", most));
  return join;
}

api::SetList read_list_settings(Fields& fields) {
  if (!fields.has("max_offers")) return {};
  return {fields.number<uint32_t>("max_offers")};
}

std::string_view name_of(api::EntryState state) {
  constexpr std::array kNames{"waiting",   "offered", "expired",   "released",
                              "purchased", "left",    "over_limit"};
  return kNames.at(static_cast<size_t>(state));
}

void write_list(Writer& out, const api::ListInfo& list) {
  out["entries"] = list.entries;
  out["waiting"] = list.waiting;
  out["offers"] = list.offers;
  out["live_offers"] = list.live_offers;
  out["max_offers"] = list.max_offers;
  out["cursor"] = std::to_string(list.cursor);
  out["commitment"] = api::hex_of(list.commitment);
  if (list.secret) out["secret"] = api::hex_of(*list.secret);
}

void write_entry(Writer& out, const api::ListEntry& entry, const api::SeatIndex& index) {
  if (entry.hold) {
    write_hold(out, *entry.hold, index);
  } else {
    out["buyer"] = std::to_string(entry.buyer);
  }
  out["state"] = name_of(entry.state);
  // Every answer has a "position" already, which is in the log.
  if (entry.position != 0) out["place_in_line"] = entry.position;
  if (entry.order != 0) out["order"] = order_text(entry.order);
  out["in_draw"] = entry.in_draw;
  out.object("wanted", [&](Writer& inner) { write_wanted(inner, entry.wanted, index.manifest()); });
}

void write_offer(Writer& out, const api::Offer& offer, const api::SeatIndex& index) {
  out["cursor"] = std::to_string(offer.hold_number);
  if (offer.state == api::EntryState::kOffered) {
    write_hold(out,
               {offer.hold, offer.buyer, offer.places, offer.total, offer.deadline, offer.revision},
               index);
  } else {
    out["hold"] = hold_letters(offer.hold);
    out["buyer"] = std::to_string(offer.buyer);
  }
  out["state"] = name_of(offer.state);
  out["in_draw"] = offer.in_draw;
  out.object("wanted", [&](Writer& inner) { write_wanted(inner, offer.wanted, index.manifest()); });
}

}  // namespace tessera::json
