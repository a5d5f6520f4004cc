#include "tessera/replication/replies/answers.h"

#include "tessera/base/prefetch.h"

namespace tessera::replies {
namespace {

// Past this, a body's further reads are not run, and their clients are told to send them again.
// The answers that need the disk get as much again.
constexpr size_t kEnoughBytes = kMiB;
// Writes' answers up to this size get as much again, so that a sale does not wait for large ones.
constexpr size_t kSmallAnswerBytes = kKiB;

class Collector final : public AnswerSink {
 public:
  Collector(Answers& answers, uint16_t request) : answers_(answers), request_(request) {}

  [[gnu::flatten]] void answer(Stamp stamp, ByteView result) override {
    Writer(answers_.parcel).put(wire::ParcelAnswer{request_, stamp, result});
  }
  void defer(LateAnswer late) override { answers_.late.emplace_back(request_, std::move(late)); }

 private:
  Answers& answers_;
  uint16_t request_;
};

// Takes the answers of an entry's writes. Every replica keeps them, so it spares them most of the
// encoding: a stamp seldom differs from the one before in more than its first two bytes.
class WriteCollector final : public AnswerSink {
 public:
  // The next answer is to that request.
  void turn_to(Answers& answers, uint16_t request) {
    request_ = request;
    if (&answers == answers_) return;
    flush();
    answers_ = &answers;
  }
  // Moves what is staged to its parcel.
  void flush() {
    if (staged_ > 0) append(answers_->parcel, {stage_.data(), std::exchange(staged_, 0)});
  }

  // Encodes a wire::ParcelAnswer.
  void answer(Stamp stamp, ByteView result) override {
    if (stamp.position < kTwoBytes || result.size() >= kOneByte ||
        answers_->parcel.size() >= kEnoughBytes) [[unlikely]] {
      return answer_in_full(stamp, result);
    }
    if (stamp.time != model_.time || (stamp.position ^ model_.position) >= kTwoBytes) [[unlikely]]
      take_as_model(stamp);
    uint8_t* at = &stage_[staged_];
    if (request_ >= kOneByte) *at++ = static_cast<uint8_t>(request_ | kOneByte);
    *at++ = static_cast<uint8_t>(request_ >= kOneByte ? request_ / kOneByte : request_);
    std::memcpy(at, model_bytes_.data(), model_bytes_.size());
    at[0] = static_cast<uint8_t>(stamp.position | kOneByte);
    at[1] = static_cast<uint8_t>(stamp.position / kOneByte | kOneByte);
    at += model_size_;
    *at++ = static_cast<uint8_t>(result.size());
    staged_ = at + result.size() - stage_.data();
    std::copy_n(result.data(), result.size(), at);
    if (staged_ >= kStageBytes) flush();
  }
  void defer(LateAnswer late) override { Collector(*answers_, request_).defer(std::move(late)); }

 private:
  // The numbers below these take so many bytes.
  static constexpr uint64_t kOneByte = 0x80;
  static constexpr uint64_t kTwoBytes = kOneByte * kOneByte;
  static_assert(kMaxRequestsPerBody <= kTwoBytes);
  static constexpr size_t kMostStampBytes = 20;
  static constexpr size_t kStageBytes = 2 * kKiB;

  [[gnu::noinline]] void take_as_model(Stamp stamp) {
    Bytes unused;
    Writer writer(unused);
    const ByteView bytes = writer.view_of(model_ = stamp);
    model_size_ = bytes.size();
    std::ranges::copy(bytes, model_bytes_.begin());
  }

  // A write runs whether or not its answer fits. Its client sends it again, and gets the stored
  // one.
  [[gnu::noinline]] void answer_in_full(Stamp stamp, ByteView result) {
    flush();
    const size_t full = result.size() <= kSmallAnswerBytes ? 2 * kEnoughBytes : kEnoughBytes;
    Collector collector(*answers_, request_);
    if (answers_->parcel.size() >= full) return collector.answer(wire::ParcelAnswer::kNoRoom, {});
    collector.answer(stamp, result);
  }

