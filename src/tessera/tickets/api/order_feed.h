// The commands of the feed of orders, which are for operators only. See docs/order-feed.md.
// Programs read the feed through client/order_feed.h, which asks every group.
#pragma once

#include "tessera/tickets/api/limits.h"
#include "tessera/tickets/api/types.h"

namespace tessera::api {

constexpr size_t kMaxConsumers = 32;

// An event's records ascend from 1, and leap at a restore.
using RecordId = uint64_t;

struct Consumer {
  std::string name;
  uint64_t number = 0;  // Tells it from a dropped consumer of the same name.
  bool operator==(const Consumer&) const = default;
};

// To the catalogue. Each gives Status::kOk, and adding a consumer again changes nothing.
struct AddConsumer {
  std::string name;
};
struct DropConsumer {
  std::string name;
};
// To the catalogue. Gives ConsumerList.
struct ListConsumers {};

// To a group_scope: records of its events that the consumer has not acknowledged. Gives FeedPage.
struct ReadFeed {
  Consumer consumer;
  uint32_t limit = kMaxOrdersPerPage;
};

// To a group_scope. Gives ConsumerList, with their lags in that group.
struct ReadLags {
  std::vector<Consumer> consumers;
};

// To a record's event: the consumer has it and all before it. Gives Status::kOk.
struct Acknowledge {
  Consumer consumer;
  RecordId through = 0;
  uint64_t era = 0;  // As in the receipt. One from before a restore acknowledges nothing.
};

// What it takes to acknowledge a page.
struct FeedReceipt {
  struct Last {
    EventId event = 0;
    RecordId record = 0;
    uint64_t era = 0;  // Changes with each restore of the event.
    bool operator==(const Last&) const = default;
  };
  Consumer consumer;
  std::vector<Last> last;  // For each of the page's events.
  bool operator==(const FeedReceipt&) const = default;
};

}  // namespace tessera::api
