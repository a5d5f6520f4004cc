#include "sim/harness/tickets.h"

#include "sim/harness/oracle.h"
#include "sim/harness/violation.h"
#include "tessera/base/codec.h"
#include "tessera/tickets/api/result.h"
#include "tessera/tickets/service/ticket_service.h"
#include "tessera/tools/check/checker.h"

namespace tessera::sim {
namespace {

constexpr uint32_t kSections = 2;
constexpr uint32_t kRows = 6;
constexpr uint32_t kSeatsPerRow = 12;
constexpr uint32_t kSeats = kSections * kRows * kSeatsPerRow;
static_assert(kSeats == Tickets::kSpareSeat);
constexpr uint32_t kBuyers = 60;

class TicketMachine final : public StateMachine {
 public:
  TicketMachine(std::shared_ptr<state::Backend> backend, GroupId group,
                Tickets::EntryTimes& entry_times, const Tickets::Watcher& watcher)
      : service_(std::move(backend), group, bytes_of(Tickets::kSecret)),
        entry_times_(entry_times),
        watcher_(watcher) {}

  void begin_entry(const EntryStart& entry) override {
    entry_times_[index_ = entry.index] = entry;
    service_.begin_entry(entry);
  }
  void expect(std::span<const Request> requests) override { service_.expect(requests); }
  void write(const Request& request, Stamp stamp, AnswerSink& sink) override {
    service_.write(request, stamp, sink);
  }
  void read(const Request& request, Stamp stamp, AnswerSink& sink) override {
    service_.read(request, stamp, sink);
  }
  Checksum sample_state() override {
    if (watcher_) watcher_(index_, service_.custody());
    return service_.sample_state();
  }
  std::optional<UnixMs> awaits_time() override { return service_.awaits_time(); }
  state::CheckpointJob freeze(Bytes meta) override { return service_.freeze(std::move(meta)); }
  bool install(const Snapshot& snapshot) override { return service_.install(snapshot); }
  Checksum state_digest() override { return service_.state_digest(); }
  moves::Custody* custody() override { return &service_.custody(); }

 private:
  service::TicketService service_;
  Tickets::EntryTimes& entry_times_;
  const Tickets::Watcher& watcher_;
  Index index_{};
};

}  // namespace

Operation Tickets::operation(const api::Command& command) {
  return {.kind = api::kind_of(command),
          .scope = kEvent,
          .command = encode(command),
          .needs_operator = api::is_operator_only(command)};
}

Operation Tickets::creation(Duration hold_time, UnixMs opens_at) {
  api::Manifest manifest = api::grid_manifest(kSections + 1, kRows, kSeatsPerRow, 30);
  manifest.terms = {
      .max_per_buyer = 8, .hold_ms = static_cast<uint64_t>(hold_time / 1ms), .opens_at = opens_at};
  return operation(api::CreateEvent{api::pack(manifest)});
}

std::unique_ptr<StateMachine> Tickets::open(std::shared_ptr<state::Backend> backend) {
  return std::make_unique<TicketMachine>(std::move(backend), group_, entry_times_, watcher_);
}

Operation Tickets::next(Random& random) { return operation(next_command(random)); }

api::Command Tickets::next_command(Random& random) {
  const api::BuyerId buyer = random.between(1, kBuyers);
  const auto party = static_cast<uint16_t>(random.between(1, 3));
  const api::SeatRuns seats{{static_cast<api::SeatNumber>(random.below(kSeats - party)), party}};
  const api::HoldId hold = holds_[holds_.size() - random.skewed(1, holds_.size())];
  const api::OrderId order = random.element(orders_);
  switch (random.below(16)) {
    case 0:
    case 1:
    case 2:
      return api::HoldSeats{buyer, seats};
    case 3:
    case 4:
      return api::HoldBest{.buyer = buyer,
                           .count = party,
                           .section = static_cast<uint16_t>(random.below(kSections))};
    case 5:
      return api::HoldStanding{buyer, {0, party}};
    case 6:
      return api::Extend{hold, random.between(1, 500)};
    case 7:
      return api::Release{hold};
    case 8:
    case 9:
      return api::Purchase{hold, std::to_string(random.below(1000))};
    case 10:
      return api::Refund{order};
    case 11:
      return api::ReadAvailability{};
    case 12:
      return api::ReadSeatMap{};
    case 13:
      return api::ReadHold{hold};
    case 14:
      return api::ReadBuyer{buyer};
    default:
      return api::ReadOrder{order};
  }
}

void Tickets::learn(const Attempt& answered) {
  const std::optional<api::Result> result = decode<api::Result>(answered.result);
  require(result.has_value(), "model: a result does not decode");
  if (const auto* held = std::get_if<api::Held>(&*result)) {
    const api::SeatRuns& seats = held->places.seats;
    if (seats.empty() || seats.front().first < kSpareSeat) holds_.push_back(held->hold);
  }
  const auto command = decode<api::Command>(answered.operation->command).value();
  const auto* purchase = std::get_if<api::Purchase>(&command);
  const auto* bought = std::get_if<api::Purchased>(&*result);
  if (purchase != nullptr && bought != nullptr && std::ranges::count(holds_, purchase->hold) > 0) {
    orders_.push_back(bought->order);
  }
}

std::vector<api::Standstill> Tickets::standstills() const {
  std::vector<api::Standstill> found;
  Stamp before;
  for (const auto& [index, entry] : entry_times_) {
    const UnixMs time = entry.time;
    const Stamp now{position_of(index, 0), time};
    if (time < before.time || time > before.time + kLongestGapMs || entry.stepped)
      found.push_back({api::group_scope(group_), before, now});
    before = now;
  }
  return found;
}

void Tickets::verify(const History& history) const {
  const bool older_format = !entry_times_.empty() && entry_times_.begin()->second.format < 6;
  verify(history, {.standstills = standstills(), .older_format = older_format});
}

void Tickets::verify(const History& history, check::Background background) {
  check::Spool spool;
  check::Recorder recorder(spool);
  for (const Attempt& attempt : history) {
    const Operation& operation = *attempt.operation;
    recorder.record({operation.scope, operation.writes(), operation.id, operation.command,
                     operation.payload.empty() ? Checksum{} : checksum_of(operation.payload),
                     attempt.started, attempt.ended,
                     attempt.answered() ? check::Fate::kAnswered : check::Fate::kUnknown,
                     attempt.stamp, attempt.result});
  }
  recorder.flush();
  const check::Verdict verdict = check::check(spool, 1, std::move(background));
  require(verdict.ok(), "model: {}", fmt::join(verdict.examples, "\n  "));
}

}  // namespace tessera::sim
