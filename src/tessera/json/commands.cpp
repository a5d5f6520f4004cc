#include "tessera/json/commands.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>

namespace tessera::json {
namespace {

using Find = std::optional<uint16_t> (api::SeatIndex::*)(std::string_view) const;

uint16_t read_name(Fields& fields, std::string_view field, const api::SeatIndex& index, Find find) {
  const std::string_view name = fields.text(field);
  if (const auto found = (index.*find)(name)) return *found;
  const char* hint = index.find_pool(name) ? "; that is a pool of standing places" : "";
  throw Error(fmt::format("the event has no {} {}{}", field, quote(name), hint),
              api::Status::kUnknownSeat);
}

api::Standing read_standing(Fields& fields, const api::SeatIndex& index) {
  api::Standing standing;
  fields.object("standing", [&](Fields& inner) {
    standing.pool = read_name(inner, "pool", index, &api::SeatIndex::find_pool);
    standing.count = inner.number<uint16_t>("count");
  });
  return standing;
}

}  // namespace

api::SeatRuns read_seats(Fields& fields, const api::SeatIndex& index) {
  std::vector<api::SeatNumber> numbers;
  fields.each("seats", [&](Fields& seat) {
    const api::SeatLabel label{seat.text("section"), seat.text("row"), seat.text("seat")};
    const auto number = index.find(label);
    if (!number) {
      throw Error(fmt::format("the event has no seat {} in row {} of section {}", quote(label.seat),
                              quote(label.row), quote(label.section)),
                  api::Status::kUnknownSeat);
    }
    numbers.push_back(*number);
  });
  return api::runs_of(std::move(numbers));
}

api::Command read_hold(Fields& fields, const api::SeatIndex& index) {
  const api::BuyerId buyer = fields.id("buyer");
  const api::Standing standing = read_standing(fields, index);
  if (fields.has("seats") && fields.has("best")) throw Error("give seats or best, not both");
  if (fields.has("seats")) return api::HoldSeats{buyer, read_seats(fields, index), standing};
  if (!fields.has("best")) {
    if (!fields.has("standing")) throw Error("a hold needs seats, best or standing");
    return api::HoldStanding{buyer, standing};
  }
  api::HoldBest hold{.buyer = buyer, .standing = standing};
  fields.object("best", [&](Fields& best) {
    hold.count = best.number<uint16_t>("count");
    hold.allow_split = best.flag("allow_split");
    if (best.has("tier")) hold.tier = read_name(best, "tier", index, &api::SeatIndex::find_tier);
    if (best.has("section")) {
      hold.section = read_name(best, "section", index, &api::SeatIndex::find_section);
    }
  });
  return hold;
}

std::optional<api::Places> read_part(Fields& fields, const api::SeatIndex& index) {
  if (!fields.has("seats") && !fields.has("standing")) return std::nullopt;
  return api::Places{read_seats(fields, index), read_standing(fields, index)};
}

api::Archive read_archive(Fields& fields) {
  return {parse_order(fields.text_or("last_order", "ord_0")), fields.flag("force")};
}

Bytes read_payload(Fields& fields) {
  std::string decoded;
  std::string_view payload = fields.text_or("payload", "");
  if (fields.has("payload_base64")) {
    if (fields.has("payload")) throw Error("give payload or payload_base64, not both");
    const std::string_view text = fields.text("payload_base64");
    if (!absl::Base64Unescape({text.data(), text.size()}, &decoded)) {
      throw Error("payload_base64 is not base64");
    }
    payload = decoded;
  }
  if (payload.size() > kMaxPayloadBytes) {
    throw Error(fmt::format("the payload has {} bytes, and the limit is {}", payload.size(),
                            kMaxPayloadBytes));
  }
  return copy_of(bytes_of(payload));
}

}  // namespace tessera::json
