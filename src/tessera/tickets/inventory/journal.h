#pragma once

#include "tessera/base/prefetch.h"
#include "tessera/tickets/inventory/record.h"
#include "tessera/tickets/inventory/tables.h"
#include "tessera/tickets/inventory/tagged.h"
#include "tessera/tickets/state/daybook.h"

namespace tessera::inventory {

// Gets a record and its time. Returns whether to go on.
using RecordVisitor = std::function<bool(UnixMs time, const record::Record& record)>;

// Visits the page's records after the cursor, and moves it along. Returns whether to go on.
bool read_page(ByteView page, api::Cursor& cursor, const RecordVisitor& visit);

// A journal at one moment. Any thread may read it.
struct JournalView {
  api::EventId event = 0;
  std::shared_ptr<const state::View> pages;  // Null if the open page is enough.
  Bytes open_page;

  // Visits the records after the cursor, oldest first. With `pages` it may wait for the disk.
  void read(api::Cursor after, const RecordVisitor& visit) const;
};

// An event's records, in pages. A page goes to the store when it is full or a checkpoint needs it,
// so pages differ between replicas while the records do not. It holds the cursor at its start, and
// then each record after the time since the one before. The open page may instead outlast
// checkpoints as a tail (see state/daybook.h).
class Journal {
 public:
  Journal(state::Store& store, api::EventId event) : store_(store), event_(event) {}

  [[nodiscard]] api::Cursor cursor() const { return cursor_; }
  [[nodiscard]] size_t page_count() const { return page_ends_.size(); }
  [[nodiscard]] const std::vector<api::Cursor>& page_ends() const { return page_ends_; }
  // Whether the next checkpoint will have every record, without a further call.
  [[nodiscard]] bool saved() const { return page_.size() == noted_; }
  [[nodiscard]] bool has_tail() const { return noted_ > 0; }
  // Enough to read what follows the cursor.
  [[nodiscard]] JournalView view_after(api::Cursor after) const;

  template <class T>
  [[gnu::flatten]] void append(UnixMs time, const T& record) {
    state::Tail::make_room(page_);
    if (page_.empty()) {
      Writer(page_).put(cursor_);
      time_ = 0;
    }
    Writer(page_).put(time - std::exchange(time_, time), tagged<record::Record>(record));
    ++cursor_;
    if (page_.size() >= state::Tail::kFullBytes) flush();
  }
  void flush();
  // Saves the newest records in the daybook instead. There must be some.
  void note() {
    store_.daybook().add(tail(), ByteView(page_).subspan(noted_), /*begins=*/noted_ == 0);
    noted_ = page_.size();
  }
  void prefetch_append() const { prefetch(page_.data() + page_.size(), 2 * kCacheLineBytes); }
  void prefetch_flush() const {
    prefetch(page_.data(), std::min(page_.size(), 8 * kCacheLineBytes));
    prefetch(page_ends_.data() + page_ends_.size());
  }

  // Flushes, and lists the pages that the feed still promises, for an image at this cursor.
  [[nodiscard]] Bytes index();
  // Erases the other pages, when the image at that cursor is stored.
  void cut(api::Cursor cursor);
  // Reads such a list back.
  void restore(Reader& index);
  // Visits the stored records after the cursor, and moves to their end.
  void replay(const state::View& view, const RecordVisitor& visit);
  // After that, at a start: the same for its tail.
  void replay_tail(const RecordVisitor& visit);

 private:
  [[nodiscard]] state::Tail tail() const { return {event_, state::Tail::kJournal}; }
  [[nodiscard]] std::vector<api::Cursor>::const_iterator first_kept_at(api::Cursor cursor) const;

  api::Cursor cursor_ = 0;
  UnixMs time_ = 0;
  Bytes page_;
  size_t noted_ = 0;  // The daybook has so many of its bytes.
  state::Store& store_;
  api::EventId event_;
  std::vector<api::Cursor> page_ends_;
};

}  // namespace tessera::inventory
