#include "tessera/tickets/json/commands.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <fmt/core.h>

#include <algorithm>

#include "tessera/base/prefetch.h"
#include "tessera/tickets/compare/encodings.h"

namespace tessera::json {
namespace {

using Find = std::optional<uint16_t> (api::SeatIndex::*)(std::string_view) const;

std::optional<uint16_t> look_up_name(std::string_view name, const api::SeatIndex& index,
                                     Find find) {
  if (const auto found = (index.*find)(name)) return found;
  for (const std::string& form : compare::encodings_of(name)) {
    if (const auto found = (index.*find)(form)) return found;
  }
  return std::nullopt;
}

// The row's label as the event encodes it.
std::optional<std::string> look_up_row(uint16_t section, std::string_view row,
                                       const api::SeatIndex& index) {
  for (std::string& form : compare::encodings_of(row)) {
    if (index.has_row(index.manifest().sections[section].name, form)) return std::move(form);
  }
  return std::nullopt;
}

std::optional<api::SeatNumber> look_up_seat(const api::SeatLabel& label,
                                            const api::SeatIndex& index) {
  if (const auto found = index.find(label)) return found;
  const auto section = look_up_name(label.section, index, &api::SeatIndex::find_section);
  const auto row = section ? look_up_row(*section, label.row, index) : std::nullopt;
  if (!section || !row) return std::nullopt;
  for (const std::string& seat : compare::encodings_of(label.seat)) {
    if (const auto found = index.find({index.manifest().sections[*section].name, *row, seat}))
      return found;
  }
  return std::nullopt;
}

uint16_t read_name(Fields& fields, std::string_view field, const api::SeatIndex& index, Find find) {
  const std::string_view name = fields.text(field);
  if (const auto found = look_up_name(name, index, find)) return *found;
  const char* hint = index.find_pool(name) ? "; that is a pool of standing places" : "";
  throw Error(fmt::format("the event has no {} {}{}", field, quote(name), hint),
              api::Status::kUnknownSeat);
}

// These lists are sorted, so that a retry may give them in any order.
std::vector<api::Area> read_areas(Fields& fields, const api::SeatIndex& index) {
  std::vector<api::Area> areas;
  fields.each("areas", [&](Fields& inner) {
    const uint16_t section = read_name(inner, "section", index, &api::SeatIndex::find_section);
    const std::string_view typed = inner.text_or("row", "");
    const std::optional<std::string> row =
        inner.has("row") ? look_up_row(section, typed, index) : "";
    if (!row) {
      throw Error(fmt::format("the event has no row {} in section {}", quote(typed),
                              quote(inner.text("section"))),
                  api::Status::kUnknownSeat);
    }
    areas.push_back({section, *row});
  });
  std::ranges::sort(areas, {},
                    [](const api::Area& area) { return std::tie(area.section, area.row); });
  return areas;
}

template <class Command>
Command with_some_places(Command command) {
  if (command.seats.empty() && command.areas.empty() && command.pools.empty()) {
    throw Error("name some seats, a row, a section or a pool");
  }
  return command;
}

std::vector<uint16_t> read_pools(Fields& fields, const api::SeatIndex& index) {
  std::vector<uint16_t> pools;
  if (!fields.has("pools")) return pools;
  for (const std::string& name : fields.texts("pools")) {
    const std::optional<uint16_t> pool = look_up_name(name, index, &api::SeatIndex::find_pool);
    if (!pool) throw Error("the event has no pool " + quote(name), api::Status::kUnknownSeat);
    pools.push_back(*pool);
  }
  std::ranges::sort(pools);
  return pools;
}

template <class T>
std::optional<T> number_if_given(Fields& fields, std::string_view name) {
  return fields.has(name) ? std::optional(fields.number<T>(name)) : std::nullopt;
}

std::optional<UnixMs> time_if_given(Fields& fields, std::string_view name) {
  if (!fields.has(name)) return std::nullopt;
  return fields.text(name) == "none" ? 0 : fields.time(name);
}

}  // namespace

api::Standing read_standing(Fields& fields, const api::SeatIndex& index) {
  api::Standing standing;
  fields.object("standing", [&](Fields& inner) {
    standing.pool = read_name(inner, "pool", index, &api::SeatIndex::find_pool);
    standing.count = inner.number<uint16_t>("count");
  });
  return standing;
}

std::optional<api::Best> read_best(Fields& fields, std::string_view name,
                                   const api::SeatIndex& index) {
  std::optional<api::Best> best;
  fields.object(name, [&](Fields& inner) {
    best = {.count = inner.number<uint16_t>("count"), .allow_split = inner.flag("allow_split")};
    if (inner.has("tier")) best->tier = read_name(inner, "tier", index, &api::SeatIndex::find_tier);
    if (inner.has("section"))
      best->section = read_name(inner, "section", index, &api::SeatIndex::find_section);
  });
  return best;
}

api::SeatNumber read_seat(Fields& fields, const api::SeatIndex& index) {
  const api::SeatLabel label{fields.text("section"), fields.text("row"), fields.text("seat")};
  if (const auto number = look_up_seat(label, index)) return *number;
  throw Error(fmt::format("the event has no seat {} in row {} of section {}", quote(label.seat),
                          quote(label.row), quote(label.section)),
              api::Status::kUnknownSeat);
}

api::SeatRuns read_seats(Fields& fields, const api::SeatIndex& index) {
  std::vector<api::SeatNumber> numbers;
  fields.each("seats", [&](Fields& seat) {
    numbers.reserve(8);  // Most parties fit.
    numbers.push_back(read_seat(seat, index));
  });
  return api::runs_of(std::move(numbers));
}

api::Command read_hold(Fields& fields, const api::SeatIndex& index, Neighbours* dates) {
  api::OrderRef replaces;
  fields.object("replaces", [&](Fields& inner) {
    replaces.order = parse_order(inner.text("order"));
    if (replaces.order == 0) throw Error("there is no ord_0", api::Status::kUnknownOrder);
    if (inner.has("event") && dates != nullptr) replaces.event = dates->id_of(inner.text("event"));
  });
  const api::BuyerId buyer = fields.id("buyer");
  const api::Standing standing = read_standing(fields, index);
  api::SeatRuns seats = read_seats(fields, index);
  if (!seats.empty() && fields.has("best")) throw Error("give seats or best, not both");
  std::string channel = read_channel(fields);
  if (!seats.empty())
    return api::HoldSeats{buyer, std::move(seats), standing, std::move(channel), replaces};
  if (!fields.has("best")) {
    if (!fields.has("standing")) throw Error("a hold needs seats, best or standing");
    return api::HoldStanding{buyer, standing, std::move(channel), replaces};
  }
  const auto [count, section, tier, allow_split] =
      read_best(fields, "best", index).value_or(api::Best{});
  return api::HoldBest{buyer,   count, section, tier, allow_split, standing, std::move(channel),
                       replaces};
}

api::HoldPackage read_package(Fields& fields, Neighbours& dates) {
  api::HoldPackage package{fields.id("buyer")};
  const bool same = fields.has("same_seats");
  fields.each("parts", [&](Fields& part) {
    if (package.parts.size() == api::kMaxPartsPerPackage)
      throw Error(fmt::format("a package has at most {} parts", api::kMaxPartsPerPackage));
    const int choices = int{same} + int{part.has("seats")} + int{part.has("best")};
    if (choices > 1)
      throw Error("give a part seats or best, or the package same_seats: only one of them");
    if (choices == 0 && !part.has("standing")) throw Error("a part needs seats, best or standing");
    const auto [event, index] = dates.find(part.text("event"));
    if (std::ranges::count(package.parts, event, &api::Wish::event) > 0)
      throw Error(fmt::format("two parts are for {}", quote(part.text("event"))));
    if (package.parts.empty()) package.same_seats = read_best(fields, "same_seats", index);
    package.parts.push_back({event, read_seats(part, index), read_best(part, "best", index),
                             read_standing(part, index), read_channel(part)});
  });
  if (package.parts.empty()) throw Error("a package needs parts");
  return package;
}

std::optional<api::Places> read_part(Fields& fields, const api::SeatIndex& index) {
  if (!fields.has("seats") && !fields.has("standing")) return std::nullopt;
  return api::Places{read_seats(fields, index), read_standing(fields, index)};
}

api::ChangeOrder read_change(api::OrderId order, Fields& fields, const api::SeatIndex& index,
                             Neighbours& dates) {
  api::ChangeOrder change{.order = order,
                          .reference = std::string(fields.text_or("reference", "")),
                          .channel = read_channel(fields)};
  const auto read_places = [&](std::string_view name, api::Places& places) {
    fields.object(name, [&](Fields& inner) {
      places = read_part(inner, index).value_or(api::Places{});
      if (count_of(places) == 0) throw Error(fmt::format("{} names no places", name));
    });
  };
  read_places("give_up", change.give_up);
  read_places("pass_on", change.pass);
  if (fields.has("to") != fields.has("pass_on")) throw Error("pass_on and to go together");
  if (fields.has("to")) change.to = fields.id("to");
  if (fields.has("hold") || fields.has("hold_event")) change.hold = parse_hold(fields.text("hold"));
  if (fields.has("hold_event")) change.hold_event = dates.id_of(fields.text("hold_event"));
  if (!change.hold && !change.to && !fields.has("give_up"))
    throw Error("a change needs give_up, hold or pass_on");
  if (!change.hold && !change.to && !change.reference.empty())
    throw Error("this change makes no order that could have the reference");
  return change;
}

api::Block read_block(Fields& fields, const api::SeatIndex& index) {
  return with_some_places(
      api::Block{read_seats(fields, index), std::string(fields.text_or("reason", "")),
                 read_areas(fields, index), read_pools(fields, index), fields.flag("even_taken")});
}

api::Unblock read_unblock(Fields& fields, const api::SeatIndex& index) {
  return with_some_places(api::Unblock{read_seats(fields, index), read_areas(fields, index),
                                       read_pools(fields, index)});
}

api::SetAside read_set_aside(std::string_view channel, Fields& fields,
                             const api::SeatIndex& index) {
  if (channel.size() > api::kMaxLabelBytes || utf8_only(channel) != channel) {
    throw Error(fmt::format("a channel's name has up to {} bytes of UTF-8", api::kMaxLabelBytes));
  }
  api::SetAside command{std::string(channel),
                        read_seats(fields, index),
                        read_areas(fields, index),
                        {},
                        time_if_given(fields, "opens_at"),
                        time_if_given(fields, "closes_at")};
  command.allow_empty = fields.flag("allow_empty");
  fields.each("standing", [&](Fields& share) {
    command.standing.push_back({read_name(share, "pool", index, &api::SeatIndex::find_pool),
                                share.number<uint32_t>("count")});
  });
  std::ranges::sort(command.standing, {}, &api::Share::pool);
  return command;
}

api::OpenChannel read_open_channel(std::string_view channel, Fields& fields,
                                   const api::SeatIndex& index) {
  api::OpenChannel command{std::string(channel), read_seats(fields, index),
                           read_areas(fields, index)};
  // An empty list is more likely a slip than a wish for everything.
  if ((fields.has("seats") || fields.has("areas")) && command.seats.empty() &&
      command.areas.empty()) {
    throw Error("name some seats or areas, or leave both out to open the whole channel");
  }
  return command;
}

api::Amend read_amend(Fields& fields, const api::SeatIndex& index) {
  api::Amend amend{number_if_given<uint32_t>(fields, "max_per_buyer"),
                   number_if_given<uint64_t>(fields, "hold_ms"),
                   number_if_given<uint64_t>(fields, "max_hold_ms"),
                   time_if_given(fields, "opens_at"), time_if_given(fields, "closes_at")};
  amend.decimals = number_if_given<uint8_t>(fields, "decimals");
  fields.each("prices", [&](Fields& price) {
    amend.prices.push_back({read_name(price, "tier", index, &api::SeatIndex::find_tier),
                            price.number<api::Money>("price")});
  });
  std::ranges::sort(amend.prices, {}, &api::TierPrice::tier);
  if (std::ranges::adjacent_find(amend.prices, {}, &api::TierPrice::tier) != amend.prices.end()) {
    throw Error("a tier is given two prices");
  }
  return amend;
}

std::string explain_invalid(const api::Amend& amend) {
  const std::vector<std::string> problems = api::validate(amended({.hold_ms = 1}, amend));
  if (!problems.empty()) return problems.front();
  if (std::ranges::any_of(amend.prices,
                          [](api::TierPrice given) { return given.price > api::kMaxPrice; }))
    return fmt::format("a price is at most {}", api::kMaxPrice);
  std::vector<std::string> causes;
  if (amend.hold_ms || amend.max_hold_ms)
    causes.emplace_back("the longest hold time is shorter than the hold time");
  if (amend.opens_at || amend.closes_at) causes.emplace_back("the sale must close after it opens");
  if (amend.decimals) {
    causes.push_back(fmt::format(
        "decimals are at most {}, and those that an event was created with never change",
        api::kMaxDecimals));
  }
  return absl::StrJoin(causes, ", or ");
}

std::string read_event_name(Fields& fields) {
  std::string name(fields.text("name"));
  if (name.empty() || name.size() > api::kMaxNameBytes || utf8_only(name) != name) {
    throw Error(fmt::format("name must be 1 to {} bytes of UTF-8", api::kMaxNameBytes));
  }
  if (parse_event(name)) throw Error("name must not look like an event's ID");
  return name;
}

std::string read_channel(Fields& fields) {
  const std::string_view channel = fields.text_or("channel", "");
  if (channel.empty() && fields.has("channel"))
    throw Error("channel is empty; leave it out for the general sale");
  return std::string(channel);
}

api::Archive read_archive(Fields& fields) {
  return {.force = fields.flag("force"),
          .seen = fields.has("seen") ? std::optional(parse_decimal(fields.text("seen"), "seen"))
                                     : std::nullopt,
          .discard_payloads = fields.flag("discard_payloads")};
}

Bytes read_payload(Fields& fields) {
  thread_local std::string decoded;  // It stays in the cache. A body bounds its size.
  std::string_view payload = fields.text_or("payload", "");
  Bytes bytes;
  if (fields.has("payload_base64")) {
    if (fields.has("payload")) throw Error("give payload or payload_base64, not both");
    const std::string_view text = fields.text("payload_base64");
    // Its memory comes into the cache while the text is decoded.
    bytes.reserve(std::min(text.size() / 4 * 3, kMaxPayloadBytes));
    prefetch(bytes.data(), bytes.capacity());
    if (!absl::Base64Unescape({text.data(), text.size()}, &decoded)) {
      throw Error("payload_base64 is not base64");
    }
    payload = decoded;
  }
  if (payload.size() > kMaxPayloadBytes) {
    throw Error(fmt::format("the payload has {} bytes, and the limit is {}", payload.size(),
                            kMaxPayloadBytes));
  }
  bytes.assign(bytes_of(payload).begin(), bytes_of(payload).end());
  return bytes;
}

}  // namespace tessera::json
