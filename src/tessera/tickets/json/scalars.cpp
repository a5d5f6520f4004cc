#include "tessera/tickets/json/scalars.h"

#include <absl/time/time.h>
#include <fmt/compile.h>

#include <algorithm>
#include <boost/locale/utf.hpp>
#include <charconv>
#include <chrono>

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

template <size_t kSize>
std::string string_of(const std::array<char, kSize>& letters) {
  return {letters.data(), kSize};
}

}  // namespace

std::string event_text(api::EventId event) { return fmt::format(FMT_COMPILE("evt_{}"), event); }
std::string order_text(api::OrderId order) { return fmt::format(FMT_COMPILE("ord_{}"), order); }
std::string hold_text(api::HoldId hold) { return string_of(hold_letters(hold)); }
std::string time_text(UnixMs time) { return string_of(time_letters(time)); }

std::array<char, 21> hold_letters(api::HoldId hold) {
  std::array<char, 21> text{"hold_"};
  for (size_t i = 0; i < 16; ++i) text[20 - i] = "0123456789abcdef"[hold.value >> 4 * i & 15];
  return text;
}

std::array<char, 24> time_letters(UnixMs time) {
  // Abseil's FormatTime takes several times as long, and most answers have two times.
  const uint64_t ms = std::min(time, kLastTime);
  const std::chrono::year_month_day date{std::chrono::sys_days(std::chrono::days(ms / 86'400'000))};
  std::array<char, 24> text;
  std::ranges::copy(std::string_view("0000-00-00T00:00:00.000Z"), text.begin());
  const auto put_pair = [&](size_t at, unsigned number) {
    text[at] = static_cast<char>('0' + number / 10);
    text[at + 1] = static_cast<char>('0' + number % 10);
  };
  put_pair(0, static_cast<int>(date.year()) / 100);
  put_pair(2, static_cast<int>(date.year()) % 100);
  put_pair(5, static_cast<unsigned>(date.month()));
  put_pair(8, static_cast<unsigned>(date.day()));
  put_pair(11, ms / 3'600'000 % 24);
  put_pair(14, ms / 60'000 % 60);
  put_pair(17, ms / 1000 % 60);
  put_pair(20, ms / 10 % 100);
  put_pair(21, ms % 100);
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
