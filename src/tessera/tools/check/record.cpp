#include "tessera/tools/check/record.h"

#include "tessera/base/codec.h"
#include "tessera/tickets/api/command.h"
#include "tessera/tools/check/tag.h"

namespace tessera::check {
namespace {

// Over one recorder's open chunks, however many events there are.
constexpr size_t kMaxBufferedBytes = 16 * kMiB;
// Shorter results stay whole, so that a wrong one can be shown.
constexpr size_t kMaxWholeReadBytes = 64;

// The model learns the catalogue's entries from answers, which dates are archived, and what the
// waiting lists disclose.
bool teaches_the_model(const Call& call) {
  return call.event == api::kCatalogue || discloses(call.result) ||
         (api::is_series(call.event) && holds<api::Availability, api::Result>(call.result));
}

enum Flag : uint8_t {
  kWrite = 1,
  kAnswered = 2,
  kFromOperator = 4,
  kResultIsDigest = 8,
  kNotSent = 16,
  kHasId = 32,
  kHasPayload = 64,
  kOtherEvent = 128,
};

// A client's IDs stay next to each other, which keeps sorting them cheap.
uint64_t id_digest(uint64_t event, const RequestId& id) {
  const ByteView client(reinterpret_cast<const uint8_t*>(&id.client), sizeof id.client);
  return checksum_of(client, event).value + id.counter;
}

// The two refusals speak of other tries, and the model must know beforehand whether to keep a feed,
// and what the lists disclose.
bool is_step(const Call& call) {
  if (call.fate != Fate::kAnswered || discloses(call.result)) return false;
  if (!call.write) return !holds<api::ReadChanges, api::Command>(call.command);
  return call.only_try && !is_status(call.result, api::Status::kIdReused) &&
         !is_status(call.result, api::Status::kEventArchived);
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

bool Recorded::got(api::Status status) const { return answered && is_status(result, status); }

[[gnu::flatten]] void Packer::add(const Recorded& call) {
  const auto flags = static_cast<uint8_t>(
      (call.write ? kWrite : 0) | (call.answered ? kAnswered : 0) |
      (call.from_operator ? kFromOperator : 0) | (call.result_is_digest ? kResultIsDigest : 0) |
      (call.not_sent ? kNotSent : 0) | (kind_ == kTries ? kHasId : 0) |
      (call.payload != Checksum{} ? kHasPayload : 0) |
      (std::exchange(last_.event, call.event) != call.event ? kOtherEvent : 0));
  const auto step = [](auto& last, auto next) {
    return static_cast<int64_t>(next - std::exchange(last, next));
  };
  Writer out(bytes_);
  if (call.answered) {
    out.put(flags, step(last_.sent_us, call.sent_us), call.command, call.result,
            step(last_.ended_us, call.ended_us), step(last_.stamp.position, call.stamp.position),
            step(last_.stamp.time, call.stamp.time));
    first_ = std::min(first_, call.stamp.position);
  } else {
    out.put(flags, step(last_.sent_us, call.sent_us), call.command);
  }
  if ((flags & kHasId) != 0) out.put(Checksum{call.id});
  if ((flags & kHasPayload) != 0) out.put(call.payload);
  if ((flags & kOtherEvent) != 0) out.put(call.event);
}

Chunk Packer::take() {
  Chunk chunk{.origin = origin_, .bytes = bytes_};
  if (kind_ == kSteps) chunk.first = first_;
  bytes_.clear();
  last_ = {};
  first_ = UINT64_MAX;
  return chunk;
}

void Recorder::record(const Call& call) {
  const bool answered = call.fate == Fate::kAnswered;
  const bool step = is_step(call);
  Bytes shrunk = answered ? without_payloads(call.result) : Bytes();
  ByteView result = shrunk.empty() ? call.result : ByteView(shrunk);
  const bool as_digest =
      answered && !call.write && result.size() > kMaxWholeReadBytes && !teaches_the_model(call);
  if (as_digest) result = shrunk = encode(checksum_of(result));
  const bool needs_payload = step ? holds<api::Purchase, api::Command>(call.command) ||
                                        holds<api::ChangeOrder, api::Command>(call.command)
                                  : call.write;

  const uint64_t key = api::tenant_of(call.event);
  const auto [entry, is_new] = streams_.try_emplace(key);
  if (is_new) {
    entry->second = std::make_unique<Stream>();
    turns_.push_back(key);
  }
  Stream& stream = *entry->second;
  stream.last_call = ++calls_;
  Packer& packer = step ? stream.steps : stream.tries;
  const size_t size_before = packer.size();
  packer.add({.event = call.event,
              .id = step ? 0 : id_digest(call.event, call.id),
              .payload = needs_payload ? call.payload : Checksum{},
              .sent_us = call.sent.time_since_epoch().count(),
              .ended_us = call.ended.time_since_epoch().count(),
              .stamp = call.stamp,
              .command = call.command,
              .result = result,
              .write = call.write,
              .answered = answered,
              .not_sent = call.fate == Fate::kNotSent,
              .from_operator = call.from_operator,
              .result_is_digest = as_digest});
  buffered_bytes_ += packer.size() - size_before;
  if (packer.full()) {
    hand_over(key, packer);
  } else if (buffered_bytes_ > kMaxBufferedBytes) {
    make_room();
  }
}

void Recorder::hand_over(uint64_t key, Packer& packer) {
  buffered_bytes_ -= packer.size();
  spool_.add(key, packer.take());
}

// A few chunks at a time, since the load's timing must not notice.
void Recorder::make_room() {
  constexpr size_t kChunksAtOnce = 16;
  // An event that had none of so many calls has most likely been replaced.
  constexpr uint64_t kIdleCalls = 500'000;
  const size_t mean_bytes = buffered_bytes_ / streams_.size();
  for (size_t left = kChunksAtOnce, unseen = turns_.size(); left > 0 && unseen > 0; --unseen) {
    const uint64_t key = turns_.front();
    turns_.pop_front();
    const auto open = streams_.find(key);
    Stream& stream = *open->second;
    const bool idle = calls_ - stream.last_call > kIdleCalls;
    if (!idle && stream.steps.size() + stream.tries.size() < mean_bytes) {
      turns_.push_back(key);
      continue;
    }
    hand_over(key, stream.steps);
    hand_over(key, stream.tries);
    streams_.erase(open);
    --left;
  }
}

void Recorder::flush() {
  for (auto& [key, stream] : streams_) {
    hand_over(key, stream->steps);
    hand_over(key, stream->tries);
  }
  streams_.clear();
  turns_.clear();
}

[[gnu::flatten]] void unpack_calls(ByteView chunk, std::vector<Recorded>& calls) {
  Recorded last;
  for (Reader in(chunk); !in.done();) {
    Recorded& call = calls.emplace_back();
    uint8_t flags = 0;
    int64_t sent_step = 0;
    int64_t ended_step = 0;
    int64_t position_step = 0;
    int64_t time_step = 0;
    Checksum id;
    if (!in.get(flags, sent_step, call.command) ||
        ((flags & kAnswered) != 0 && !in.get(call.result, ended_step, position_step, time_step)) ||
        ((flags & kHasId) != 0 && !in.get(id)) ||
        ((flags & kHasPayload) != 0 && !in.get(call.payload)) ||
        ((flags & kOtherEvent) != 0 && !in.get(last.event))) {
      throw std::runtime_error("the record is damaged");
    }
    last.stamp = {last.stamp.position + position_step, last.stamp.time + time_step};
    call.event = last.event;
    call.id = id.value;
    call.sent_us = last.sent_us += sent_step;
    call.ended_us = last.ended_us += ended_step;
    call.stamp = last.stamp;
    call.write = (flags & kWrite) != 0;
    call.answered = (flags & kAnswered) != 0;
    call.not_sent = (flags & kNotSent) != 0;
    call.from_operator = (flags & kFromOperator) != 0;
    call.result_is_digest = (flags & kResultIsDigest) != 0;
  }
}

}  // namespace tessera::check
