// An event's waiting list: its commands, and the draw. docs/waiting-list.md has the rules.
#pragma once

#include <array>

#include "tessera/tickets/api/limits.h"
#include "tessera/tickets/api/types.h"

namespace tessera::api {

// Buyers who have ever joined one list. Those who have left count too, since they can still ask.
constexpr uint32_t kMaxListEntries = 10'000'000;
// A list has one round in each millisecond of log time, which takes at most this many entries. That
// is more than any checkout can serve, and about 2% of the group's apply thread.
constexpr uint32_t kEntriesPerRound = 10;

// Either the best seats, or standing places. The other part is all zero.
struct Wanted {
  Best best;
  Standing standing;
  [[nodiscard]] uint32_t count() const { return uint32_t{best.count} + standing.count; }
  bool operator==(const Wanted&) const = default;
};

// Gives ListEntry, as do the next two.
struct JoinList {
  BuyerId buyer = 0;
  Wanted wanted;
};
// It also releases the buyer's offer, if that is live.
struct LeaveList {
  BuyerId buyer = 0;
};
struct ReadListEntry {
  BuyerId buyer = 0;
};

// Gives ListInfo.
struct ReadList {};

// Gives OfferPage.
struct ReadOffers {
  uint64_t after = 0;  // A page's `next`, an offer's `hold_number`, or 0 for the start.
  uint32_t limit = kMaxItemsPerPage;
};

// For operators. Gives the event a list if it has none, and sets its cap. Gives ListInfo.
struct SetList {
  std::optional<uint32_t> max_offers;  // That may be live at once. 0: any number. Absent: as it is.
};

// For operators: the entries, in the order in which their buyers first joined. Gives EntryPage.
struct ExportList {
  uint32_t after = 0;  // How many to skip.
  uint32_t limit = kMaxItemsPerPage;
};

// ---- The draw ----

// A secret, or a SHA-256. People and the two formulas below see it as hex_of does.
using DrawBytes = std::array<uint8_t, 32>;
// 64 lower-case digits.
std::string hex_of(const DrawBytes& bytes);

// The SHA-256 of the secret's hex digits.
DrawBytes commitment_to(const DrawBytes& secret);

constexpr unsigned kLotBits = 60;
// A position tells lots apart only by their first bits.
constexpr unsigned kPositionBits = 12;

// Gives out lots. The lowest goes first, and among equal ones the lowest buyer.
class Draw {
 public:
  explicit Draw(const DrawBytes& secret) : prefix_(hex_of(secret) + ':') {}
  // The first 15 hex digits of the SHA-256 of "SECRET:BUYER", with the buyer in decimal.
  [[nodiscard]] uint64_t lot_of(BuyerId buyer) const;

 private:
  std::string prefix_;
};

}  // namespace tessera::api
