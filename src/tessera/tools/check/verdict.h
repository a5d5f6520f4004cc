#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace tessera::check {

enum class Flaw : uint8_t {
  kMalformed,       // A command or result that does not decode.
  kUnsettled,       // A write whose outcome nobody learned.
  kNotOnce,         // One ID has two stamps or two results, or a wrong id_reused.
  kWrongAnswer,     // The model, replaying the log's order, gives another result.
  kSharedPosition,  // Two requests at one place in a log.
  kLogTime,         // Log time runs backwards, or differs within an entry.
  kRealTime,        // The log's order contradicts the order in which things happened.
};
constexpr size_t kFlawKinds = 7;
std::string_view name_of(Flaw flaw);

struct Split {
  uint64_t all = 0;
  uint64_t bots = 0;

  void merge(const Split& other) { all += other.all, bots += other.bots; }
};

// Over the events that have a waiting list, by the model.
struct ListTotals {
  Split entries;  // Buyers who have ever joined.
  Split drawn;    // Those of them who first did so before the draw.
  uint64_t offers = 0;
  Split places_sold;                  // Less refunds.
  uint64_t places_sold_directly = 0;  // Those of them that came from no offer.

  void merge(const ListTotals& other);
};

struct Verdict {
  static constexpr size_t kMaxExamples = 20;

  uint64_t calls = 0;
  uint64_t checked = 0;  // Answers. An event's replay stops at its first wrong one.
  uint64_t events = 0;
  uint64_t places_sold = 0;  // Less refunds, by the model.
  uint64_t orders = 0;
  uint64_t orders_read_back = 0;  // Orders that a read showed with their payload.
  uint64_t clock_error_us = 0;    // The most that any process's times were given.
  uint64_t holds_thawed = 0;      // Those that were live when a freeze ended.
  ListTotals lists;
  std::array<uint64_t, kFlawKinds> flaws{};
  std::vector<std::string> examples;  // One line each, for people.

  [[nodiscard]] bool ok() const { return flaws == decltype(flaws){}; }
  [[nodiscard]] uint64_t count(Flaw flaw) const { return flaws.at(static_cast<size_t>(flaw)); }
  void report(Flaw flaw, std::string_view detail);
  void merge(const Verdict& other);
};

}  // namespace tessera::check
