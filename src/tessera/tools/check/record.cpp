#include "tessera/tools/check/record.h"

#include "tessera/base/codec.h"
#include "tessera/tickets/api/result.h"
#include "tessera/tools/check/tag.h"

namespace tessera::check {
namespace {

constexpr size_t kChunkBytes = 64 * kKiB;
// Over one recorder's open chunks, however many events there are.
constexpr size_t kMaxBufferedBytes = 16 * kMiB;
// Shorter results stay whole, so that a wrong one can be shown.
constexpr size_t kMaxWholeReadBytes = 64;

enum Flag : uint8_t {
  kWrite = 1,
  kAnswered = 2,
  kFromOperator = 4,
  kResultIsDigest = 8,
  kNotSent = 16,
};

// A client's IDs stay next to each other, which keeps sorting them cheap.
Checksum id_digest(const RequestId& id) {
  const ByteView client(reinterpret_cast<const uint8_t*>(&id.client), sizeof id.client);
  return {checksum_of(client).value + id.counter};
}

void shrink(api::Order& order) {
  if (!order.payload.empty()) order.payload = payload_token(checksum_of(order.payload));
}

// Empty unless the result has orders.
Bytes without_payloads(ByteView bytes) {
  if (!holds<api::Order, api::Result>(bytes) && !holds<api::OrderPage, api::Result>(bytes))
    return {};
  std::optional<api::Result> result = decode<api::Result>(bytes);
  if (!result) return {};
  if (auto* page = std::get_if<api::OrderPage>(&*result)) {
    for (api::Order& order : page->orders) shrink(order);
  } else {
    shrink(std::get<api::Order>(*result));
  }
  return encode(*result);
}

}  // namespace

Bytes payload_token(Checksum payload) { return payload == Checksum{} ? Bytes() : encode(payload); }

void Recorder::record(const Call& call) {
  const bool answered = call.fate == Fate::kAnswered;
  const Bytes shrunk = answered ? without_payloads(call.result) : Bytes();
  const ByteView result = shrunk.empty() ? call.result : ByteView(shrunk);
  const bool as_digest = answered && !call.write && result.size() > kMaxWholeReadBytes &&
                         call.event != api::kCatalogue;

  Stream& stream = streams_[call.event];
  const size_t size_before = stream.bytes.size();
  Writer out(stream.bytes);
  out.put(static_cast<uint8_t>((call.write ? kWrite : 0) | (answered ? kAnswered : 0) |
                               (call.from_operator ? kFromOperator : 0) |
                               (as_digest ? kResultIsDigest : 0) |
                               (call.fate == Fate::kNotSent ? kNotSent : 0)),
          (call.sent - stream.sent).count(), call.command);
  stream.sent = call.sent;
  if (call.write) out.put(id_digest(call.id), call.payload);
  if (answered) {
    out.put((call.ended - call.sent).count(),
            static_cast<int64_t>(call.stamp.position - stream.stamp.position),
            static_cast<int64_t>(call.stamp.time - stream.stamp.time));
    stream.stamp = call.stamp;
    if (as_digest) {
      out.put(uint8_t{sizeof(Checksum)}, checksum_of(result));
    } else {
      out.put(result);
    }
  }

  buffered_bytes_ += stream.bytes.size() - size_before;
  if (stream.bytes.size() >= kChunkBytes) {
    buffered_bytes_ -= stream.bytes.size();
    spool_.add(call.event, {.bytes = copy_of(stream.bytes)});
    stream.bytes.clear();
    stream.sent = {};
    stream.stamp = {};
  } else if (buffered_bytes_ > kMaxBufferedBytes) {
    hand_over_largest();
  }
}

// A few chunks at a time, since the load's timing must not notice.
void Recorder::hand_over_largest() {
  constexpr int kChunksAtOnce = 16;
  const size_t mean_bytes = buffered_bytes_ / streams_.size();
  int left = kChunksAtOnce;
  for (auto next = streams_.begin(); next != streams_.end() && left > 0;) {
    const auto open = next++;
    if (open->second.bytes.size() < mean_bytes) continue;
    buffered_bytes_ -= open->second.bytes.size();
    spool_.add(open->first, {.bytes = copy_of(open->second.bytes)});
    streams_.erase(open);
    --left;
  }
}

void Recorder::flush() {
  for (auto& [event, stream] : streams_) spool_.add(event, {.bytes = std::move(stream.bytes)});
  streams_.clear();
  buffered_bytes_ = 0;
}

void unpack_calls(ByteView chunk, std::vector<Recorded>& calls) {
  int64_t sent_us = 0;
  Stamp stamp;
  for (Reader in(chunk); !in.done();) {
    Recorded& call = calls.emplace_back();
    uint8_t flags = 0;
    int64_t sent_step = 0;
    int64_t wait_us = 0;
    int64_t position_step = 0;
    int64_t time_step = 0;
    Checksum id;
    if (!in.get(flags, sent_step, call.command) ||
        ((flags & kWrite) != 0 && !in.get(id, call.payload)) ||
        ((flags & kAnswered) != 0 && !in.get(wait_us, position_step, time_step, call.result))) {
      throw std::runtime_error("the record is damaged");
    }
    sent_us += sent_step;
    stamp = {stamp.position + position_step, stamp.time + time_step};
    call.id = id.value;
    call.sent_us = sent_us;
    call.ended_us = sent_us + wait_us;
    call.stamp = stamp;
    call.write = (flags & kWrite) != 0;
    call.answered = (flags & kAnswered) != 0;
    call.not_sent = (flags & kNotSent) != 0;
    call.from_operator = (flags & kFromOperator) != 0;
    call.result_is_digest = (flags & kResultIsDigest) != 0;
  }
}

}  // namespace tessera::check