  Answers* answers_ = nullptr;
  uint16_t request_ = 0;
  Stamp model_;
  size_t model_size_ = 0;
  std::array<uint8_t, kMostStampBytes> model_bytes_{};
  size_t staged_ = 0;
  std::array<uint8_t, kStageBytes + 2 + kMostStampBytes + kOneByte> stage_;
};

void run_read(Service& service, const Request& request, uint16_t number, Stamp stamp,
              Answers& answers) {
  Collector collector(answers, number);
  if (answers.parcel.size() >= kEnoughBytes) {
    return collector.answer(wire::ParcelAnswer::kNoRoom, {});
  }
  service.read(request, stamp, collector);
}

// Runs an entry's requests in order, a few at a time so that the service can look ahead.
class Batcher {
 public:
  Batcher(Service& service, const consensus::HeldEntry& entry, AppliedEntry& applied)
      : service_(service), entry_(entry), applied_(applied) {}

  void add_body(wire::CoreReader& reader, BodyAnswers& answers) {
    for (uint16_t number = 0; reader.next(requests_[count_], digests_); ++number) {
      origins_[count_] = {&answers, number};
      if (++count_ == kBatchRequests) run();
    }
  }

  void run() {
    digests_.finish();
    service_.expect(std::span(requests_).first(count_));
    for (size_t i = 0; i < count_; ++i) {
      const auto [answers, number] = origins_[i];
      const Stamp stamp{position_of(entry_.index, applied_.requests++), entry_.time};
      if (requests_[i].kind == RequestKind::kRead) {
        answers->has_reads = true;
        if (answers->reads) run_read(service_, requests_[i], number, stamp, *answers->reads);
      } else {
        writes_.turn_to(answers->writes, number);
        service_.write(requests_[i], stamp, writes_);
      }
    }
    count_ = 0;
  }

  void finish() {
    run();
    writes_.flush();
  }

 private:
  // Enough cache misses to keep the memory busy, and few enough lines to stay in the cache.
  static constexpr size_t kBatchRequests = 32;

  Service& service_;
  const consensus::HeldEntry& entry_;
  AppliedEntry& applied_;
  std::array<Request, kBatchRequests> requests_;
  std::array<std::pair<BodyAnswers*, uint16_t>, kBatchRequests> origins_;
  size_t count_ = 0;
  wire::PayloadDigests digests_;
  WriteCollector writes_;
};

}  // namespace

void Answers::fetch() {
  const size_t full = parcel.size() + kEnoughBytes;
  for (const auto& [request, produce] : std::exchange(late, {})) {
    const Answer answer = parcel.size() < full ? produce() : Answer{wire::ParcelAnswer::kNoRoom};
    Collector(*this, request).answer(answer.stamp, answer.result);
  }
}

AppliedEntry apply_entry(Service& service, consensus::EntryPtr entry, uint64_t answered_here) {
  AppliedEntry applied{.bodies = std::vector<BodyAnswers>(entry->held.size())};
  // Another core wrote the bodies, so each is loaded while the one before it is applied. Past the
  // start of a long one, the processor sees the pattern by itself.
  const auto load = [&](size_t body) {
    if (body + 1 < entry->held.size()) prefetch(entry->held[body + 1].get(), sizeof(bodies::Body));
    if (body >= entry->held.size()) return;
    const ByteView core = entry->held[body]->content.core();
    prefetch(core.data(), std::min(core.size(), 4 * kKiB));
  };
  load(0);
  service.begin_entry(
      {entry->index, entry->time, entry->stepped(), entry->format(), entry->doubt_ms});
  Batcher batcher(service, *entry, applied);
  for (size_t i = 0; i < entry->held.size(); ++i) {
    load(i + 1);
    BodyAnswers& answers = applied.bodies[i];
    wire::CoreReader reader(entry->held[i]->content.core(), entry->bodies[i].origin.from_operator,
                            entry->format());
    answers.writes.format = entry->format();
    if ((answered_here >> i & 1) != 0) answers.reads.emplace();
    batcher.add_body(reader, answers);
  }
  batcher.finish();
  applied.state = service.sample_state();
  applied.entry = std::move(entry);
  return applied;
}

void run_reads(Service& service, ByteView core, bool from_operator, Stamp stamp, uint8_t format,
               Answers& answers) {
  wire::CoreReader reader(core, from_operator, format);
  Request request;
  for (uint16_t number = 0; reader.next(request); ++number) {
    if (request.kind == RequestKind::kRead) run_read(service, request, number, stamp, answers);
  }
}

}  // namespace tessera::replies
