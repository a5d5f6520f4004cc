#include "tessera/tickets/results/registrar.h"

namespace tessera::results {
namespace {

// A checkpoint moves this many keys to registers for each new one. So a round ends before the new
// indexes have a third of the bound.
constexpr uint64_t kKeysPerNewKey = 4;
// It moves at least this share of the bound, so that a round also ends when the sale does.
constexpr uint64_t kMostCheckpointsPerRound = 256;

auto place_of(uint64_t event, const Register& one) {
  return std::tuple(one.header().keys_per_block(), event, one.number());
}

}  // namespace

void Registrar::offer_for_halving(uint64_t event, const Register& one) {
  if (one.header().block_bits > 0) by_crowding_.insert(place_of(event, one));
}

void Registrar::enrol(uint64_t event, const std::shared_ptr<Bundles>& bundles) {
  for (const std::shared_ptr<const Register>& one : bundles->registers()) {
    Account& account = accounts_.try_emplace(event, Account{bundles}).first->second;
    account.filter_bytes += one->header().filter_bytes();
    filter_bytes_ += one->header().filter_bytes();
    offer_for_halving(event, *one);
  }
  const uint64_t new_keys = new_keys_;
  count(event, bundles);
  new_keys_ = new_keys;
}

void Registrar::count(uint64_t event, const std::shared_ptr<Bundles>& bundles) {
  const uint64_t keys = bundles->index().size();
  if (keys < kLeastKeys) return;
  Account& account = accounts_.try_emplace(event, Account{bundles}).first->second;
  const uint64_t added = keys - std::exchange(account.keys, keys);
  keys_ += added;
  new_keys_ += added;
}

bool Registrar::is_at_work_on(uint64_t event) const {
  const auto found = accounts_.find(event);
  return found != accounts_.end() && found->second.works > 0;
}

void Registrar::release(uint64_t event) {
  const auto found = accounts_.find(event);
  if (found == accounts_.end()) return;
  const Account& account = found->second;
  keys_ -= account.keys;
  filter_bytes_ -= account.filter_bytes;
  for (const auto& one : account.bundles->registers()) by_crowding_.erase(place_of(event, *one));
  if (account.works > 0)
    std::erase_if(works_, [&](const auto& work) { return work->event == event; });
  accounts_.erase(found);
}

Registrar::Works Registrar::adopt_results() {
  Works ended;
  std::erase_if(works_, [&](const std::shared_ptr<Work>& work) {
    if (!work->done) return false;
    Account& account = accounts_.at(work->event);
    --account.works;
    account.bundles->set_register(work->done);
    offer_for_halving(work->event, *work->done);
    ended.push_back(work);
    return true;
  });
  return ended;
}

void Registrar::begin_registers(uint64_t quota) {
  uint64_t begun = 0;
  for (const auto& work : works_) begun += work->writer ? work->writer->keys_left() : 0;
  if (!next_event_ && works_.empty() && keys_ > max_keys_) next_event_ = 0;
  if (!next_event_) return;
  auto next = accounts_.lower_bound(*next_event_);
  for (; next != accounts_.end() && begun < quota; ++next) {
    auto& [event, account] = *next;
    if (account.keys == 0) continue;
    keys_ -= std::exchange(account.keys, 0);
    ++account.works;
    RegisterWriter& writer =
        *works_.emplace_back(new Work{event, account.bundles->retire_index(event)})->writer;
    begun += writer.keys_left();
    // A halved filter never grows again, so older ones must not pay for a more generous new one.
    while (filter_bytes_ + writer.header().filter_bytes() > max_filter_bytes_ &&
           !by_crowding_.empty() &&
           writer.header().keys_per_block() <= std::get<0>(*by_crowding_.begin()) &&
           writer.halve_filter()) {
    }
    account.filter_bytes += writer.header().filter_bytes();
    filter_bytes_ += writer.header().filter_bytes();
  }
  next_event_ = next == accounts_.end() ? std::nullopt : std::optional(next->first);
}

void Registrar::begin_halvings() {
  while (filter_bytes_ > max_filter_bytes_ && !by_crowding_.empty()) {
    const auto [crowding, event, number] = by_crowding_.extract(by_crowding_.begin()).value();
    Account& account = accounts_.at(event);
    ++account.works;
    const std::shared_ptr<const Register>& one = account.bundles->registers()[number];
    works_.emplace_back(new Work{.event = event, .to_halve = one});
    account.filter_bytes -= one->header().filter_bytes() / 2;
    filter_bytes_ -= one->header().filter_bytes() / 2;
  }
}

std::function<void(state::Batch&)> Registrar::freeze() {
  Works ended = adopt_results();
  const uint64_t quota =
      kKeysPerNewKey * std::exchange(new_keys_, 0) + 1 + max_keys_ / kMostCheckpointsPerRound;
  begin_registers(quota);
  begin_halvings();
  return [ended = std::move(ended), works = works_,
          left = static_cast<int64_t>(quota)](state::Batch& batch) mutable {
    ended.clear();  // They have what was replaced, which apply should not spend its time freeing.
    for (const std::shared_ptr<Work>& work : works)
      work->done = work->writer ? work->writer->write(left, batch) : work->to_halve->halved(batch);
  };
}

size_t Registrar::bytes() const {
  size_t bytes = 0;
  for (const auto& [event, account] : accounts_) bytes += account.bundles->index_bytes();
  return bytes;
}

}  // namespace tessera::results
