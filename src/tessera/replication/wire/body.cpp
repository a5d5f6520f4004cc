#include "tessera/replication/wire/body.h"

#include <absl/container/inlined_vector.h>
#include <zstd.h>

#include <bit>
#include <tuple>

#include "tessera/base/digests.h"
#include "tessera/base/per_thread.h"

namespace tessera::wire {
namespace {

// A request's first byte is its kind, plus these for the fields that follow. Format 1 had only the
// first.
constexpr uint8_t kOwnClient = 4;
constexpr uint8_t kPayloadDigest = 8;
constexpr uint8_t kNewId = 16;  // It then needs no checksum of its payload.
constexpr uint8_t kAllFlags = kOwnClient | kPayloadDigest | kNewId;
// Of the payloads that are hashed together.
constexpr size_t kUsualCount = 64;

}  // namespace

// Compresses extras while that pays, and tries only now and then when it doesn't.
class BodyBuilder::Compressor {
 public:
  // Empty if `bytes` should go as they are.
  ByteView shrink(ByteView bytes) {
    if (bytes.size() < kWorthTrying) return {};
    if (skip_ > 0) {
      --skip_;
      return {};
    }
    // One context a thread: a process may hold thousands of builders.
    const Context& context = per_thread([] { return make_context(); });
    out_.resize(ZSTD_compressBound(bytes.size()));
    const size_t size =
        ZSTD_compress2(context.get(), out_.data(), out_.size(), bytes.data(), bytes.size());
    if (ZSTD_isError(size) != 0 || size > bytes.size() - bytes.size() / 8) {
      skip_ = kSkipAfterFailure;
      return {};
    }
    return ByteView(out_).first(size);
  }

 private:
  static constexpr size_t kWorthTrying = 4 * kKiB;
  static constexpr int kSkipAfterFailure = 128;

  using Context = std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)>;

  // A body is too short to fill level 1's own hash table, whose empty places cost mispredicted
  // branches. A small table and longer matches take about half the time, for 2% more bytes.
  static Context make_context() {
    Context context(ZSTD_createCCtx(), ZSTD_freeCCtx);
    ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, 1);
    ZSTD_CCtx_setParameter(context.get(), ZSTD_c_hashLog, 10);
    ZSTD_CCtx_setParameter(context.get(), ZSTD_c_minMatch, 7);
    return context;
  }

  Bytes out_;
  int skip_ = 0;
};

BodyBuilder::BodyBuilder(Uid client)
    : client_(client), compressor_(std::make_unique<Compressor>()) {}
BodyBuilder::~BodyBuilder() = default;

void BodyBuilder::add(RequestKind kind, uint64_t scope, const RequestId& id, ByteView command,
                      ByteView payload, bool new_id) {
  lend(kind, scope, id, command, payload, new_id);
  if (lent_.empty()) return;
  fill_in_digests();
  append(extra_, payload);
  lent_.clear();
}

void BodyBuilder::lend(RequestKind kind, uint64_t scope, const RequestId& id, ByteView command,
                       ByteView payload, bool new_id) {
  const bool own_client = kind != RequestKind::kRead && id.client != client_;
  Writer out(requests_);
  out.put(static_cast<uint8_t>(static_cast<uint8_t>(kind) | (own_client ? kOwnClient : 0) |
                               kPayloadDigest | (new_id ? kNewId : 0)),
          scope);
  if (own_client) out.put(id.client);
  if (kind != RequestKind::kRead) out.put(id.counter);
  if (!payload_goes_in_extra(kind)) {
    out.put(command, payload);
  } else if (payload.empty()) {
    out.put(command, payload.size());
  } else {
    out.put(command, payload.size(), Digest{});
    digest_places_.push_back(requests_.size() - sizeof(Digest));
    if (!new_id) out.put(checksum_of(payload));
    lent_.push_back(payload);
  }
  ++count_;
}

void BodyBuilder::add(const Packed& packed) {
  count_ += packed.count;
  append(requests_, packed.requests);
  append(extra_, packed.extra);
}

void BodyBuilder::clear() {
  count_ = 0;
  requests_.clear();
  extra_.clear();
  lent_.clear();
  digest_places_.clear();
}

void BodyBuilder::fill_in_digests() {
  absl::InlinedVector<Digest, kUsualCount> digests(lent_.size());
  digests_of(lent_, digests);
  for (size_t i = 0; i < digests.size(); ++i)
    std::memcpy(&requests_[digest_places_[i]], &digests[i], sizeof(Digest));
  digest_places_.clear();
}

BuiltBody BodyBuilder::finish(uint64_t draw, Bytes buffer) {
  BuiltBody body{std::move(buffer)};
  fill_in_digests();
  if (lent_.empty()) lent_.emplace_back(extra_);
  lay_out(body, lent_, draw);
  const ByteView shrunk = compressor_->shrink(ByteView(body.bytes).subspan(body.core_size));
  body.compressed = !shrunk.empty();
  if (body.compressed) lay_out(body, {&shrunk, 1}, draw);
  body.digest = digest_of(ByteView(body.bytes).first(body.core_size));
  clear();
  return body;
}

