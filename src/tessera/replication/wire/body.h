// A body is one client's batch of requests, as one byte string in two parts. The core holds the
// commands and the payloads that are replicated state, and goes to every replica. The extra holds
// the other payloads, and goes to the body's keepers.
#pragma once

#include <memory>
#include <optional>

#include "tessera/base/codec.h"
#include "tessera/replication/wire/limits.h"
#include "tessera/replication/wire/request.h"

namespace tessera::wire {

// A client numbers its bodies for each group from 1, without gaps.
struct BodyId {
  Run run;
  uint64_t sequence = 0;
  auto operator<=>(const BodyId&) const = default;
};

// The digest is of the core, which holds each payload's. Zero stands for "not known yet".
struct BodyKey {
  BodyId id;
  Digest digest;
  auto operator<=>(const BodyKey&) const = default;
};

// Where a body came from, and so where its answers go.
struct Origin {
  Address address;
  bool from_operator = false;
  // If not, a replica packed it for its own clients and answers them, or the origin is not known
  // yet.
  [[nodiscard]] bool is_client() const { return address != Address{}; }
  [[nodiscard]] KeyKind reply_key() const {
    return from_operator ? KeyKind::kOperatorReply : KeyKind::kSaleReply;
  }
};

struct BodyShape {
  uint32_t core_size = 0;
  uint32_t extra_size = 0;
  ReplicaSet keepers = 0;

  [[nodiscard]] uint32_t size() const { return core_size + extra_size; }
  [[nodiscard]] bool valid() const {
    return core_size > 0 && uint64_t{core_size} + extra_size <= kMaxBodyBytes;
  }
};

// How an entry names a body.
struct BodyRef {
  BodyKey key;
  Origin origin;
  BodyShape shape;
};
constexpr size_t kMaxBodyKeyBytes = sizeof(Run) + 10 + sizeof(Digest);
constexpr size_t kMaxBodyRefBytes = kMaxBodyKeyBytes + 9 + 9;

// Starts every core. The requests follow.
struct CoreHeader {
  Uid client;  // Of each request ID that doesn't name its own.
  uint32_t extra_size = 0;
  Checksum extra_checksum;
  bool extra_compressed = false;  // As one zstd frame.
  uint16_t requests = 0;
};

// Requests that are on their way into a body.
struct Packed {
  uint16_t count = 0;
  ByteView requests;
  ByteView extra;  // Not compressed.
};

struct BuiltBody {
  Bytes bytes;  // The core, then the extra.
  uint32_t core_size = 0;
  Digest digest;
  bool compressed = false;  // If not, the extra is its payloads, end to end.
};

constexpr bool payload_goes_in_extra(RequestKind kind) { return kind != RequestKind::kKeptPayload; }

// Packs requests into bodies, one body after another.
class BodyBuilder {
 public:
  explicit BodyBuilder(Uid client);
  ~BodyBuilder();

  // `new_id` is as in channel::Call.
  void add(RequestKind kind, uint64_t scope, const RequestId& id, ByteView command,
           ByteView payload, bool new_id = false);
  // The same, but the payload is hashed and copied only by `finish`, and must last until then. A
  // body's requests are all added or all lent.
  void lend(RequestKind kind, uint64_t scope, const RequestId& id, ByteView command,
            ByteView payload, bool new_id);
  // They must be well formed, and each name its own client.
  void add(const Packed& packed);
  [[nodiscard]] size_t size() const { return requests_.size() + extra_.size(); }
  // What has been added. It lasts until the next call.
  [[nodiscard]] Packed packed() const { return {count_, requests_, extra_}; }
  void clear();
  // A `draw` other than 0 follows the requests, where it changes nothing but the digest.
  // The body reuses the memory of `buffer`.
  BuiltBody finish(uint64_t draw = 0, Bytes buffer = {});

 private:
  class Compressor;

  void fill_in_digests();
  void lay_out(BuiltBody& body, std::span<const ByteView> extra, uint64_t draw) const;

  Uid client_;
  uint16_t count_ = 0;
  Bytes requests_;
  Bytes extra_;
  std::vector<ByteView> lent_;
  std::vector<size_t> digest_places_;  // In `requests_`, for each of those.
  std::unique_ptr<Compressor> compressor_;
};

// Hashes the kept payloads of several requests side by side, which is quicker than one by one.
class PayloadDigests {
 public:
  // The request must stay where it is until `finish`, which sets its digest.
  void add(Request& request) { waiting_.push_back(&request); }
  void finish();

 private:
  std::vector<Request*> waiting_;
};

// Walks a core's requests. It stops at the first malformed one, on every replica alike.
class CoreReader {
 public:
  // `format` is that of the entry which names the body.
  CoreReader(ByteView core, bool from_operator, uint8_t format = kLogFormat);

  [[nodiscard]] bool valid() const { return valid_; }
  [[nodiscard]] const CoreHeader& header() const { return header_; }
  [[nodiscard]] bool next(Request& request);
  // The same, but a kept payload's digest is left to `digests`.
  [[nodiscard]] bool next(Request& request, PayloadDigests& digests);

  // Whether they would leave the requests after them in a body intact.
  [[nodiscard]] static bool well_formed(const Packed& packed);

 private:
  explicit CoreReader(const Packed& packed);
  // Returns the request's first byte.
  uint8_t parse(Request& request);
  Reader reader_;
  CoreHeader header_;
  bool from_operator_;
  uint8_t format_;
  bool valid_;
  uint16_t taken_ = 0;
};

// The payloads of a core's requests, other than the kept ones, end to end in request order.
std::optional<Bytes> unpack_extra(const CoreHeader& header, ByteView extra);

}  // namespace tessera::wire
