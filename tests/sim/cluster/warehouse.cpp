#include "sim/cluster/warehouse.h"

#include "sim/harness/violation.h"
#include "tessera/tickets/inventory/order_feed.h"
#include "tessera/tickets/inventory/reads.h"

namespace tessera::sim {

Warehouse::Warehouse(Cluster& cluster, Caller& chief) : cluster_(cluster), chief_(chief) {
  for (const GroupId group : cluster_.running()) read(group);
}

void Warehouse::finish(const std::vector<api::EventId>& events, Duration limit) {
  cluster_.run_until("the end of the feed", limit, [&] {
    return std::ranges::all_of(events, [this](api::EventId id) {
      const std::optional<GroupId> home = cluster_.seller_of(id);
      moves::Custody* custody = home ? cluster_.group(*home).newest_state() : nullptr;
      const inventory::Event* event =
          custody != nullptr ? custody->holdings().tenants.seats_of(id) : nullptr;
      return event != nullptr && has_all_of(*event);
    });
  });
  finished_ = true;
}

void Warehouse::read(GroupId group) {
  if (finished_) return;
  const auto take = [this, group, before = acknowledged_](const std::optional<api::Result>& result,
                                                          Stamp) {
    if (cluster_.group(group).retired) return;
    cluster_.scheduler().after(random_.skewed(5ms, 100ms), [this, group] { read(group); });
    const auto* page = result ? std::get_if<api::FeedPage>(&*result) : nullptr;
    if (page == nullptr) return;
    for (const api::FeedRecord& record : page->records)
      keep(record, before.contains(record.event) ? before.at(record.event) : 0);
    for (const api::FeedReceipt::Last last : page->receipt.last) {
      if (random_.chance(0.2)) return;
      chief_.insist(last.event, api::Acknowledge{name_, last.record, last.era},
                    [this, last](const std::optional<api::Result>& answer, Stamp) {
                      require(answer == api::Result{api::Status::kOk},
                              "feed: a receipt is refused");
                      acknowledged_[last.event] = std::max(acknowledged_[last.event], last.record);
                    });
    }
  };
  chief_.insist(api::group_scope(group), api::ReadFeed{name_, random_.one_of<uint32_t>({2, 256})},
                take);
}

void Warehouse::keep(const api::FeedRecord& record, api::RecordId acknowledged) {
  std::vector<api::FeedRecord>& kept = records_[record.event];
  require(record.id > acknowledged, "feed: event {} forgot an acknowledgement", record.event);
  require(record.id <= kept.size() + 1 && record.previous + 1 == record.id,
          "feed: event {} has a gap before {}", record.event, record.id);
  if (record.id > kept.size()) kept.push_back(record);
  require(kept[record.id - 1] == record, "feed: record {} of event {} has changed", record.id,
          record.event);
}

std::span<const api::FeedRecord> Warehouse::records_of(api::EventId event) const {
  if (!records_.contains(event)) return {};
  return records_.at(event);
}

bool Warehouse::has_all_of(const inventory::Event& event) const {
  if (records_of(event.id()).size() < inventory::OrderFeed(event).length()) return false;
  std::map<api::OrderId, api::Order> rows;
  for (const api::FeedRecord& record : records_of(event.id())) rows[record.order.id] = record.order;
  std::map<api::OrderId, api::Order> orders;
  for (inventory::OrderNumber number = 1; number <= event.state().orders().count(); ++number)
    (orders[event.id_of(number)] = describe_order(event, number)).payload_erased = false;
  require(rows == orders, "feed: the rows of event {} differ from its orders", event.id());
  return true;
}

void Warehouse::check_restored(const inventory::Event& event) const {
  using inventory::OrderFeed;
  const std::span<const api::FeedRecord> kept = records_of(event.id());
  require(OrderFeed::read_by(name_, event) <= kept.size(),
          "backup: the feed of event {} skips records", event.id());
  const OrderFeed feed(event);
  // An event that the backup has thawed has leapt already, so its last record is that restore.
  const size_t before = event.state().orders().count() + event.state().edits().count();
  if (!event.numbering().leaps().empty()) {
    const api::FeedRecord last = feed.record(before + 1);
    require(
        last.kind == api::RecordKind::kRestored && last.previous == before && last.id > kept.size(),
        "backup: the feed of event {} hides its restore", event.id());
  }
  for (size_t at = 0; at < std::min(kept.size(), before); ++at)
    require(feed.record(at + 1) == kept[at], "backup: the feed of event {} differs", event.id());
}

}  // namespace tessera::sim