void BodyBuilder::lay_out(BuiltBody& body, std::span<const ByteView> extra, uint64_t draw) const {
  CoreHeader header{.client = client_, .extra_compressed = body.compressed, .requests = count_};
  for (const ByteView part : extra) header.extra_size += part.size();
  body.bytes.clear();
  body.bytes.reserve(sizeof header + requests_.size() + sizeof draw + header.extra_size);
  Writer(body.bytes).put(header);
  append(body.bytes, requests_);
  if (draw != 0) Writer(body.bytes).put(Checksum{draw});
  body.core_size = static_cast<uint32_t>(body.bytes.size());
  for (const ByteView part : extra) append(body.bytes, part);
  // The header is written again, since any checksum takes the same room.
  header.extra_checksum = checksum_of(ByteView(body.bytes).subspan(body.core_size));
  Bytes unused;
  std::ranges::copy(Writer(unused).view_of(header), body.bytes.begin());
}

CoreReader::CoreReader(ByteView core, bool from_operator, uint8_t format)
    : reader_(core),
      from_operator_(from_operator),
      format_(format),
      valid_(reader_.get(header_) && header_.requests <= kMaxRequestsPerBody) {}

CoreReader::CoreReader(const Packed& packed)
    : reader_(packed.requests), from_operator_(false), format_(kLogFormat), valid_(true) {}

bool CoreReader::well_formed(const Packed& packed) {
  CoreReader reader(packed);
  uint64_t extra_size = 0;
  for (Request request; reader.valid_ && reader.taken_ < packed.count;) {
    reader.parse(request);
    if (request.kind != RequestKind::kKeptPayload) extra_size += request.payload_size;
  }
  return reader.valid_ && reader.reader_.done() && extra_size == packed.extra.size();
}

void PayloadDigests::finish() {
  if (waiting_.empty()) return;
  absl::InlinedVector<ByteView, kUsualCount> payloads;
  for (const Request* request : waiting_) payloads.push_back(request->payload);
  absl::InlinedVector<Digest, kUsualCount> digests(payloads.size());
  digests_of(payloads, digests);
  for (size_t i = 0; i < digests.size(); ++i) waiting_[i]->payload_digest = digests[i];
  waiting_.clear();
}

bool CoreReader::next(Request& request) {
  PayloadDigests digests;
  const bool found = next(request, digests);
  digests.finish();
  return found;
}

[[gnu::flatten]] bool CoreReader::next(Request& request, PayloadDigests& digests) {
  if (!valid_ || taken_ == header_.requests) return false;
  const uint8_t first = parse(request);
  if (valid_ && !request.payload.empty()) [[unlikely]] {
    if ((first & kPayloadDigest) != 0) digests.add(request);
    request.payload_checksum = checksum_of(request.payload);
  }
  return valid_;
}

uint8_t CoreReader::parse(Request& request) {
  // A copy stays in registers. A failed reader stays failed, so only the last read is checked.
  Reader reader = reader_;
  const auto get = [&reader](auto&... fields) { std::ignore = reader.get(fields...); };
  uint8_t first = 0;
  get(first, request.scope);
  const auto kind = static_cast<RequestKind>(first & ~kAllFlags);
  request.kind = kind;
  request.from_operator = from_operator_;
  request.format = format_;
  request.new_id = (first & kNewId) != 0;
  if (kind == RequestKind::kRead) {
    request.id = {};
  } else {
    request.id.client = header_.client;
    if ((first & kOwnClient) != 0) get(request.id.client);
    get(request.id.counter);
  }
  get(request.command);
  request.payload = {};
  request.payload_digest = {};
  request.payload_checksum = {};
  if (kind == RequestKind::kKeptPayload) {
    get(request.payload);
    request.payload_size = static_cast<uint32_t>(request.payload.size());
  } else {
    get(request.payload_size);
    if (request.payload_size > 0) {
      if ((first & kPayloadDigest) != 0) get(request.payload_digest);
      if ((first & kNewId) == 0) get(request.payload_checksum);
    }
  }
  valid_ = reader.get() && kind <= RequestKind::kKeptPayload &&
           request.payload_size <= kMaxPayloadBytes && request.command.size() <= kMaxCommandBytes;
  reader_ = reader;
  ++taken_;
  return first;
}

std::optional<Bytes> unpack_extra(const CoreHeader& header, ByteView extra) {
  if (checksum_of(extra) != header.extra_checksum) return std::nullopt;
  if (!header.extra_compressed) return copy_of(extra);
  const uint64_t size = ZSTD_getFrameContentSize(extra.data(), extra.size());
  if (size > kMaxBodyBytes) return std::nullopt;
  Bytes plain(size);
  if (ZSTD_decompress(plain.data(), size, extra.data(), extra.size()) != size) return std::nullopt;
  return plain;
}

}  // namespace tessera::wire
