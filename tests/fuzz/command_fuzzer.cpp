// Untrusted requests into the production service. One copy of it is restarted from checkpoints
// along the way, and must still agree with one that never is.
#include "fuzz/entry.h"
#include "sim/harness/tickets.h"
#include "sim/harness/violation.h"
#include "tessera/base/codec.h"
#include "tessera/tickets/api/result.h"
#include "tessera/tickets/state/memory_backend.h"

namespace tessera::sim {
namespace {

class Sink final : public AnswerSink {
 public:
  void answer(Stamp stamp, ByteView result) override {
    answers.push_back({stamp, copy_of(result)});
  }
  void defer(LateAnswer late) override { answers.push_back(late()); }

  std::vector<Answer> answers;
};

class Pair {
 public:
  api::Result apply(const Request& request, UnixMs elapsed) {
    ++index_;
    time_ += elapsed;
    const Stamp stamp{position_of(index_, 0), time_};
    Sink sink;
    for (StateMachine* service : {steady_.get(), restarted_.get()}) {
      service->begin_entry({index_, time_});
      if (request.kind == RequestKind::kRead) {
        service->read(request, stamp, sink);
      } else {
        service->write(request, stamp, sink);
      }
    }
    require(sink.answers.size() == 2 && sink.answers[0].result == sink.answers[1].result &&
                sink.answers[0].stamp == sink.answers[1].stamp,
            "the answers differ");
    return decode<api::Result>(sink.answers[0].result).value();
  }

  void restart() {
    restarted_->freeze({1})();
    restarted_ = tickets_.open(backend_);
    require(steady_->state_digest() == restarted_->state_digest(), "the states differ");
  }

 private:
  Tickets tickets_{1s};
  std::shared_ptr<state::Backend> backend_ = std::make_shared<state::MemoryBackend>();
  std::unique_ptr<StateMachine> steady_ = tickets_.open(std::make_shared<state::MemoryBackend>());
  std::unique_ptr<StateMachine> restarted_ = tickets_.open(backend_);
  Index index_{};
  UnixMs time_ = 1;
};

// Gives the command the kind that it needs, and a hold ID that exists: no search would find one.
void make_plausible(Operation& operation, api::HoldId hold) {
  api::Command command;
  if (!Reader(operation.command).get(command)) return;
  std::visit(
      [hold](auto& held) {
        if constexpr (requires { held.hold; }) held.hold = hold;
      },
      command);
  operation.kind = api::kind_of(command);
  operation.command = encode(command);
}

}  // namespace

void fuzz(FuzzedDataProvider& input) {
  static const Operation creation = Tickets::creation(1s);
  Pair pair;
  pair.apply({creation.kind, true, creation.scope, {{9, 9}, 1}, creation.command}, 0);
  std::vector<api::HoldId> holds(1);
  while (input.remaining_bytes() > 0) {
    Operation operation{
        .kind = static_cast<RequestKind>(input.ConsumeIntegralInRange(0, 2)),
        .scope = input.PickValueInArray<uint64_t>(
            {Tickets::kEvent, Tickets::kEvent, api::kCatalogue, api::event_id(2, 0), UINT64_MAX}),
        .id = {{1, input.ConsumeBool()}, static_cast<uint64_t>(input.ConsumeIntegral<int8_t>())},
        .command = copy_of(bytes_of(input.ConsumeRandomLengthString()))};
    if (!input.ConsumeBool()) {
      make_plausible(operation, holds[input.ConsumeIntegralInRange<size_t>(0, holds.size() - 1)]);
    }
    const api::Result result = pair.apply(
        {operation.kind, input.ConsumeBool(), operation.scope, operation.id, operation.command},
        input.ConsumeIntegral<uint8_t>() * 4);
    if (const auto* held = std::get_if<api::Held>(&result)) holds.push_back(held->hold);
    if (input.ConsumeBool()) pair.restart();
  }
  pair.restart();
}

}  // namespace tessera::sim
