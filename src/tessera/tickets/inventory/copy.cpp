#include "tessera/tickets/inventory/copy.h"

#include "tessera/base/hooks.h"

namespace tessera::inventory {
namespace {

CopyMark mark_of(const Event& event) {
  return {event.journal().cursor(), event.state().orders().count(), event.additions()};
}

KeyRange after(state::Table table, uint64_t number) {
  const state::Key first = state::Key::of_event(0, table).add(number + 1);
  return {copy_of(first.bytes().subspan(state::Key::kEventBytes)),
          {static_cast<uint8_t>(table + 1)}};
}

}  // namespace

std::vector<KeyRange> whole_copy(Event& event, CopyMark& mark) {
  event.save_image();
  mark = mark_of(event);
  return {{{kJournalTable}, {}}, {{}, {kJournalTable}}};
}

std::optional<std::vector<KeyRange>> copy_since(Event& event, CopyMark& mark) {
  const CopyMark old = std::exchange(mark, mark_of(event));
  if (mark.cursor - old.cursor >= api::kFeedRetention) return std::nullopt;
  event.flush();
  // A record may need the added places, and may erase a payload.
  std::vector<KeyRange> ranges;
  if (mark.additions > old.additions) ranges.push_back(after(kAdditionsTable, old.additions));
  if (mark.orders > old.orders && !TESSERA_PLANTED("late_payloads_left")) {
    ranges.push_back(after(kPayloadTable, old.orders));
  }
  if (mark.cursor > old.cursor && !TESSERA_PLANTED("late_changes_left"))
    ranges.push_back(after(kJournalTable, old.cursor));
  return ranges;
}

void follow_copy(Event& event, ByteView suffix, ByteView value) {
  if (suffix.front() == kAdditionsTable) {
    Reader reader(value);
    const auto addition = read_stored<api::Addition>(reader, "added places");
    api::Manifest grown = event.manifest()();
    extend(grown, addition);
    event.grow(addition, grown);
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
  return checksum_of(encode(event.digest_of_seats(), event.numbering().leaps(), mark_of(event),
                            state.holds().issued(), state.holds().live(), state.revision()));
}

}  // namespace tessera::inventory
