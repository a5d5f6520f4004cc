#include "tessera/tickets/inventory/order_feed.h"

#include "tessera/tickets/inventory/reads.h"
#include "tessera/tickets/inventory/runs.h"

namespace tessera::inventory {
namespace {

// An event never hears that a consumer was dropped. Past this it forgets the bookmark that has
// stood still longest, whose consumer would only get repeats.
constexpr size_t kMaxBookmarks = 2 * api::kMaxConsumers;

api::RecordKind first_kind_of(const api::Lineage& lineage) {
  if (lineage.received) return api::RecordKind::kReceived;
  return lineage.from != api::OrderRef{} ? api::RecordKind::kTaken : api::RecordKind::kPurchased;
}

}  // namespace

OrderFeed::OrderFeed(const Event& event) : event_(event) {
  std::vector<Numbering::Leap> leaps;
  const std::vector<Numbering::Leap>& all = event.numbering().leaps();
  const auto steps_at = [&](size_t leap) {
    return all[leap].counts[Numbering::kOrders] + event.edits_at_leap(leap);
  };
  for (size_t leap = 0; leap < all.size(); ++leap) {
    // One restore leaps several times. With no order or edit between them, the last one's record
    // voids all that the others' would.
    if (leap + 1 < all.size() && steps_at(leap + 1) == steps_at(leap)) continue;
    leaps.push_back({{steps_at(leap) + leaps.size()}, all[leap].base});
  }
  ids_ = Numbering(std::move(leaps));
}

uint64_t OrderFeed::length() const {
  return event_.state().orders().count() + event_.state().edits().count() + ids_.leaps().size();
}

uint64_t OrderFeed::read_by(const api::Consumer& consumer, const Event& event) {
  const auto found = std::ranges::find(event.bookmarks(), consumer, &Bookmark::consumer);
  return found != event.bookmarks().end() ? found->count : 0;
}

api::FeedRecord OrderFeed::record(uint64_t count) const {
  api::FeedRecord record{.event = event_.id(),
                         .id = ids_.number_of(kRecords, count),
                         .previous = ids_.number_of(kRecords, count - 1),
                         .kind = api::RecordKind::kRestored};
  uint64_t step = count;
  for (const Numbering::Leap& leap : ids_.leaps()) {
    if (leap.counts[kRecords] + 1 == count) return record;
    if (leap.counts[kRecords] < count) --step;
  }
  const OrderEdits& all = event_.state().edits();
  const size_t edits = all.count_through(step);
  const OrderEdit edit = edits > 0 ? all.at(edits - 1) : OrderEdit{};
  if (edit.step == step) {
    record.order = order_after(edits, edit.order);
    record.kind = edit.kind;
    record.time = edit.time;
  } else {
    record.order = order_after(edits, step - edits);
    record.kind = first_kind_of(record.order.lineage);
    record.time = record.order.time;
  }
  return record;
}

api::Order OrderFeed::order_after(size_t edits, OrderNumber number) const {
  const EventState& state = event_.state();
  api::Order order = describe_order(event_, number);
  order.payload_erased = false;  // A record never changes.
  const std::optional<OrderEdit> next = state.edits().next_of(number, edits);
  if (!next) return order;
  const HoldNumber hold = state.orders()[number].hold;
  order.refunded = without(next->gone, next->passed);
  order.refunded_total = state.price_of(order.refunded, hold) + next->package_refunded;
  order.lineage.passed = next->passed;
  order.lineage.passed_total = state.price_of(next->passed, hold);
  for (auto& parts = order.lineage.parts; parts.size() > next->package_parts; parts.pop_back())
    order.total -= parts.back().total;
  return order;
}

api::Status acknowledge(Event& event, const api::Acknowledge& command) {
  const OrderFeed feed(event);
  if (command.era != feed.era()) return api::Status::kOk;
  const uint64_t count = feed.count_of(command.through);
  if (count > feed.length() || command.consumer.name.size() > api::kMaxLabelBytes)
    return api::Status::kInvalid;
  if (count <= OrderFeed::read_by(command.consumer, event)) return api::Status::kOk;
  std::vector<Bookmark> bookmarks = event.bookmarks();
  std::erase_if(bookmarks, [&](const Bookmark& old) {
    // A late receipt of a dropped consumer must leave its namesake's bookmark alone.
    return old.consumer.name == command.consumer.name &&
           old.consumer.number <= command.consumer.number;
  });
  if (bookmarks.size() == kMaxBookmarks) bookmarks.erase(bookmarks.begin());
  bookmarks.push_back({command.consumer, count});
  event.set_bookmarks(std::move(bookmarks));
  return api::Status::kOk;
}

std::optional<api::FeedUnread> awaited_consumer(const Event& event, const api::Archive& command) {
  std::vector<api::Consumer> met;
  for (const Bookmark& bookmark : event.bookmarks()) met.push_back(bookmark.consumer);
  for (const api::Consumer& consumer : command.consumers.value_or(met)) {
    if (OrderFeed::read_by(consumer, event) < OrderFeed(event).length())
      return api::FeedUnread{consumer.name};
  }
  return std::nullopt;
}

}  // namespace tessera::inventory
