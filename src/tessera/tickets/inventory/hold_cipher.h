#pragma once

#include <array>

#include "tessera/base/aes.h"
#include "tessera/base/bytes.h"
#include "tessera/tickets/api/types.h"

namespace tessera::inventory {

// Turns a hold's number into its ID and back: a keyed permutation of 64 bits, different for each
// event. So an ID needs no table and no randomness, and a guess hits one of n holds with
// probability n / 2^64. It is a four-round Feistel network over AES, since OpenSSL has deprecated
// all its 64-bit block ciphers. For one thread.
class HoldCipher {
 public:
  // The processor enciphers this many blocks in about the time of one.
  static constexpr size_t kLanes = 8;

  // The IDs of one event's next few holds.
  struct Upcoming {
    uint64_t first = 0;  // None yet.
    std::array<api::HoldId, kLanes> ids;
  };
  // An ID or a number.
  struct Word {
    api::EventId event = api::kCatalogue;
    uint64_t value = 0;
  };

  explicit HoldCipher(ByteView secret);

  [[nodiscard]] api::HoldId id_of(api::EventId event, uint64_t number) const;
  [[nodiscard]] uint64_t number_of(api::EventId event, api::HoldId id) const;
  // The same as those two, but faster: for numbers that come in turn, and for many IDs in place.
  [[nodiscard]] api::HoldId id_of(api::EventId event, uint64_t number, Upcoming& upcoming) const;
  void decipher(std::span<Word> words) const;

  // For the draw of a waiting list that begins at that time. Knowing it helps to guess no ID.
  [[nodiscard]] std::array<uint8_t, 32> secret_of(api::EventId event, UnixMs time) const;

 private:
  struct Deciphered {
    api::EventId event = api::kCatalogue;
    api::HoldId id;
    uint64_t number = 0;
  };

  void refill(api::EventId event, uint64_t first, Upcoming& upcoming) const;

  Aes aes_;
  // Each ID is deciphered twice in quick succession: to look ahead, and to apply.
  mutable std::array<Deciphered, 128> recent_;
};

}  // namespace tessera::inventory
