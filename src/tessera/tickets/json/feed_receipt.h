// The text by which a consumer acknowledges a page of the feed of orders.
#pragma once

#include "tessera/tickets/api/order_feed.h"

namespace tessera::json {

// Why the catalogue may find an AddConsumer invalid.
constexpr std::string_view kConsumerRules =
    "a consumer's name has 1 to 64 of a-z, 0-9, - and _. An upgraded cluster takes one only after "
    "`tessera upgrade finish`";

std::string receipt_text(const api::FeedReceipt& receipt);
// Throws Error unless it is intact, and this consumer's.
api::FeedReceipt parse_receipt(std::string_view text, std::string_view consumer);

}  // namespace tessera::json
