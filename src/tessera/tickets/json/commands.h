// Commands from their JSON form, in which seats, sections, tiers and pools go by label. Everything
// here throws Error. The caller finishes the Fields.
#pragma once

#include "tessera/tickets/api/command.h"
#include "tessera/tickets/api/seat_index.h"
#include "tessera/tickets/json/fields.h"
#include "tessera/tickets/json/neighbours.h"

namespace tessera::json {

// HoldSeats for "seats", HoldBest for "best", or HoldStanding for "standing" alone.
// Without `dates`, the order that it replaces must be in its own event.
api::Command read_hold(Fields& fields, const api::SeatIndex& index, Neighbours* dates = nullptr);
api::ChangeOrder read_change(api::OrderId order, Fields& fields, const api::SeatIndex& index,
                             Neighbours& dates);
api::HoldPackage read_package(Fields& fields, Neighbours& dates);
// Empty if the field is absent, as is the next.
std::optional<api::Best> read_best(Fields& fields, std::string_view name,
                                   const api::SeatIndex& index);
api::Standing read_standing(Fields& fields, const api::SeatIndex& index);
// From "section", "row" and "seat".
api::SeatNumber read_seat(Fields& fields, const api::SeatIndex& index);
// From "seats". The order in which they are listed makes no difference.
api::SeatRuns read_seats(Fields& fields, const api::SeatIndex& index);
// From "seats" and "standing". Empty if neither is there, which means the whole hold or order.
std::optional<api::Places> read_part(Fields& fields, const api::SeatIndex& index);
// From "seats", "areas" and "pools".
api::Block read_block(Fields& fields, const api::SeatIndex& index);
api::Unblock read_unblock(Fields& fields, const api::SeatIndex& index);
api::SetAside read_set_aside(std::string_view channel, Fields& fields, const api::SeatIndex& index);
api::OpenChannel read_open_channel(std::string_view channel, Fields& fields,
                                   const api::SeatIndex& index);
api::Amend read_amend(Fields& fields, const api::SeatIndex& index);
// Why the event refused it.
// It goes by the amendment alone, since the event may have changed by the time of a retry.
std::string explain_invalid(const api::Amend& amend);
api::Archive read_archive(Fields& fields);
// From "name": one for an event.
std::string read_event_name(Fields& fields);
// From "channel". Empty if it is absent.
std::string read_channel(Fields& fields);

// From "payload" or "payload_base64".
Bytes read_payload(Fields& fields);

}  // namespace tessera::json
