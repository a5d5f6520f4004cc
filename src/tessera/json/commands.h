// Commands from their JSON form, in which seats, sections, tiers and pools go by label. Everything
// here throws Error. The caller finishes the Fields.
#pragma once

#include "tessera/api/command.h"
#include "tessera/api/seat_index.h"
#include "tessera/json/fields.h"

namespace tessera::json {

// HoldSeats for "seats", HoldBest for "best", or HoldStanding for "standing" alone.
api::Command read_hold(Fields& fields, const api::SeatIndex& index);
// From "seats". The order in which they are listed makes no difference.
api::SeatRuns read_seats(Fields& fields, const api::SeatIndex& index);
// From "seats" and "standing". Empty if neither is there, which means the whole hold or order.
std::optional<api::Places> read_part(Fields& fields, const api::SeatIndex& index);
api::Archive read_archive(Fields& fields);

// From "payload" or "payload_base64".
Bytes read_payload(Fields& fields);

}  // namespace tessera::json
