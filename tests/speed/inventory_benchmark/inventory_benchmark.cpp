// What the inventory and stored results cost the apply thread. A sale is recorded in simulated
// time, then replayed against a fresh service, so that the timing holds no load generator.
#include <benchmark/benchmark.h>
#include <unistd.h>

#include <boost/chrono/thread_clock.hpp>
#include <cmath>
#include <map>
#include <numeric>
#include <random>
#include <thread>

#include "tessera/base/codec.h"
#include "tessera/base/prefetch.h"
#include "tessera/frontends/cli/heap.h"
#include "tessera/host/rocks/rocks_backend.h"
#include "tessera/tickets/api/command.h"
#include "tessera/tickets/api/result.h"
#include "tessera/tickets/service/ticket_service.h"
#include "tessera/tickets/state/memory_backend.h"

namespace tessera::inventory {
namespace {

// CPU time, so that a busy machine disturbs it less.
using Clock = boost::chrono::thread_clock;

constexpr UnixMs kStart = 1'800'000'000'000;
constexpr size_t kRequestsPerMs = 500;
constexpr size_t kEntryRequests = 100;
constexpr size_t kBatchRequests = 25;
constexpr size_t kClients = 50;
constexpr size_t kWarmHeapBytes = 2048 * kMiB;
constexpr size_t kPayloadBytes = 1000;
constexpr size_t kSaleMs = 15'000;
constexpr size_t kCheckpointMs = 1000;
constexpr uint32_t kSections = 50;
constexpr uint32_t kSectionSeats = 1000;

struct Mix {
  size_t events;
  double event_zipf;
  double named_share;  // Of holds.
  double purchase_share;
};

struct Call {
  api::EventId event;
  uint32_t size;
  RequestKind kind;
  uint8_t client;
  uint32_t counter;
};

struct Trace {
  std::vector<Call> calls;
  Bytes commands;
  size_t granted = 0;
};

double ms_since(Clock::time_point start) {
  return boost::chrono::duration<double, boost::milli>(Clock::now() - start).count();
}

class Replica final : AnswerSink {
 public:
  Replica(size_t events, std::shared_ptr<state::Backend> backend, size_t payload_bytes)
      : service(std::move(backend), 0, bytes_of("secret")), payload_(payload_bytes) {
    api::Manifest manifest = api::grid_manifest(kSections, 40, 25);
    manifest.terms = {.max_per_buyer = 8, .hold_ms = 5000};
    const Bytes create = encode(api::Command{api::CreateEvent{pack(manifest)}});
    for (size_t i = 1; i <= events; ++i) {
      Request request =
          request_of({api::event_id(i, 0), 0, RequestKind::kWrite, kClients, 1}, create);
      request.from_operator = true;
      write(request, kStart);
    }
    service.freeze({1})();
  }

  [[nodiscard]] Request request_of(const Call& call, ByteView command) const {
    Request request{.kind = call.kind, .scope = call.event, .id = {{1, call.client}, call.counter}};
    request.command = command;
    if (call.kind == RequestKind::kKeptPayload) request.payload = payload_;
    return request;
  }

  ByteView write(const Request& request, UnixMs now) {
    service.write(request, {++position_, now}, *this);
    return result_;
  }

  service::TicketService service;

 private:
  void answer(Stamp /*stamp*/, ByteView result) override {
    result_.assign(result.begin(), result.end());
  }
  void defer(LateAnswer late) override { result_ = late().result; }

  Bytes payload_;
  Bytes result_;
  Position position_ = 0;
};

// Stands for the network's copies, which in a server push the inventory out of the cache.
void pollute_cache(size_t bytes) {
  static Bytes junk(64 * kMiB);
  static size_t at = 0;
  for (size_t done = 0; done < bytes; done += kCacheLineBytes) {
    ++junk[at = (at + kCacheLineBytes) % junk.size()];
  }
}

std::discrete_distribution<uint32_t> zipf(size_t count, double exponent) {
  std::vector<double> weights;
  for (size_t rank = 1; rank <= count; ++rank) weights.push_back(std::pow(rank, -exponent));
  return {weights.begin(), weights.end()};
}

// Buyers as in workloads/onsale.toml.
class Crowd {
 public:
  using Step = std::pair<api::EventId, api::Command>;

  explicit Crowd(const Mix& mix) : mix_(mix), events_(zipf(mix.events, mix.event_zipf)) {}

