// The text forms of IDs and times. IDs are strings, because many JSON readers round past 2^53.
#pragma once

#include <array>
#include <optional>
#include <stdexcept>
#include <string>

#include "tessera/tickets/api/status.h"
#include "tessera/tickets/api/types.h"

namespace tessera::json {

// Input that can't become a command. The text is for the caller.
class Error : public std::runtime_error {
 public:
  explicit Error(const std::string& text, api::Status status = api::Status::kInvalid)
      : std::runtime_error(text), status_(status) {}
  [[nodiscard]] api::Status status() const { return status_; }

 private:
  api::Status status_;
};

std::string event_text(api::EventId event);  // evt_65536
std::string hold_text(api::HoldId hold);     // hold_ and 16 hex digits
std::string order_text(api::OrderId order);  // ord_17
std::string time_text(UnixMs time);          // RFC 3339, in UTC, with milliseconds

// The same two without an allocation.
std::array<char, 21> hold_letters(api::HoldId hold);
std::array<char, 24> time_letters(UnixMs time);

// Empty unless the text has the form of an event's ID. Any other text is an event's name.
std::optional<api::EventId> parse_event(std::string_view text);
// Whether the path parameter, query parameter or flag of this name has a value that means something
// in one event only: a key, an order's number or a cursor. With one, a reused name is refused.
constexpr bool needs_event_id(std::string_view parameter) {
  return parameter == "key" || parameter == "order" || parameter == "after" ||
         parameter == "seen" || parameter == "replaces";
}

// These throw Error. `what` names the value in its message.
api::HoldId parse_hold(std::string_view text);
api::OrderId parse_order(std::string_view text);
uint64_t parse_decimal(std::string_view text, std::string_view what);
UnixMs parse_time(std::string_view text, std::string_view what);  // Needs an explicit offset.

// How many of its first bytes are UTF-8.
size_t utf8_prefix_size(std::string_view text);
// Spells out the bytes that are not UTF-8, which JSON can't carry, as in M\xfcller.
std::string utf8_only(std::string_view text);
// Someone else's text, made short and safe enough for a message.
std::string quote(std::string_view text);

}  // namespace tessera::json
