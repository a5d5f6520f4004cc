// Written from docs/waiting-list.md. It works the lots out as an auditor would, without api::Draw.
#include "tessera/tools/check/line.h"

#include <fmt/format.h>

#include "tessera/base/digest.h"

namespace tessera::check {
namespace {

// A lot has 15 hex digits, and a position tells lots apart by the first three.
constexpr uint64_t kLots = uint64_t{1} << 60;
constexpr size_t kStepsOfLots = 4096;

std::string in_hex(const api::DrawBytes& bytes) {
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

uint64_t lot_of(const std::string& secret, api::BuyerId buyer) {
  const api::DrawBytes hash = sha256_of(bytes_of(fmt::format("{}:{}", secret, buyer)));
  uint64_t first_16_digits = 0;
  for (size_t i = 0; i < 8; ++i) first_16_digits = first_16_digits << 8 | hash.at(i);
  return first_16_digits >> 4;
}

// From 1. Each entry that came after the draw has a step of its own.
size_t step_of(uint64_t rank) {
  return 1 + (rank < kLots ? rank / (kLots / kStepsOfLots) : kStepsOfLots + rank - kLots);
}

size_t lowest_bit(size_t number) { return number & (~number + 1); }

}  // namespace

void Disclosure::learn(ByteView result) {
  const std::optional<api::Result> got = decode<api::Result>(result);
  if (!got) return;
  if (const auto* info = std::get_if<api::ListInfo>(&*got)) {
    commitment = info->commitment;
    if (info->secret) secret = info->secret;
  } else if (const auto* page = std::get_if<api::OfferPage>(&*got)) {
    for (const api::Offer& offer : page->offers) offers[offer.hold_number] = offer.hold;
  }
}

Line::Entry* Line::find(api::BuyerId buyer) {
  const auto found = places_in_entries_.find(buyer);
  return found == places_in_entries_.end() ? nullptr : &entries_[found->second];
}

Line::Entry& Line::join(api::BuyerId buyer, const api::Wanted& wanted) {
  const auto [place, is_new] = places_in_entries_.try_emplace(buyer, entries_.size());
  Entry& entry = is_new ? entries_.emplace_back() : entries_[place->second];
  const bool is_back = entry.is_back || entry.hold != 0;
  entry = {.buyer = buyer, .wanted = wanted, .in_draw = !drawn_, .is_back = is_back};
  ++waiting_;
  if (!drawn_) return entry;
  entry.rank = kLots + arrivals_++;
  const size_t step = step_of(entry.rank);
  by_step_.push_back(waiting_through(step - 1) - waiting_through(step - lowest_bit(step)));
  enqueue(entry);
  return entry;
}

void Line::draw() {
  if (std::exchange(drawn_, true)) return;
  entries_at_draw_ = entries_.size();
  by_step_.resize(1 + kStepsOfLots);
  const std::string secret = in_hex(disclosure_.secret.value_or(api::DrawBytes{}));
  for (Entry& entry : entries_) {
    if (entry.state != api::EntryState::kWaiting) continue;
    entry.rank = lot_of(secret, entry.buyer);
    enqueue(entry);
  }
}

void Line::enqueue(const Entry& entry) {
  queues_[encode(entry.wanted, entry.is_back)].emplace(entry.rank, entry.buyer);
  count_in_step(step_of(entry.rank), 1);
}

void Line::take_out(Entry& entry, api::EntryState state) {
  entry.state = state;
  --waiting_;
  if (!drawn_) return;
  const auto queue = queues_.find(encode(entry.wanted, entry.is_back));
  queue->second.erase({entry.rank, entry.buyer});
  if (queue->second.empty()) queues_.erase(queue);
  count_in_step(step_of(entry.rank), -1);
}

Line::Entry* Line::first(const Test& test) {
  std::optional<std::pair<uint64_t, api::BuyerId>> least;
  for (const auto& [wish, queue] : queues_) {
    const auto head = *queue.begin();
    if ((!least || head < *least) && test(*find(head.second))) least = head;
  }
  return least ? find(least->second) : nullptr;
}

uint32_t Line::position_of(const Entry& entry) const {
  const bool has_one = drawn_ && entry.state == api::EntryState::kWaiting;
  return has_one ? waiting_through(step_of(entry.rank)) : 0;
}

uint32_t Line::waiting_through(size_t step) const {
  uint32_t sum = 0;
  for (; step > 0; step -= lowest_bit(step)) sum += by_step_[step];
  return sum;
}

void Line::count_in_step(size_t step, int change) {
  for (; step < by_step_.size(); step += lowest_bit(step)) by_step_[step] += change;
}

// A secret that does not fit the commitment thus makes every answer with either of them wrong.
api::ListInfo Line::info() const {
  const std::optional<api::DrawBytes>& secret = disclosure_.secret;
  api::ListInfo info{
      .entries = static_cast<uint32_t>(entries_.size()),
      .waiting = waiting_,
      .commitment = secret ? sha256_of(bytes_of(in_hex(*secret))) : disclosure_.commitment};
  if (drawn_) info.secret = secret.value_or(api::DrawBytes{});
  return info;
}

api::HoldId Line::id_of_offer(uint64_t hold_number) const {
  const auto found = disclosure_.offers.find(hold_number);
  return found == disclosure_.offers.end() ? api::HoldId{hold_number} : found->second;
}

}  // namespace tessera::check
