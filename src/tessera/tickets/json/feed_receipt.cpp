#include "tessera/tickets/json/feed_receipt.h"

#include <absl/strings/escaping.h>

#include "tessera/base/checksum.h"
#include "tessera/base/codec.h"
#include "tessera/tickets/json/scalars.h"

namespace tessera::json {

// With a checksum, since a damaged receipt could acknowledge records that nobody has read.
std::string receipt_text(const api::FeedReceipt& receipt) {
  const Bytes bytes = encode(receipt, checksum_of(encode(receipt)));
  return absl::WebSafeBase64Escape(std::string(text_of(bytes)));
}

api::FeedReceipt parse_receipt(std::string_view text, std::string_view consumer) {
  std::string bytes;
  api::FeedReceipt receipt;
  if (!absl::WebSafeBase64Unescape({text.data(), text.size()}, &bytes) ||
      !Reader(bytes_of(bytes)).get(receipt) || receipt_text(receipt) != text) {
    throw Error("receipt must be exactly as a page of the feed gave it");
  }
  if (receipt.consumer.name != consumer)
    throw Error("that receipt is for the consumer " + quote(receipt.consumer.name));
  return receipt;
}

}  // namespace tessera::json
