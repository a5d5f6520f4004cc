// A series is an event without places, whose dates are events that live and move with it. Their IDs
// say so, which spares groups, clients and backups any table of members:
//
//   1 bit, set | 31 bits, the series | 16 bits, the date, or 0 for the series itself | 16, the
//   group
#pragma once

#include "tessera/tickets/api/types.h"

namespace tessera::api {

// That a series may be given in its life.
constexpr size_t kMaxDates = 1000;

using DateNumber = uint16_t;
constexpr EventId kSeriesBit = EventId{1} << 63;

// Whether it is a series, or a date of one.
constexpr bool in_series(EventId event) { return event >= kSeriesBit; }
constexpr DateNumber date_of(EventId event) {
  return in_series(event) ? static_cast<DateNumber>(serial_of(event)) : 0;
}
constexpr bool is_date(EventId event) { return date_of(event) != 0; }
constexpr bool is_series(EventId event) { return in_series(event) && !is_date(event); }
// What moves as one with the event: a date's series, or else the event itself.
constexpr EventId tenant_of(EventId event) { return event - event_id(date_of(event), 0); }

// A series takes up as many serial numbers as its dates could have.
constexpr uint64_t kSerialsPerSeries = uint64_t{1} << 16;
constexpr EventId series_id(uint64_t number, GroupId group) {
  return kSeriesBit | event_id(number * kSerialsPerSeries, group);
}
constexpr uint64_t series_number_of(EventId event) {
  return serial_of(event & ~kSeriesBit) / kSerialsPerSeries;
}
// Of the same series as `member`.
constexpr EventId date_id(EventId member, DateNumber date) {
  return tenant_of(member) + event_id(date, 0);
}
// The IDs of a tenant's events lie between its own and this.
constexpr EventId last_id_of_tenant(EventId member) {
  return in_series(member) ? date_id(member, UINT16_MAX) : member;
}

// Whether a restored cluster gave the ID out: no catalogue holds so many events, and no restore
// leaps over fewer.
constexpr bool follows_restore(EventId event) {
  return serial_of(event & ~kSeriesBit) > UINT32_MAX || date_of(event) > kMaxDates;
}

// One date's share of a package.
struct Part {
  using Growable = void;
  EventId event = 0;
  Money total = 0;
  OrderId order = 0;  // In that date, once the package is bought.
  // Only while it is held. Afterwards that order has them.
  Places places;
  Revision revision = 0;
  bool operator==(const Part&) const = default;
};

}  // namespace tessera::api
