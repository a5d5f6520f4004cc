#include "sim/recovery/books.h"

#include "sim/harness/violation.h"
#include "tessera/base/codec.h"

namespace tessera::sim {

class Books::Till final : public StateMachine {
 public:
  Till(Books& books, std::shared_ptr<state::Backend> backend)
      : books_(books), backend_(std::move(backend)) {
    load();
  }

  void begin_entry(const EntryStart& /*entry*/) override {}
  void write(const Request& request, Stamp stamp, AnswerSink& sink) override {
    const uint64_t before = takings_.chain;
    takings_ = {takings_.sales + 1, checksum_of(request.command, before).value};
    books_.chain_before_[takings_.chain] = before;
    store_->put(key(), encode(takings_));
    sink.answer(stamp, encode(takings_));
  }
  void read(const Request& /*request*/, Stamp stamp, AnswerSink& sink) override {
    sink.answer(stamp, encode(takings_));
  }
  Checksum sample_state() override { return state_digest(); }
  state::CheckpointJob freeze(Bytes meta) override { return store_->freeze(std::move(meta)); }
  bool install(const Snapshot& snapshot) override {
    if (!backend_->install(snapshot)) return false;
    load();
    return true;
  }
  Checksum state_digest() override { return {takings_.chain}; }

 private:
  static state::Key key() { return state::Key::of_event(1, 0); }

  void load() {
    store_ = std::make_unique<state::Store>(backend_);
    const std::optional<Bytes> stored = store_->view()->get(key());
    takings_ = stored ? decode<Takings>(*stored).value() : Takings{};
  }

  Books& books_;
  std::shared_ptr<state::Backend> backend_;
  std::unique_ptr<state::Store> store_;
  Takings takings_;
};

std::unique_ptr<StateMachine> Books::open(std::shared_ptr<state::Backend> backend) {
  return std::make_unique<Till>(*this, std::move(backend));
}

// Unless an operator has accepted a loss between two generations, the later one must begin with all
// that the earlier one ever confirms. That also rules out that both sell.
void Books::check(Generation earlier, Generation later, uint64_t sale, uint64_t chain) const {
  const Record& next = generations_.at(later);
  if (earlier >= later || generations_.at(earlier).floor != next.floor) return;
  for (const std::set<uint64_t>& start : next.starts) {
    require(start.contains(chain),
            "lost sale: generation {} has confirmed its sale {}, which generation {} lacks",
            number(earlier), sale, number(later));
  }
}

void Books::built(const Lineage& lineage, StateMachine& state) {
  Record& record = generations_[lineage.generation];
  record.floor = lineage.floor;
  std::set<uint64_t>& start = record.starts.emplace_back();
  for (uint64_t chain = state.state_digest().value; chain != 0; chain = chain_before_.at(chain)) {
    start.insert(chain);
  }
  for (const auto& [earlier, known] : generations_) {
    for (const auto& [sale, chain] : known.confirmed)
      check(earlier, lineage.generation, sale, chain);
  }
}

void Books::confirmed(Generation generation, Takings sale) {
  const auto [first, is_new] = generations_[generation].confirmed.emplace(sale.sales, sale.chain);
  require(is_new || first->second == sale.chain, "sold twice: generation {} has two sales {}",
          number(generation), sale.sales);
  for (const auto& [later, known] : generations_) check(generation, later, sale.sales, sale.chain);
}

bool Books::has_kept_all(Generation earlier, Generation later) const {
  const std::set<uint64_t>& start = generations_.at(later).starts.back();
  return std::ranges::all_of(generations_.at(earlier).confirmed,
                             [&start](const auto& sale) { return start.contains(sale.second); });
}

Generation Books::newest_loss() const {
  Generation newest{};
  for (const auto& [generation, record] : generations_) {
    if (!record.confirmed.empty()) newest = std::max(newest, record.floor);
  }
  return newest;
}

uint64_t Books::sales(Generation generation) const {
  const auto found = generations_.find(generation);
  return found == generations_.end() ? 0 : found->second.confirmed.size();
}

uint64_t Books::all_sales() const {
  uint64_t all = 0;
  for (const auto& [generation, record] : generations_) all += record.confirmed.size();
  return all;
}

}  // namespace tessera::sim
