#include "tessera/tickets/tenants/consumers.h"

#include "tessera/tickets/inventory/order_feed.h"

namespace tessera::tenants {
namespace {

using inventory::OrderFeed;

// Each takes a write to acknowledge.
constexpr size_t kEventsPerFeedPage = 64;
// Each takes about a hundred bytes as JSON.
constexpr size_t kPlacesPerFeedPage = 16'384;

bool is_consumers_name(std::string_view name) {
  return !name.empty() && name.size() <= api::kMaxLabelBytes &&
         name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-_") == std::string_view::npos;
}

// Those that sell here, and have records that the consumer has not acknowledged.
std::vector<api::EventId> unread_events(const api::Consumer& consumer, const Tenants& tenants) {
  std::vector<api::EventId> unread = tenants.events();
  std::erase_if(unread, [&](api::EventId id) {
    const inventory::Event& event = *tenants.seats_of(id);
    if (OrderFeed::read_by(consumer, event) >= OrderFeed(event).length()) return true;
    const Residence* known = tenants.record_of(id);
    return known != nullptr && known->stay != Stay::kHere;
  });
  return unread;
}

}  // namespace

Consumers::Consumers(state::Store& store) : store_(store) {
  if (const auto saved = store.view()->get(state::Key::global(inventory::kConsumersTable))) {
    Reader reader(*saved);
    own_ = inventory::read_stored<Record>(reader, "the feed's consumers");
  }
}

api::Status Consumers::add(const std::string& name, UnixMs now) {
  if (!is_consumers_name(name)) return api::Status::kInvalid;
  const auto has_name = [&](const Entry& entry) { return entry.consumer.name == name; };
  if (std::ranges::any_of(own_.entries, has_name)) return api::Status::kOk;
  if (own_.entries.size() == api::kMaxConsumers) return api::Status::kTooMany;
  // By the clock, so that it is no number that a restore has lost.
  own_.last_number = std::max(own_.last_number + 1, now);
  own_.entries.push_back({{name, own_.last_number}});
  return save();
}

api::Status Consumers::drop(const std::string& name) {
  const auto has_name = [&](const Entry& entry) { return entry.consumer.name == name; };
  return std::erase_if(own_.entries, has_name) > 0 ? save() : api::Status::kUnknownConsumer;
}

api::ConsumerList Consumers::list(const api::Roster& roster) const {
  api::ConsumerList list;
  for (const Entry& entry : own_.entries) list.consumers.push_back(entry.consumer);
  for (GroupId group = 0; group < roster.count; ++group) {
    if (!roster.is_gone(group)) list.groups.push_back(group);
  }
  return list;
}

bool Consumers::lacks(const api::Consumer& consumer, api::RecordId restore) const {
  const auto found = std::ranges::find(own_.entries, consumer, &Entry::consumer);
  return found != own_.entries.end() && found->restore != restore;
}

api::Status Consumers::acknowledge(const api::Acknowledge& command, api::RecordId restore) {
  const auto found = std::ranges::find(own_.entries, command.consumer, &Entry::consumer);
  if (found == own_.entries.end() || command.through != restore) return api::Status::kOk;
  found->restore = restore;
  return save();
}

Checksum Consumers::digest() const {
  return own_.last_number == 0 ? Checksum{} : checksum_of(encode(own_));
}

api::Status Consumers::save() {
  store_.put(state::Key::global(inventory::kConsumersTable), encode(own_));
  return api::Status::kOk;
}

void fill_page(api::FeedPage& page, const Tenants& tenants, size_t limit, uint64_t turn) {
  std::vector<api::EventId> unread = unread_events(page.receipt.consumer, tenants);
  if (unread.empty()) return;
  std::ranges::sort(unread);
  std::rotate(unread.begin(), unread.begin() + static_cast<ptrdiff_t>(turn % unread.size()),
              unread.end());
  unread.resize(std::min(unread.size(), kEventsPerFeedPage));
  size_t places = 0;
  const auto is_full = [&] { return page.records.size() >= limit || places >= kPlacesPerFeedPage; };
  for (const api::EventId id : unread) {
    if (is_full()) return;
    const inventory::Event& event = *tenants.seats_of(id);
    const OrderFeed feed(event);
    for (uint64_t at = OrderFeed::read_by(page.receipt.consumer, event);
         at < feed.length() && !is_full();) {
      const api::Order& order = page.records.emplace_back(feed.record(++at)).order;
      places += api::count_of(order.places.seats) + order.lineage.parts.size();
    }
    page.receipt.last.push_back({id, page.records.back().id, feed.era()});
  }
}

api::Lag lag_of(const api::Consumer& consumer, const Tenants& tenants) {
  api::Lag lag;
  for (const api::EventId id : unread_events(consumer, tenants)) {
    const inventory::Event& event = *tenants.seats_of(id);
    const OrderFeed feed(event);
    const uint64_t read = OrderFeed::read_by(consumer, event);
    // A restore has no time, and no two follow each other.
    UnixMs oldest = feed.record(read + 1).time;
    if (oldest == 0 && read + 1 < feed.length()) oldest = feed.record(read + 2).time;
    lag.add({feed.length() - read, oldest});
  }
  return lag;
}

}  // namespace tessera::tenants
