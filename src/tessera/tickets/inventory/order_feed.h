#pragma once

#include "tessera/tickets/api/command.h"
#include "tessera/tickets/inventory/event.h"

namespace tessera::inventory {

// An event's part of the feed of orders: its orders, their edits and its restores, in the order in
// which they happened. It is a view, which lasts until the event changes.
class OrderFeed {
 public:
  explicit OrderFeed(const Event& event);

  // How many records the event has, and how many of them the consumer has acknowledged.
  [[nodiscard]] uint64_t length() const;
  static uint64_t read_by(const api::Consumer& consumer, const Event& event);

  // Counts from 1.
  [[nodiscard]] api::FeedRecord record(uint64_t count) const;
  [[nodiscard]] uint64_t era() const { return ids_.leaps().empty() ? 0 : ids_.leaps().back().base; }
  [[nodiscard]] uint64_t count_of(api::RecordId id) const { return ids_.count_of(kRecords, id); }

 private:
  static constexpr Numbering::Series kRecords{};

  // As it was when the event had so many edits.
  [[nodiscard]] api::Order order_after(size_t edits, OrderNumber number) const;

  const Event& event_;
  Numbering ids_;  // The first record after each of its leaps is a restore.
};

api::Status acknowledge(Event& event, const api::Acknowledge& command);
// The refusal, if archiving must wait for a consumer.
std::optional<api::FeedUnread> awaited_consumer(const Event& event, const api::Archive& command);

}  // namespace tessera::inventory
