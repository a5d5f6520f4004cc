// Keeps one group's copy of an event in step with another's, by what that puts in its store.
#pragma once

#include "tessera/tickets/inventory/event.h"

namespace tessera::inventory {

// A smaller image loads in a few milliseconds, so a move does not wait to hear of that.
constexpr size_t kLargeImageBytes = 256 * kKiB;

// The same for a waiting list that has had fewer records.
constexpr uint64_t kLargeListRecords = 20'000;

// The keys under an event from one suffix up to another, which is the end if it is empty.
struct KeyRange {
  Bytes from;
  Bytes until;
};

// To replay a change costs nearly as much as its request did, and to store it next to nothing. So
// the copy is loaded as late as it can be.
enum class CopyStage : uint8_t {
  kBulk,     // Once: all but the manifest and the image, other modules' tables too.
  kMore,     // Any number of times: what has been stored since.
  kImage,    // Once: the same, and those two. The image is the last key.
  kLoad,     // Once: as the next, after the copy has been loaded.
  kChanges,  // Any number of times: for follow_copy.
};

// The furthest that a copy can go on to.
constexpr CopyStage stage_after(CopyStage stage) {
  if (stage < CopyStage::kImage) return CopyStage::kImage;
  return stage == CopyStage::kImage ? CopyStage::kLoad : CopyStage::kChanges;
}

// What brings a copy up to date.
struct CopyUpdate {
  std::vector<Bytes> gone;       // Suffixes, for erase_in_copy.
  std::vector<KeyRange> ranges;  // To copy from the store, in order.
  Duration time_to_load{};       // With the image. It is some four times what that usually takes.
};

// How much of an event a copy has.
class CopyMark {
 public:
  // Brings the store up to date with the event, and moves on. Empty if the changes since the image
  // are no longer all kept.
  std::optional<CopyUpdate> advance(Event& event, CopyStage stage);

  // The same for an event that has yet to be created, up to kMore.
  static CopyUpdate without_seats(CopyStage stage) {
    return stage == CopyStage::kBulk ? CopyUpdate{.ranges = {bulk_range()}} : CopyUpdate{};
  }

 private:
  static KeyRange bulk_range() { return {{kJournalTable}, {state::kFirstLocalTable}}; }
  std::vector<Bytes> take_gone(const Event& event);

  bool began_ = false;
  api::Cursor cursor_ = 0;
  OrderNumber orders_ = 0;
  uint64_t additions_ = 0;
  uint64_t list_records_ = 0;
  // Until the image.
  std::vector<api::Cursor> page_ends_;
  absl::btree_set<OrderNumber> erased_;
};

// Under its series: what is kept of an archived date.
KeyRange labels_range(api::EventId date);

void erase_in_copy(state::Store& store, api::EventId event, ByteView suffix);
// Takes a key and a value into an event that was loaded from the copy.
void follow_copy(Event& event, ByteView suffix, ByteView value);

// Equal for an event and a copy that is in step. It takes microseconds.
Checksum likeness_of(const Event& event);

}  // namespace tessera::inventory
