#pragma once

#include "tessera/tickets/inventory/layout.h"
#include "tessera/tickets/inventory/mask_tree.h"
#include "tessera/tickets/inventory/party_index.h"

namespace tessera::inventory {

// Which seats are free, indexed so that a search costs the same however many have gone.
//
// A stretch is a maximal run of free, adjoining seats. Each strip has a mask of the lengths of the
// stretches that start in it, and indexes over those masks find the first strip with a useful
// length. A PartyIndex serves small parties that take any seats. The trees for all other searches
// cost more to keep up, so an event gets them at its first such search.
class FreeSeats {
 public:
  struct Filter {
    std::optional<uint16_t> section;
    std::optional<uint16_t> tier;
  };

  // All start free, or none. The layout must outlive this.
  FreeSeats(const Layout& layout, bool free);

  // Takes the piece's seats if they are free, and frees them if they are taken.
  void flip(uint32_t strip, api::SeatRun piece);

  [[nodiscard]] uint32_t count() const { return count_; }
  // Bit i: the strip's seat i is free.
  [[nodiscard]] uint64_t bits(size_t strip) const { return free_[strip]; }
  // Whether any seat passes the filter, free or not.
  [[nodiscard]] bool has_seats(Filter filter) const;
  // The first seat of the best `count` that adjoin. `count` is from 1 to api::kMaxParty.
  [[nodiscard]] std::optional<api::SeatNumber> best(uint32_t count, Filter filter) const;
  // The first strip in which so many adjoining seats begin.
  [[nodiscard]] std::optional<uint32_t> first_room_for(uint32_t count, Filter filter) const;
  // The lowest-numbered free seats: `count` of them, or all if there are fewer.
  [[nodiscard]] api::SeatRuns lowest(uint32_t count, Filter filter) const;

  // For Lookahead: the strip in which best() would look without a filter, if that is quick to tell.
  // The first two load what it needs, one after the other.
  void prefetch_index() const { parties_.prefetch_top(); }
  void prefetch_guess(uint32_t count) const {
    if (count - 1 < PartyIndex::kMostParty) parties_.prefetch_first(count);
  }
  [[nodiscard]] std::optional<uint32_t> guess_strip(uint32_t count) const;
  void prefetch_flip(uint32_t strip) const;

 private:
  // The strips that pass a filter, as places in one of the trees.
  struct Range {
    bool by_tier;
    uint32_t begin;
    uint32_t end;
  };

  struct Trees {
    MaskTree in_order;
    std::optional<MaskTree> by_tier;  // Only with several tiers.
  };

  [[nodiscard]] bool has_tiers() const { return layout_->unsold.tiers.size() > 1; }
  // Makes them if there are none.
  [[nodiscard]] const Trees& trees() const;
  // Calls visit(range) for each part of the section, or once without one, until it returns true.
  template <class Visit>
  bool any_range(Filter filter, Visit visit) const;
  [[nodiscard]] Range range_in_tier(uint32_t begin, uint32_t end, uint16_t tier) const;
  // Takes from the range the first strip in which a stretch of a wanted length starts.
  std::optional<uint32_t> next_strip(Range& range, uint64_t lengths) const;
  // The same among all that pass the filter.
  [[nodiscard]] std::optional<uint32_t> first_strip(uint64_t lengths, Filter filter) const;
  // Calls visit(stretch) for those that start in the strip, until it returns false. Lengths stop
  // at 64.
  template <class Visit>
  void for_each_stretch(uint32_t strip, Visit visit) const;
  [[nodiscard]] bool continues(uint32_t strip) const;
  [[nodiscard]] uint64_t lengths_in(uint32_t strip) const;
  void index(uint32_t strip);
  void index_in_trees(uint32_t strip, uint64_t lengths) const;

  const Layout* layout_;
  uint32_t count_;
  std::vector<uint64_t> free_;
  PartyIndex parties_;
  mutable std::unique_ptr<Trees> trees_;
};

}  // namespace tessera::inventory
