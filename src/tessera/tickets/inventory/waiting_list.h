#pragma once

#include <variant>

#include "tessera/tickets/inventory/line.h"
#include "tessera/tickets/inventory/tables.h"
#include "tessera/tickets/inventory/tagged.h"

namespace tessera::inventory {

// The changes to a waiting list. As with an event's records, applying one needs no rule.
namespace list_record {

struct Begun {
  api::DrawBytes secret{};
};
struct Capped {
  uint32_t max_offers = 0;
};
struct Drawn {};
struct Joined {
  api::BuyerId buyer = 0;
  api::Wanted wanted;
  std::optional<Rank> lot;  // Until the draw. It spares a replay the hashing.
};
struct Left {
  EntryNumber entry = 0;
};
struct PassedOver {
  EntryNumber entry = 0;
};
struct Offered {
  EntryNumber entry = 0;
  HoldNumber hold = 0;
};

// The order is the encoding.
using Record = std::variant<Begun, Capped, Drawn, Joined, Left, PassedOver, Offered>;

}  // namespace list_record

// An event's waiting list, and its copy in the store. ListRules decides what happens to it.
//
// It has a journal of its own, since everyone may read the event's, and millions of joins would
// crowd the sale out of that. It needs no image: nearly every record stays a part of the state.
// A page has the count of records before it, and then its own.
class WaitingList {
 public:
  struct Offer {
    HoldNumber hold = 0;
    EntryNumber entry = 0;
    // The entry's at that time.
    QueueNumber queue : 31 = 0;
    uint32_t in_draw : 1 = 0;
  };

  WaitingList(state::Store& store, api::EventId event) : store_(store), event_(event) {}

  [[nodiscard]] const Line& line() const { return line_; }
  // To search it, which changes only its cache.
  [[nodiscard]] Line& line() { return line_; }
  // Their holds ascend.
  [[nodiscard]] const PagedVector<Offer>& offers() const { return offers_; }
  [[nodiscard]] const api::DrawBytes& secret() const { return secret_; }
  [[nodiscard]] const api::DrawBytes& commitment() const { return commitment_; }
  [[nodiscard]] Rank lot_of(api::BuyerId buyer) const { return draw_.lot_of(buyer); }
  [[nodiscard]] bool drawn() const { return drawn_; }
  [[nodiscard]] uint32_t max_offers() const { return max_offers_; }

  // How many records it has had, and a hash of them all.
  [[nodiscard]] uint64_t records() const { return records_; }
  [[nodiscard]] Checksum digest() const { return digest_; }

  // The only way to change it.
  template <class T>
  [[gnu::flatten]] void commit(const T& record) {
    if (page_.empty()) Writer(page_).put(records_);
    const size_t start = page_.size();
    Writer(page_).put(tagged<list_record::Record>(record));
    count(ByteView(page_).subspan(start));
    apply(record);
    if (page_.size() >= kPageBytes) flush();
  }
  [[nodiscard]] bool flushed() const { return page_.empty(); }
  void flush();

  // Each takes the page's records that the list lacks. The first is for a page that the store has,
  // and the second for one of another group's.
  void replay(ByteView page);
  void follow(ByteView page);

 private:
  // About a thousand entries for each key.
  static constexpr size_t kPageBytes = 16 * kKiB;

  template <class Visit>
  void for_each_new(ByteView page, Visit visit);
  void count(ByteView record) {
    ++records_;
    digest_ = checksum_of(record, digest_.value);
  }
  void apply(const list_record::Begun& begun);
  void apply(const list_record::Capped& capped) { max_offers_ = capped.max_offers; }
  void apply(const list_record::Drawn& /*drawn*/) { drawn_ = true; }
  void apply(const list_record::Joined& joined);
  void apply(const list_record::Left& left);
  void apply(const list_record::PassedOver& passed);
  void apply(const list_record::Offered& offered);

  state::Store& store_;
  api::EventId event_;
  uint64_t records_ = 0;
  Checksum digest_;
  Bytes page_;
  bool drawn_ = false;
  uint32_t max_offers_ = 0;
  api::DrawBytes secret_{};
  api::DrawBytes commitment_{};
  api::Draw draw_{secret_};
  PagedVector<Offer> offers_;
  Line line_;
};

}  // namespace tessera::inventory
