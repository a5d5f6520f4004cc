#include "tessera/tickets/api/waiting_list.h"

#include <fmt/format.h>

#include <boost/endian/conversion.hpp>
#include <charconv>

#include "tessera/base/digest.h"

namespace tessera::api {

std::string hex_of(const DrawBytes& bytes) { return fmt::format("{:02x}", fmt::join(bytes, "")); }

DrawBytes commitment_to(const DrawBytes& secret) { return sha256_of(bytes_of(hex_of(secret))); }

uint64_t Draw::lot_of(BuyerId buyer) const {
  std::array<char, 96> text;  // The prefix has 65 letters, and a buyer up to 20.
  char* const digits = std::ranges::copy(prefix_, text.data()).out;
  const char* const end = std::to_chars(digits, text.data() + text.size(), buyer).ptr;
  const DrawBytes hash = sha256_of(bytes_of(std::string_view(text.data(), end)));
  return boost::endian::load_big_u64(hash.data()) >> (64 - kLotBits);
}

}  // namespace tessera::api
