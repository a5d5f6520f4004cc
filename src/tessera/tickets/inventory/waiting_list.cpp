#include "tessera/tickets/inventory/waiting_list.h"

namespace tessera::inventory {

void WaitingList::apply(const list_record::Begun& begun) {
  secret_ = begun.secret;
  commitment_ = api::commitment_to(secret_);
  draw_ = api::Draw(secret_);
}

void WaitingList::apply(const list_record::Joined& joined) {
  line_.join(joined.buyer, joined.wanted, joined.lot);
}

void WaitingList::apply(const list_record::Left& left) {
  line_.take_out(left.entry).stage = Entry::kLeft;
}

void WaitingList::apply(const list_record::PassedOver& passed) {
  line_.take_out(passed.entry).stage = Entry::kOverLimit;
}

void WaitingList::apply(const list_record::Offered& offered) {
  Entry& entry = line_.take_out(offered.entry);
  entry.stage = Entry::kOffered;
  entry.had_offer = 1;
  entry.place = offers_.size();
  offers_.push_back({offered.hold, offered.entry, entry.queue, entry.in_draw});
}

void WaitingList::flush() {
  if (page_.empty()) return;
  store_.put(state::Key::of_event(event_, kListTable).add(records_), page_);
  page_.clear();
}

// Calls visit(record, its bytes), which must count it.
template <class Visit>
void WaitingList::for_each_new(ByteView page, Visit visit) {
  Reader reader(page);
  auto at = read_stored<uint64_t>(reader, "a waiting list's page");
  expect_intact(at <= records_, "a waiting list with a gap");
  // All are read first, so that the cache misses of their buyers overlap.
  std::vector<std::pair<list_record::Record, ByteView>> fresh;
  for (list_record::Record record; !reader.done();) {
    const ByteView rest = reader.rest();
    expect_intact(reader.get(record), "a waiting list's record");
    if (++at <= records_) continue;
    fresh.emplace_back(record, rest.first(rest.size() - reader.rest().size()));
    if (const auto* joined = std::get_if<list_record::Joined>(&record))
      line_.entries().prefetch_find(joined->buyer);
  }
  for (const auto& next : fresh)
    std::visit([&](const auto& record) { visit(record, next.second); }, next.first);
}

void WaitingList::replay(ByteView page) {
  for_each_new(page, [this](const auto& record, ByteView bytes) {
    count(bytes);
    this->apply(record);
  });
}

void WaitingList::follow(ByteView page) {
  for_each_new(page, [this](const auto& record, ByteView /*bytes*/) { this->commit(record); });
}

}  // namespace tessera::inventory
