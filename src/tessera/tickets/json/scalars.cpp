#include "tessera/tickets/json/scalars.h"

#include <absl/time/time.h>
#include <fmt/core.h>

#include <algorithm>
#include <boost/locale/utf.hpp>
#include <charconv>

#include "tessera/tickets/api/event_text.h"

namespace tessera::json {
namespace {

// The end of the year 9999, past which RFC 3339 has no form.
constexpr UnixMs kLastTime = 253'402'300'799'999;
constexpr size_t kMaxQuotedBytes = 80;

template <class T>
std::optional<T> parse_number(std::string_view text, std::string_view prefix, int base = 10) {
  if (!text.starts_with(prefix)) return std::nullopt;
  T value = 0;
  const char* end = text.data() + text.size();
  const auto parsed = std::from_chars(text.data() + prefix.size(), end, value, base);
  if (parsed.ec != std::errc{} || parsed.ptr != end) return std::nullopt;
  return value;
}

}  // namespace

std::string event_text(api::EventId event) { return fmt::format("evt_{}", event); }
std::string hold_text(api::HoldId hold) { return fmt::format("hold_{:016x}", hold.value); }
std::string order_text(api::OrderId order) { return fmt::format("ord_{}", order); }

std::string time_text(UnixMs time) {
  // Abseil's FormatTime takes several times as long, and most answers have two times.
  const UnixMs ms = std::min(time, kLastTime);
  const absl::CivilSecond at = absl::CivilSecond() + static_cast<int64_t>(ms / 1000);
  std::string text = "0000-00-00T00:00:00.000Z";
  const auto put = [&](size_t end, uint64_t number) {
    for (; number > 0; number /= 10) text[--end] = static_cast<char>('0' + number % 10);
  };
  put(4, at.year());
  put(7, at.month());
  put(10, at.day());
  put(13, at.hour());
  put(16, at.minute());
  put(19, at.second());
  put(23, ms % 1000);
  return text;
}

std::optional<api::EventId> parse_event(std::string_view text) { return api::parse_event(text); }

api::HoldId parse_hold(std::string_view text) {
  if (const auto value = parse_number<uint64_t>(text, "hold_", 16)) return {*value};
  throw Error(quote(text) + " is not a hold's ID, such as hold_3f9a0c1d5e7b2486");
}

api::OrderId parse_order(std::string_view text) {
  if (const auto value = parse_number<api::OrderId>(text, "ord_")) return *value;
  throw Error(quote(text) + " is not an order's ID, such as ord_17");
}

uint64_t parse_decimal(std::string_view text, std::string_view what) {
  if (const auto value = parse_number<uint64_t>(text, "")) return *value;
  throw Error(fmt::format("{} must be a decimal number below 2^64, not {}", what, quote(text)));
}

UnixMs parse_time(std::string_view text, std::string_view what) {
  absl::Time time;
  if (absl::ParseTime(absl::RFC3339_full, std::string(text), &time, nullptr)) {
    const int64_t unix_ms = absl::ToUnixMillis(time);
    if (unix_ms > 0 && static_cast<UnixMs>(unix_ms) <= kLastTime) return unix_ms;
  }
  throw Error(
      fmt::format("{} must be an RFC 3339 time with an offset, such as "
                  "2031-05-01T10:00:00+02:00, not {}",
                  what, quote(text)));
}

size_t utf8_prefix_size(std::string_view text) {
  namespace utf = boost::locale::utf;
  const char* end = text.data() + text.size();
  for (const char* at = text.data(); at != end;) {
    const char* start = at;
    if (!utf::is_valid_codepoint(utf::utf_traits<char>::decode(at, end)))
      return start - text.data();
  }
  return text.size();
}

std::string utf8_only(std::string_view text) {
  std::string spelled;
  while (true) {
    const size_t sound = utf8_prefix_size(text);
    spelled += text.substr(0, sound);
    if (sound == text.size()) return spelled;
    spelled += fmt::format("\\x{:02x}", static_cast<uint8_t>(text[sound]));
    text.remove_prefix(sound + 1);
  }
}

std::string quote(std::string_view text) {
  size_t size = std::min(text.size(), kMaxQuotedBytes);
  while (size < text.size() && size < kMaxQuotedBytes + 3 &&
         boost::locale::utf::utf_traits<char>::is_trail(text[size]))
    ++size;
  return fmt::format("'{}{}'", utf8_only(text.substr(0, size)), text.size() > size ? "..." : "");
}

}  // namespace tessera::json
