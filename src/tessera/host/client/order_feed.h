// The feed of orders as one stream for the whole cluster. See docs/order-feed.md. Client has the
// same operations as blocking calls.
#pragma once

#include "tessera/host/client/request.h"

namespace tessera::client {

// Hands a request to a client with the operator's key. All callbacks must run on the thread that
// has called the functions below.
using Submit = std::function<void(Request request, Callback done)>;

struct FeedRead {
  std::string consumer;
  uint32_t limit = api::kMaxOrdersPerPage;  // Of records from each group.
  Duration timeout = kDefaultTimeout;       // For the catalogue.
  // For the groups, since a silent one holds up the others' records for so long. It outlasts a
  // failover, and ends before a web client takes its gateway for dead.
  Duration patience = std::chrono::seconds(3);
};

// Gives one api::FeedPage, of all the groups that answer. It names the others.
void read_feed(const Submit& submit, FeedRead read, Callback done);
// Gives api::ConsumerList, with each consumer's lag in all the groups that answer.
void list_consumers(const Submit& submit, Duration timeout, Callback done);
// Gives Status::kOk. It is safe to repeat, also after later pages.
void acknowledge(const Submit& submit, const api::FeedReceipt& receipt, Duration timeout,
                 Callback done);

}  // namespace tessera::client
