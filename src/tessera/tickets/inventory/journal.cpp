#include "tessera/tickets/inventory/journal.h"

#include "tessera/tickets/api/limits.h"

namespace tessera::inventory {
namespace {

state::Key pages_of(api::EventId event) { return state::Key::of_event(event, kJournalTable); }

void scan_pages(const state::View& view, api::EventId event, api::Cursor after,
                const std::function<bool(ByteView page)>& visit) {
  const state::Key first = pages_of(event).add(after + 1);
  view.scan(pages_of(event), first.bytes().last(sizeof after),
            [&](ByteView /*end*/, ByteView page) { return visit(page); });
}

}  // namespace

bool read_page(ByteView page, api::Cursor& cursor, const RecordVisitor& visit) {
  Reader reader(page);
  auto at = read_stored<api::Cursor>(reader, "a journal page");
  expect_intact(at <= cursor, "a journal with a gap");
  UnixMs time = 0;
  record::Record record;
  while (!reader.done()) {
    uint64_t elapsed_ms = 0;
    expect_intact(reader.get(elapsed_ms, record), "a journal record");
    time += elapsed_ms;
    if (++at <= cursor) continue;
    cursor = at;
    if (!visit(time, record)) return false;
  }
  return true;
}

void JournalView::read(api::Cursor after, const RecordVisitor& visit) const {
  bool more = true;
  if (pages) {
    scan_pages(*pages, event, after,
               [&](ByteView page) { return more = read_page(page, after, visit); });
  }
  if (more && !open_page.empty()) read_page(open_page, after, visit);
}

JournalView Journal::view_after(api::Cursor after) const {
  const bool needs_store = !page_ends_.empty() && after < page_ends_.back();
  return {event_, needs_store ? store_.view() : nullptr, page_};
}

void Journal::flush() {
  if (page_.empty()) return;
  store_.put(pages_of(event_).add(cursor_), page_);
  page_ends_.push_back(cursor_);
  page_.clear();
  if (std::exchange(noted_, 0) == 0) return;
  store_.daybook().close(tail());
  page_.shrink_to_fit();  // The event is a quiet one, and there may be very many.
}

std::vector<api::Cursor>::const_iterator Journal::first_kept_at(api::Cursor cursor) const {
  return std::ranges::partition_point(
      page_ends_, [&](api::Cursor end) { return end + api::kFeedRetention <= cursor; });
}

Bytes Journal::index() {
  flush();
  return encode(cursor_, std::vector(first_kept_at(cursor_), page_ends_.cend()));
}

void Journal::cut(api::Cursor cursor) {
  const auto kept = first_kept_at(cursor);
  for (auto end = page_ends_.cbegin(); end != kept; ++end) store_.erase(pages_of(event_).add(*end));
  page_ends_.erase(page_ends_.begin(), kept);
}

void Journal::restore(Reader& index) {
  expect_intact(index.get(cursor_, page_ends_), "a journal's index");
}

void Journal::replay(const state::View& view, const RecordVisitor& visit) {
  scan_pages(view, event_, cursor_, [&](ByteView page) {
    read_page(page, cursor_, visit);
    page_ends_.push_back(cursor_);
    return true;
  });
}

void Journal::replay_tail(const RecordVisitor& visit) {
  page_ = store_.daybook().take(tail());
  noted_ = page_.size();
  if (page_.empty()) return;
  read_page(page_, cursor_,
            [&](UnixMs time, const record::Record& record) { return visit(time_ = time, record); });
}

}  // namespace tessera::inventory
