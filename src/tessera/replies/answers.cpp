#include "tessera/replies/answers.h"

namespace tessera::replies {
namespace {

// Past this, a body's further reads go unanswered, and its client sends them again.
bool full(const Answers& answers) { return answers.parcel.size() >= kMiB; }

class Collector final : public AnswerSink {
 public:
  Collector(Answers& answers, uint16_t request) : answers_(answers), request_(request) {}

  void answer(Stamp stamp, ByteView result) override {
    Writer(answers_.parcel).put(wire::ParcelAnswer{request_, stamp, result});
  }
  void defer(LateAnswer late) override { answers_.late.emplace_back(request_, std::move(late)); }

 private:
  Answers& answers_;
  uint16_t request_;
};

void run_read(Service& service, const Request& request, uint16_t number, Stamp stamp,
              Answers& answers) {
  if (full(answers)) return;
  Collector collector(answers, number);
  service.read(request, stamp, collector);
}

}  // namespace

void Answers::fetch() {
  for (const auto& [request, produce] : std::exchange(late, {})) {
    if (full(*this)) return;
    const Answer answer = produce();
    Collector(*this, request).answer(answer.stamp, answer.result);
  }
}

AppliedEntry apply_entry(Service& service, consensus::EntryPtr entry, bool run_reads) {
  constexpr size_t kUsualAnswerBytes = 40;
  AppliedEntry applied{.bodies = std::vector<BodyAnswers>(entry->held.size())};
  service.begin_entry(entry->index, entry->time);
  for (size_t i = 0; i < entry->held.size(); ++i) {
    BodyAnswers& answers = applied.bodies[i];
    wire::CoreReader reader(entry->held[i]->content.core(), entry->bodies[i].origin.from_operator);
    answers.writes.parcel.reserve(reader.header().requests * kUsualAnswerBytes);
    if (run_reads) answers.reads.emplace();
    Request request;
    for (uint16_t number = 0; reader.next(request); ++number) {
      const Stamp stamp{position_of(entry->index, applied.requests++), entry->time};
      if (request.kind == RequestKind::kRead) {
        answers.has_reads = true;
        if (run_reads) run_read(service, request, number, stamp, *answers.reads);
      } else {
        Collector collector(answers.writes, number);
        service.write(request, stamp, collector);
      }
    }
  }
  applied.entry = std::move(entry);
  return applied;
}

void run_reads(Service& service, ByteView core, bool from_operator, Stamp stamp, Answers& answers) {
  wire::CoreReader reader(core, from_operator);
  Request request;
  for (uint16_t number = 0; reader.next(request); ++number) {
    if (request.kind == RequestKind::kRead) run_read(service, request, number, stamp, answers);
  }
}

}  // namespace tessera::replies
