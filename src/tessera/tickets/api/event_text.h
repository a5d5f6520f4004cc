#pragma once

#include <charconv>
#include <optional>
#include <string_view>

#include "tessera/tickets/api/types.h"

namespace tessera::api {

// Reads an ID such as evt_65536. Such text is never taken for a name, so no event may be given it.
inline std::optional<EventId> parse_event(std::string_view text) {
  constexpr std::string_view kPrefix = "evt_";
  if (!text.starts_with(kPrefix)) return std::nullopt;
  EventId event = 0;
  const char* end = text.data() + text.size();
  const auto parsed = std::from_chars(text.data() + kPrefix.size(), end, event);
  if (parsed.ec != std::errc{} || parsed.ptr != end) return std::nullopt;
  return event;
}

}  // namespace tessera::api