  Step next(size_t ms) {
    while (oldest_ms_ < ms && later_[oldest_ms_].empty()) ++oldest_ms_;
    if (std::vector<Step>& due = later_[oldest_ms_]; !due.empty()) {
      Step step = std::move(due.back());
      due.pop_back();
      return step;
    }
    const api::EventId event = api::event_id(1 + events_(random_), 0);
    const api::BuyerId buyer = random_() % (chance() < 0.1 ? 10'000 : 40'000'000);
    const uint16_t party = 1 + parties_(random_);
    if (chance() >= mix_.named_share) return {event, api::HoldBest{buyer, party}};
    const uint32_t first = sections_(random_) * kSectionSeats + random_() % (kSectionSeats - party);
    return {event, api::HoldSeats{buyer, {{first, party}}}};
  }

  void react(size_t ms, api::EventId event, const api::Result& result) {
    std::vector<Step>& then = later_[ms + 50 + random_() % (kMaxThinkMs - 50)];
    const double draw = chance();
    if (const auto* held = std::get_if<api::Held>(&result)) {
      if (draw < mix_.purchase_share) {
        then.emplace_back(event, api::Purchase{held->hold, std::to_string(++references_)});
      } else if (draw < mix_.purchase_share + 0.6) {
        then.emplace_back(event, api::Release{held->hold});
      }
    } else if (const auto* bought = std::get_if<api::Purchased>(&result); bought && draw < 0.02) {
      then.emplace_back(event, api::Refund{bought->order});
    }
  }

 private:
  static constexpr size_t kMaxThinkMs = 2000;
  double chance() { return std::uniform_real_distribution()(random_); }

  Mix mix_;
  std::mt19937_64 random_{1};
  std::discrete_distribution<uint32_t> events_;
  std::discrete_distribution<uint32_t> sections_ = zipf(kSections, 1);
  std::discrete_distribution<uint32_t> parties_{15, 50, 10, 25};
  std::vector<std::vector<Step>> later_{kSaleMs + kMaxThinkMs};
  size_t oldest_ms_ = 0;
  uint64_t references_ = 0;
};

Trace record(const Mix& mix) {
  Trace trace;
  Replica replica(mix.events, std::make_shared<state::MemoryBackend>(), 0);
  Crowd crowd(mix);
  std::map<std::pair<api::EventId, uint8_t>, uint32_t> counters;
  for (size_t ms = 0; ms < kSaleMs; ++ms) {
    replica.service.begin_entry({}, kStart + ms);
    for (size_t i = 0; i < kRequestsPerMs; ++i) {
      const auto [event, command] = crowd.next(ms);
      const Bytes bytes = encode(command);
      append(trace.commands, bytes);
      const uint8_t client = trace.calls.size() / kBatchRequests % kClients;
      trace.calls.push_back({event, static_cast<uint32_t>(bytes.size()), kind_of(command), client,
                             ++counters[{event, client}]});
      const Request request = replica.request_of(trace.calls.back(), bytes);
      const api::Result result =
          decode<api::Result>(replica.write(request, kStart + ms)).value_or(api::Status::kInvalid);
      trace.granted += status_of(result) == api::Status::kOk;
      crowd.react(ms, event, result);
    }
  }
  return trace;
}

// Not inlined, so that a profile can tell it from the recording.
[[gnu::noinline]] void replay(benchmark::State& state, const Trace& trace, Replica& replica) {
  std::vector<double> entries_ms;
  std::vector<double> freezes_ms;
  std::vector<Request> batch;
  ByteView commands = trace.commands;
  for (size_t done = 0; done < trace.calls.size(); done += kEntryRequests) {
    const size_t ms = done / kRequestsPerMs;
    pollute_cache(kEntryRequests * kPayloadBytes);
    Clock::time_point start = Clock::now();
    replica.service.begin_entry({}, kStart + ms);
    for (const Call& call : std::span(trace.calls).subspan(done, kEntryRequests)) {
      batch.push_back(replica.request_of(call, commands.first(call.size)));
      commands = commands.subspan(call.size);
      if (batch.size() < kBatchRequests) continue;
      if (state.range(0) != 0) replica.service.expect(batch);
      for (const Request& request : batch) replica.write(request, kStart + ms);
      batch.clear();
    }
    entries_ms.push_back(ms_since(start));
    if ((done + kEntryRequests) % (kCheckpointMs * kRequestsPerMs) != 0) continue;
    start = Clock::now();
    const state::CheckpointJob job = replica.service.freeze({1});
    freezes_ms.push_back(ms_since(start));
    std::thread(job).join();  // As in a server, where it has its own heap.
  }
  double total_ms = 0;
  for (std::vector<double>* times : {&entries_ms, &freezes_ms}) {
    std::sort(times->begin(), times->end());
    total_ms = std::accumulate(times->begin(), times->end(), total_ms);
  }
  const auto requests = static_cast<double>(trace.calls.size());
  state.SetIterationTime(total_ms / 1e3);
  state.counters["ns_per_request"] = total_ms * 1e6 / requests;
  state.counters["granted_share"] = static_cast<double>(trace.granted) / requests;
  state.counters["entry_p999_ms"] = entries_ms[entries_ms.size() * 999 / 1000];
  state.counters["entry_max_ms"] = entries_ms.back();
  state.counters["freeze_p50_ms"] = freezes_ms[freezes_ms.size() / 2];
}

void sale(benchmark::State& state, Mix mix) {
  static std::map<size_t, Trace> traces;  // By number of events.
  Trace& trace = traces[mix.events];
  if (trace.calls.empty()) trace = record(mix);
  const auto folder =
      std::filesystem::temp_directory_path() / ("tessera-inventory-" + std::to_string(getpid()));
  while (state.KeepRunning()) {
    const auto backend = state::open_rocks_backend(folder);
    Replica replica(mix.events, backend, kPayloadBytes);
    replay(state, trace, replica);
    const Clock::time_point start = Clock::now();
    service::TicketService restarted(backend, 0, bytes_of("secret"));
    state.counters["restart_ms"] = ms_since(start);
    if (restarted.state_digest() != replica.service.state_digest()) {
      state.SkipWithError("reloaded wrongly");
    }
  }
  std::filesystem::remove_all(folder);
}

void once(benchmark::internal::Benchmark* benchmark) {
  benchmark->ArgName("lookahead")->Arg(0)->Arg(1);
  benchmark->Iterations(1)->UseManualTime()->Unit(benchmark::kMillisecond);
}

BENCHMARK_CAPTURE(sale, onsale, Mix{80, 0.8, 0.3, 0.1})->Apply(once);
BENCHMARK_CAPTURE(sale, all_writes, Mix{600, 0.4, 0, 0.3})->Apply(once);
BENCHMARK_CAPTURE(sale, one_show, Mix{1, 0, 0.33, 0.02})->Apply(once);
BENCHMARK_CAPTURE(sale, many_events, Mix{10'000, 0.8, 0.3, 0.1})->Apply(once);

enum class Taken : uint8_t { kOrders, kOrdersInSeries, kPackages, kHolds };

// Each buyer has taken one seat, anywhere in the house. Returns the event.
template <class Run>
api::EventId fill_house(const Run& run, uint32_t count, Taken taken) {
  constexpr api::EventId kSeries = api::series_id(1, 0);
  const bool alone = taken == Taken::kOrders || taken == Taken::kHolds;
  const api::EventId event = alone ? api::event_id(1, 0) : api::date_id(kSeries, 1);
  run(kSeries, api::CreateEvent{pack(api::series_manifest({.hold_ms = 5000}))});
  run(event, api::CreateEvent{pack(api::grid_manifest(count / kSectionSeats, 40, 25))});
  std::vector<api::SeatNumber> seats(count);
  std::iota(seats.begin(), seats.end(), 0);
  std::mt19937_64 random{count};
  std::shuffle(seats.begin(), seats.end(), random);
  const api::EventId seller = taken == Taken::kPackages ? kSeries : event;
  for (const api::SeatNumber seat : seats) {
    const api::Result held = seller == kSeries
                                 ? run(seller, api::HoldPackage{random(), {{event, {{seat, 1}}}}})
                                 : run(seller, api::HoldSeats{random(), {{seat, 1}}});
    if (taken != Taken::kHolds) run(seller, api::Purchase{std::get<api::Held>(held).hold});
  }
  return event;
}

// The event's whole group waits for this one request.
void cancel(benchmark::State& state, Taken taken) {
  const auto count = static_cast<uint32_t>(state.range(0));
  while (state.KeepRunning()) {
    Replica replica(0, std::make_shared<state::MemoryBackend>(), 0);
    uint32_t counter = 0;
    const auto run = [&](api::EventId event, const api::Command& command) {
      const Bytes bytes = encode(command);
      Request request = replica.request_of({event, 0, kind_of(command), 0, ++counter}, bytes);
      request.from_operator = true;
      return decode<api::Result>(replica.write(request, kStart)).value_or(api::Status::kInvalid);
    };
    const api::EventId event = fill_house(run, count, taken);
    // One order in ten has been refunded already.
    Clock::time_point start = Clock::now();
    for (api::OrderId order = 1; order <= count; order += 10) run(event, api::Refund{order});
    if (taken != Taken::kHolds) state.counters["ns_per_refund"] = ms_since(start) * 1e7 / count;
    start = Clock::now();
    const auto sum = std::get<api::Refunded>(run(event, api::CancelEvent{}));
    state.SetIterationTime(ms_since(start) / 1e3);
    if (sum.places != (taken == Taken::kHolds ? 0 : count - count / 10))
      state.SkipWithError("refunded wrongly");
  }
}

void two_houses(benchmark::internal::Benchmark* benchmark) {
  benchmark->Arg(30'000)->Arg(api::kMaxSeats);
  benchmark->Iterations(3)->UseManualTime()->Unit(benchmark::kMillisecond);
}

BENCHMARK_CAPTURE(cancel, orders, Taken::kOrders)->Apply(two_houses);
BENCHMARK_CAPTURE(cancel, orders_in_series, Taken::kOrdersInSeries)->Apply(two_houses);
BENCHMARK_CAPTURE(cancel, packages, Taken::kPackages)->Apply(two_houses);
BENCHMARK_CAPTURE(cancel, holds, Taken::kHolds)->Apply(two_houses);

}  // namespace
}  // namespace tessera::inventory

int main(int argc, char** argv) {
  tessera::cli::warm_heap(tessera::inventory::kWarmHeapBytes).join();  // As a server does.
  benchmark::Initialize(&argc, argv);
  benchmark::RunSpecifiedBenchmarks();
}
