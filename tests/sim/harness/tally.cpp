#include "sim/harness/tally.h"

#include <map>

#include "sim/harness/violation.h"
#include "tessera/base/codec.h"

namespace tessera::sim {
namespace {

constexpr uint64_t kScopes = 3;
constexpr state::Table kSums = 0;
constexpr state::Table kResults = 1;
constexpr std::string_view kIdReused = "id_reused";

struct Command {
  uint32_t result_padding = 0;
  Bytes filler;
};

struct Sum {
  uint64_t writes = 0;
  Checksum chain;

  void add(Checksum content) {
    ++writes;
    chain = checksum_of(encode(content), chain.value);
  }
};

struct Stored {
  Checksum content;
  Stamp stamp;
  Sum sum;
  uint32_t padding = 0;
};

uint32_t padding_of(ByteView command) {
  return decode<Command>(command).value_or(Command{}).result_padding % kMiB;
}

Bytes result_of(const Sum& sum, uint32_t padding) {
  Bytes result = encode(sum);
  if (padding > 0) append(result, Random(sum.chain.value).bytes(padding));
  return result;
}

class TallyService final : public StateMachine {
 public:
  explicit TallyService(std::shared_ptr<state::Backend> backend)
      : backend_(std::move(backend)), store_(std::make_unique<state::Store>(backend_)) {}

  void begin_entry(const EntryStart& /*entry*/) override {}

  void write(const Request& request, Stamp stamp, AnswerSink& sink) override {
    const bool whole = request.kind == RequestKind::kKeptPayload && request.payload_size > 0;
    const Digest payload = whole ? digest_of(request.payload) : request.payload_digest;
    const Checksum content = checksum_of(encode(request.command, payload));
    const auto key = state::Key::of_event(request.scope, kResults).add(encode(request.id));
    if (const std::optional<Stored> stored = load<Stored>(key)) {
      if (stored->content != content) return sink.answer(stamp, bytes_of(kIdReused));
      return sink.defer([old = *stored] {
        return Answer{old.stamp, result_of(old.sum, old.padding)};
      });
    }
    Stored stored{content, stamp, sum_of(request.scope), padding_of(request.command)};
    stored.sum.add(content);
    store_->put(state::Key::of_event(request.scope, kSums), encode(stored.sum));
    store_->put(key, encode(stored));
    sink.answer(stamp, result_of(stored.sum, stored.padding));
  }

  void read(const Request& request, Stamp stamp, AnswerSink& sink) override {
    Answer answer{stamp, result_of(sum_of(request.scope), padding_of(request.command))};
    if (request.command.size() % 2 == 0) return sink.answer(stamp, answer.result);
    sink.defer([answer = std::move(answer)] { return answer; });
  }

  Checksum sample_state() override { return state_digest(); }

  state::CheckpointJob freeze(Bytes meta) override { return store_->freeze(std::move(meta)); }

  bool install(const Snapshot& snapshot) override {
    if (!backend_->install(snapshot)) return false;
    store_ = std::make_unique<state::Store>(backend_);
    return true;
  }

  Checksum state_digest() override {
    Bytes sums;
    for (uint64_t scope = 1; scope <= kScopes; ++scope) Writer(sums).put(sum_of(scope));
    return checksum_of(sums);
  }

 private:
  template <class T>
  std::optional<T> load(const state::Key& key) {
    const std::optional<Bytes> value = store_->view()->get(key);
    return value ? decode<T>(*value) : std::nullopt;
  }

  Sum sum_of(uint64_t scope) {
    return load<Sum>(state::Key::of_event(scope, kSums)).value_or(Sum{});
  }

  std::shared_ptr<state::Backend> backend_;
  std::unique_ptr<state::Store> store_;
};

}  // namespace

std::unique_ptr<StateMachine> Tally::open(std::shared_ptr<state::Backend> backend) {
  return std::make_unique<TallyService>(std::move(backend));
}

Operation Tally::next(Random& random) {
  const auto size = [&](size_t usual) {
    return random.chance(0.005) ? random.below(largest_bytes_ + 1) : random.below(usual);
  };
  const auto padding = static_cast<uint32_t>(random.chance(0.9) ? 0 : size(100));
  Command command{padding, random.bytes(size(40))};
  if (random.chance(0.005)) command.result_padding = random.below(largest_bytes_ + 1);
  return {.kind = random.one_of({RequestKind::kRead, RequestKind::kWrite, RequestKind::kWrite,
                                 RequestKind::kKeptPayload}),
          .scope = random.between(1, kScopes),
          .command = encode(command)};
}

void Tally::verify(const History& history) const {
  std::multimap<Position, const Attempt*> in_log_order;
  for (const Attempt& attempt : history) {
    if (attempt.answered()) in_log_order.emplace(attempt.stamp.position, &attempt);
  }
  std::map<uint64_t, Sum> sums;
  std::map<std::pair<uint64_t, RequestId>, std::pair<Checksum, const Attempt*>> winners;
  for (const auto& [position, attempt] : in_log_order) {
    const Operation& operation = *attempt->operation;
    Sum& sum = sums[operation.scope];
    if (operation.writes()) {
      const Checksum content = checksum_of(encode(operation.command, operation.payload_digest));
      const auto [found, first] =
          winners.try_emplace({operation.scope, operation.id}, content, attempt);
      const auto& [winning_content, winner] = found->second;
      if (content != winning_content) {
        require(text_of(attempt->result) == kIdReused, "exactly once: no id_reused at {}",
                position);
        continue;
      }
      if (!first) {
        require(attempt->stamp == winner->stamp && attempt->result == winner->result,
                "exactly once: the answers at {} and {} differ", winner->stamp.position, position);
        continue;
      }
      sum.add(content);
    }
    require(attempt->result == result_of(sum, padding_of(operation.command)),
            "model: wrong answer in entry {}", position >> 16);
  }
}

}  // namespace tessera::sim
