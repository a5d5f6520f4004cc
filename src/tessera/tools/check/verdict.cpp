#include "tessera/tools/check/verdict.h"

#include <fmt/core.h>

#include <algorithm>

namespace tessera::check {

std::string_view name_of(Flaw flaw) {
  constexpr std::array<std::string_view, kFlawKinds> kNames = {
      "malformed",       "unsettled", "not_once", "wrong_answer",
      "shared_position", "log_time",  "real_time"};
  return kNames.at(static_cast<size_t>(flaw));
}

void Verdict::report(Flaw flaw, std::string_view detail) {
  // A flood of one kind must leave room for examples of the others.
  constexpr uint64_t kExamplesOfOneKind = 3;
  if (++flaws.at(static_cast<size_t>(flaw)) > kExamplesOfOneKind) return;
  if (examples.size() < kMaxExamples)
    examples.push_back(fmt::format("{}: {}", name_of(flaw), detail));
}

void ListTotals::merge(const ListTotals& other) {
  entries.merge(other.entries);
  drawn.merge(other.drawn);
  offers += other.offers;
  places_sold.merge(other.places_sold);
  places_sold_directly += other.places_sold_directly;
}

void Verdict::merge(const Verdict& other) {
  lists.merge(other.lists);
  holds_thawed += other.holds_thawed;
  calls += other.calls;
  checked += other.checked;
  events += other.events;
  places_sold += other.places_sold;
  orders += other.orders;
  orders_read_back += other.orders_read_back;
  clock_error_us = std::max(clock_error_us, other.clock_error_us);
  for (size_t kind = 0; kind < kFlawKinds; ++kind) flaws.at(kind) += other.flaws.at(kind);
  for (const std::string& example : other.examples) {
    if (examples.size() < kMaxExamples) examples.push_back(example);
  }
}

}  // namespace tessera::check
