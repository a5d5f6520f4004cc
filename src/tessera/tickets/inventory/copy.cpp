#include "tessera/tickets/inventory/copy.h"

#include "tessera/base/hooks.h"
#include "tessera/tickets/inventory/waiting_list.h"

namespace tessera::inventory {
namespace {

Bytes suffix_of(state::Table table, uint64_t number) {
  return copy_of(
      state::Key::of_event(0, table).add(number).bytes().subspan(state::Key::kEventBytes));
}

KeyRange after(state::Table table, uint64_t number) {
  return {suffix_of(table, number + 1), {static_cast<uint8_t>(table + 1)}};
}

}  // namespace

std::vector<Bytes> CopyMark::take_gone(const Event& event) {
  std::vector<Bytes> gone;
  const std::vector<api::Cursor>& kept = event.journal().page_ends();
  for (const api::Cursor end : std::exchange(page_ends_, kept)) {
    if (kept.empty() || end < kept.front()) gone.push_back(suffix_of(kJournalTable, end));
  }
  const auto& erased = event.state().erased();
  if (erased.size() == erased_.size()) return gone;
  for (const OrderNumber order : erased) {
    if (erased_.insert(order).second && order <= orders_)
      gone.push_back(suffix_of(kPayloadTable, order));
  }
  return gone;
}

std::optional<CopyUpdate> CopyMark::advance(Event& event, CopyStage stage) {
  const bool loaded = stage > CopyStage::kImage;
  const api::Cursor cursor = event.journal().cursor();
  const OrderNumber orders = event.state().orders().count();
  const uint64_t list_records = event.list() != nullptr ? event.list()->records() : 0;
  if (loaded && cursor - cursor_ >= api::kFeedRetention) return std::nullopt;
  if (stage == CopyStage::kBulk) *this = {};
  stage == CopyStage::kImage ? event.save_image() : event.flush();

  CopyUpdate update;
  if (!loaded) update.gone = take_gone(event);
  std::vector<KeyRange>& ranges = update.ranges;
  if (stage == CopyStage::kBulk) {
    ranges.push_back(bulk_range());
  } else {
    if (!began_) ranges.push_back({{kLeapsTable}, {kLeapsTable + 1}});
    if (!event.bookmarks().empty()) ranges.push_back({{kBookmarksTable}, {kBookmarksTable + 1}});
    if (list_records > list_records_) ranges.push_back(after(kListTable, list_records_));
    // A record may need the added places, and may erase a payload.
    if (event.additions() > additions_) ranges.push_back(after(kAdditionsTable, additions_));
    if (orders > orders_ && !TESSERA_PLANTED("late_payloads_left"))
      ranges.push_back(after(kPayloadTable, orders_));
    if (cursor > cursor_ && !(loaded && TESSERA_PLANTED("late_changes_left")))
      ranges.push_back(after(kJournalTable, cursor_));
  }
  if (stage == CopyStage::kImage) {
    ranges.push_back({{}, {kJournalTable}});
    update.time_to_load =
        1us *
        (event.state().layout().seat_count + 4 * event.state().image_weight() + 6 * list_records) /
        10;
  }
  began_ = true;
  cursor_ = cursor;
  orders_ = orders;
  additions_ = event.additions();
  list_records_ = list_records;
  return update;
}

KeyRange labels_range(api::EventId date) {
  const uint64_t number = api::date_of(date);
  return {suffix_of(kLabelsTable, number), suffix_of(kLabelsTable, number + 1)};
}

void erase_in_copy(state::Store& store, api::EventId event, ByteView suffix) {
  const state::Key key = state::Key::whole_event(event).add(suffix);
  suffix.front() == kPayloadTable ? store.shred(key) : store.erase(key);
}

void follow_copy(Event& event, ByteView suffix, ByteView value) {
  if (suffix.front() == kAdditionsTable) {
    Reader reader(value);
    const auto addition = read_stored<api::Addition>(reader, "added places");
    api::Manifest grown = event.manifest()();
    extend(grown, addition);
    event.grow(addition, grown);
  } else if (suffix.front() == kBookmarksTable) {
    Reader reader(value);
    event.set_bookmarks(read_stored<std::vector<Bookmark>>(reader, "an event's bookmarks"));
  } else if (suffix.front() == kListTable) {
    event.begin_list().follow(value);
  } else if (suffix.front() == kJournalTable) {
    api::Cursor cursor = event.journal().cursor();
    read_page(value, cursor, [&](UnixMs time, const record::Record& record) {
      if (const auto* erased = std::get_if<record::Erased>(&record)) {
        event.store().shred(payload_key(event.id(), erased->order));
      }
      std::visit([&](const auto& change) { event.commit(time, change); }, record);
      return true;
    });
  } else {
    event.store().put(state::Key::whole_event(event.id()).add(suffix), value);
  }
}

Checksum likeness_of(const Event& event) {
  const EventState& state = event.state();
  return checksum_of(encode(event.digest_of_seats(), event.numbering().leaps(),
                            event.journal().cursor(), state.orders().count(), event.additions(),
                            state.holds().issued(), state.holds().live(), state.revision()));
}

}  // namespace tessera::inventory
