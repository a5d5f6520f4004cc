#include "tessera/tools/workload/payload.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

#include "tessera/tools/workload/random.h"

namespace tessera::workload {
namespace {

using namespace std::string_view_literals;

constexpr std::array kSyllables = {
    "an"sv,  "bel"sv, "cor"sv, "da"sv,  "el"sv,  "fen"sv, "gar"sv, "ha"sv,  "is"sv,  "jo"sv,
    "ka"sv,  "lin"sv, "mar"sv, "no"sv,  "ol"sv,  "pet"sv, "qui"sv, "ros"sv, "sa"sv,  "ton"sv,
    "ul"sv,  "vic"sv, "wen"sv, "xi"sv,  "ya"sv,  "zo"sv,  "ber"sv, "chi"sv, "dor"sv, "em"sv,
    "fra"sv, "gi"sv,  "hol"sv, "ine"sv, "ju"sv,  "ken"sv, "lo"sv,  "mi"sv,  "nat"sv, "or"sv,
    "pa"sv,  "ri"sv,  "sel"sv, "ta"sv,  "ver"sv, "wil"sv, "ash"sv, "ley"sv};
constexpr std::array kStreets = {" Street"sv, " Road"sv,  " Avenue"sv, " Lane"sv,
                                 " Square"sv, " Drive"sv, " Close"sv,  " Way"sv};
constexpr std::array kCountries = {"US"sv, "GB"sv, "DE"sv, "FR"sv, "BR"sv, "IN"sv,
                                   "JP"sv, "CA"sv, "AU"sv, "MX"sv, "ES"sv, "NL"sv};
constexpr std::array kDomains = {"@example.com"sv, "@example.org"sv, "@mail.example.net"sv};

// Two base64 digits for each 12 bits.
constexpr auto kDigitPairs = [] {
  constexpr auto kDigits = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/"sv;
  std::array<std::array<char, 2>, 4096> pairs{};
  for (size_t i = 0; i < pairs.size(); ++i) pairs[i] = {kDigits[i >> 6], kDigits[i & 63]};
  return pairs;
}();

void fill_random(Random random, std::span<uint8_t> out) {
  size_t at = 0;
  for (; at + 8 <= out.size(); at += 8) {
    const uint64_t bits = random.next();
    std::memcpy(&out[at], &bits, 8);
  }
  for (; at < out.size(); ++at) out[at] = static_cast<uint8_t>(random.next());
}

// Uniform digits are exactly what encoding random bytes gives.
void fill_base64(Random random, std::span<uint8_t> out) {
  size_t at = 0;
  while (at + 10 <= out.size()) {
    uint64_t bits = random.next();
    for (int i = 0; i < 5; ++i, at += 2, bits >>= 12) {
      std::memcpy(&out[at], kDigitPairs[bits & 4095].data(), 2);
    }
  }
  for (; at < out.size(); ++at) out[at] = kDigitPairs[random.next() & 4095][0];
}

// One member or list item of the document, built before it is known to fit.
class Piece {
 public:
  explicit Piece(Random& random) : random_(random) {}

  Piece& text(std::string_view text) {
    std::memcpy(&buffer_[size_], text.data(), text.size());
    size_ += text.size();
    return *this;
  }

  template <size_t N>
  Piece& one_of(const std::array<std::string_view, N>& choices) {
    return text(choices[random_.below(N)]);
  }

  Piece& word() {
    // Two or three syllables, with no branch to mispredict. Each has two letters and a terminator,
    // or three letters.
    uint64_t bits = random_.next();
    const std::array<uint64_t, 3> used = {1, 1, bits >> 63};
    for (const uint64_t use : used) {
      const std::string_view syllable = kSyllables[(bits & 0xffff) * kSyllables.size() >> 16];
      std::memcpy(&buffer_[size_], syllable.data(), 3);
      size_ += use * syllable.size();
      bits >>= 16;
    }
    return *this;
  }

  Piece& name() {
    const size_t first = size_;
    word();
    buffer_[first] -= 'a' - 'A';
    return *this;
  }

  Piece& digits(size_t count) {
    uint64_t bits = random_.next();
    for (; count > 0; --count, bits /= 10) buffer_[size_++] = static_cast<char>('0' + bits % 10);
    return *this;
  }

  // Moves the piece to the front of `room` if it fits there.
  bool move_to(std::span<uint8_t>& room) {
    const size_t size = std::exchange(size_, 0);
    if (size > room.size()) return false;
    std::memcpy(room.data(), buffer_.data(), size);
    room = room.subspan(size);
    return true;
  }

 private:
  Random& random_;
  std::array<char, 256> buffer_;  // The longest piece is under half of this.
  size_t size_ = 0;
};

void put(std::span<uint8_t>& room, std::string_view text) {
  std::memcpy(room.data(), text.data(), text.size());
  room = room.subspan(text.size());
}

Piece& address(Piece& piece) {
  piece.text(R"({"street":")").digits(3).text(" ").name().one_of(kStreets);
  piece.text(R"(","city":")").name().text(R"(","postcode":")").digits(5);
  return piece.text(R"(","country":")").one_of(kCountries).text(R"("},)");
}

// Writes the members that fit, each with its comma, and returns their size.
size_t write_members(Random& random, std::span<uint8_t> out) {
  std::span<uint8_t> room = out;
  Piece piece(random);
  piece.text(R"("name":")").name().text(" ").name().text(R"(",)").move_to(room);
  address(piece.text(R"("billing":)")).move_to(room);
  piece.text(R"("email":")").word().text(".").word().digits(2).one_of(kDomains).text(R"(",)");
  piece.move_to(room);
  piece.text(R"("phone":"+)").digits(11).text(R"(","cart":")").digits(12).text(R"(",)");
  piece.move_to(room);
  address(piece.text(R"("delivery":)")).move_to(room);

  constexpr auto kOpen = R"("guests":[)"sv;
  if (room.size() < kOpen.size() + 2) return out.size() - room.size();
  put(room, kOpen);
  std::span<uint8_t> items = room.first(room.size() - 2);
  for (std::string_view open = "{"sv;; open = ",{"sv) {
    piece.text(open).text(R"("name":")").name().text(" ").name().text(R"(","city":")").name();
    if (!piece.text(R"(","member":")").digits(8).text(R"("})").move_to(items)) break;
  }
  room = room.last(items.size() + 2);
  put(room, "],");
  return out.size() - room.size();
}

void fill_json(Random random, std::span<uint8_t> out) {
  constexpr auto kTokenKey = R"("token":")"sv;
  constexpr size_t kFrameBytes = kTokenKey.size() + 3;
  const size_t least_token = (out.size() + 9) / 10 * 4;  // 40%, in whole quanta.
  if (out.size() < least_token + kFrameBytes) return fill_base64(random, out);
  put(out, "{");
  out = out.subspan(write_members(random, out.first(out.size() + 1 - least_token - kFrameBytes)));
  put(out, "   "sv.substr(0, (out.size() - kTokenKey.size() - 2) % 4));
  put(out, kTokenKey);
  fill_base64(random, out.first(out.size() - 2));
  out = out.last(2);
  put(out, R"("})");
}

}  // namespace

void fill_payload(PayloadKind kind, uint64_t seed, std::span<uint8_t> out) {
  (kind == PayloadKind::kJson ? fill_json : fill_random)(Random(seed), out);
}

}  // namespace tessera::workload
