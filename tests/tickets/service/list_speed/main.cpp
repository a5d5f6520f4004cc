// list_speed BUYERS
//
// Runs a drawn on-sale of 50,000 seats through the service on RocksDB, and prints what each phase
// costs the apply thread. For comparison, the same buyers first ask for holds in a plain event.
#include <fmt/core.h>
#include <mimalloc.h>

#include <future>
#include <random>

#include "host/config/scratch.h"
#include "tessera/frontends/cli/heap.h"
#include "tessera/host/rocks/rocks_backend.h"
#include "tessera/replication/wire/strand.h"
#include "tessera/tickets/service/ticket_service.h"
#include "tickets/service/requests.h"
#include "tickets/state/helpers.h"

namespace tessera::service {
namespace {

constexpr api::EventId kPlain = api::event_id(1, 0);
constexpr api::EventId kListed = api::event_id(2, 0);
constexpr uint16_t kSections = 50;
constexpr size_t kEntryRequests = 512;
constexpr uint64_t kEntriesPerCheckpoint = 1000;
// The longest that a failover may take. The first entry afterwards has all the rounds of that time.
constexpr uint64_t kFailoverMs = 3000;

double thread_s() {
  timespec now{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return static_cast<double>(now.tv_sec) + 1e-9 * static_cast<double>(now.tv_nsec);
}

// By this thread, with what has been reserved and never touched.
double allocated_bytes() {
  size_t bytes = 0;
  const auto add = [](const mi_heap_t* /*heap*/, const mi_heap_area_t* area, void* /*block*/,
                      size_t size, void* sum) {
    *static_cast<size_t*>(sum) += area->used * size;
    return true;
  };
  mi_collect(true);
  mi_heap_visit_blocks(mi_heap_get_default(), false, add, &bytes);
  return static_cast<double>(bytes);
}

class OnSale {
 public:
  OnSale() { start(); }

  // Applies one entry, and notes its cost.
  void apply(const std::vector<Call>& calls, uint64_t after_ms = 1) {
    std::vector<Request> requests;
    requests.reserve(calls.size());
    for (const Call& call : calls) requests.push_back(call.request());
    sinks_.resize(std::max(sinks_.size(), calls.size()));
    const double began_s = thread_s();
    service_->begin_entry(++index_, now_ += after_ms);
    for (size_t at = 0; at < requests.size(); ++at) {
      if (at % 32 == 0)
        service_->expect(std::span(requests).subspan(at, std::min<size_t>(32, calls.size() - at)));
      service_->write(requests[at], {position_of(index_, 0) + at, now_}, sinks_[at]);
    }
    const double took_s = thread_s() - began_s;
    spent_s_ += took_s;
    worst_s_ = std::max(worst_s_, took_s);
    if (number(index_) % kEntriesPerCheckpoint == 0) checkpoint();
  }

  void report(std::string_view phase, uint64_t count) {
    fmt::print("{:<28}{:>9} at {:6.3f} us each; the longest entry took {:.1f} ms\n", phase, count,
               1e6 * std::exchange(spent_s_, 0) / static_cast<double>(std::max<uint64_t>(count, 1)),
               1e3 * std::exchange(worst_s_, 0));
  }

  Call call(api::EventId event, const api::Command& command) {
    const uint64_t count = counts_[event == kPlain ? 0 : 1]++;
    return {event,
            wire::id_on_strand(count / wire::kStrandLength, 1, count % wire::kStrandLength + 1),
            command};
  }

  [[nodiscard]] api::Result result(size_t at) const {
    return decode<api::Result>(sinks_[at].ready.result).value();
  }

  template <class T>
  T read(const api::Command& command) {
    state::LastAnswer sink;
    service_->read(Call(kListed, {}, command).request(), {position_of(index_, 0), now_}, sink);
    return std::get<T>(decode<api::Result>(sink.get().result).value());
  }

  void restart() {
    checkpoint();
    saving_.get();
    service_ = nullptr;
    const double began_s = thread_s();
    start();
    fmt::print("a start took {:.2f} s\n", thread_s() - began_s);
  }

  [[nodiscard]] UnixMs now() const { return now_; }

 private:
  void start() {
    service_ = std::make_unique<TicketService>(state::open_rocks_backend(temp_ / "state"), 0,
                                               bytes_of("secret"));
  }
  void checkpoint() {
    if (saving_.valid()) saving_.get();
    saving_ = std::async(std::launch::async, [job = service_->freeze(encode(index_))]() mutable {
      std::exchange(job, {})();
    });
  }

  Scratch temp_;
  std::unique_ptr<TicketService> service_;
  std::future<void> saving_;
  std::vector<state::LastAnswer> sinks_;
  std::array<uint64_t, 2> counts_{};
  Index index_{};
  UnixMs now_ = 1'800'000'000'000;
  double spent_s_ = 0;
  double worst_s_ = 0;
};

// Most want up to four seats anywhere, and the others name a section.
api::Best any_party(std::mt19937_64& random) {
  api::Best best{static_cast<uint16_t>(1 + random() % 4)};
  if (random() % 3 == 0) best.section = random() % kSections;
  return best;
}

template <class Make>
void send(OnSale& sale, uint64_t count, Make make) {
  std::vector<Call> calls;
  for (uint64_t done = 0; done < count; calls.clear()) {
    for (; calls.size() < kEntryRequests && done < count; ++done) calls.push_back(make(done));
    sale.apply(calls);
  }
}

// Lets time pass in steps, until a step brings no offer.
void await_offers(OnSale& sale, std::string_view phase, uint64_t step_ms, uint64_t before) {
  uint64_t offers = before;
  do {
    sale.apply({}, step_ms);
  } while (std::exchange(offers, sale.read<api::ListInfo>(api::ReadList{}).offers) != offers);
  sale.report(phase, offers - before);
}

void run(uint64_t buyers) {
  OnSale sale;
  std::mt19937_64 random(1);
  api::Manifest manifest = api::grid_manifest(kSections, 40, 25);
  manifest.terms = {.max_per_buyer = 8, .hold_ms = 20};  // So that nearly every hold is granted.
  sale.apply({sale.call(kPlain, api::CreateEvent{pack(manifest)})});
  manifest.terms = {.max_per_buyer = 8, .opens_at = UINT64_MAX / 2};
  sale.apply(
      {sale.call(kListed, api::CreateEvent{pack(manifest)}), sale.call(kListed, api::SetList{})});
  sale.report("creations", 2);

  send(sale, buyers, [&](uint64_t /*done*/) {
    const api::Best best = any_party(random);
    return sale.call(kPlain, api::HoldBest{random(), best.count, best.section});
  });
  sale.report("holds, with their expiries", buyers);
  sale.apply({sale.call(kPlain, api::Archive{.force = true})});
  sale.restart();
  sale.report("archiving", 1);

  send(sale, buyers, [&](uint64_t /*done*/) {
    return sale.call(kListed, api::JoinList{random(), {any_party(random)}});
  });
  sale.report("joins", buyers);
  sale.apply({sale.call(kListed, api::JoinList{0, {{1}}})});
  const uint32_t entries = sale.read<api::ListInfo>(api::ReadList{}).entries;
  fmt::print("one more join got {}\n", name_of(status_of(sale.result(0))));
  sale.restart();

  sale.apply({sale.call(kListed, api::Amend{.opens_at = sale.now() + 2})});
  await_offers(sale, "offers after a failover", kFailoverMs, 0);

  std::vector<api::HoldId> holds;
  for (api::OfferPage page;
       !(page = sale.read<api::OfferPage>(api::ReadOffers{page.next})).offers.empty();) {
    for (const api::Offer& offer : page.offers) holds.push_back(offer.hold);
  }
  send(sale, holds.size(),
       [&](uint64_t at) { return sale.call(kListed, api::Purchase{holds[at]}); });
  sale.report("purchases", holds.size());
  send(sale, holds.size(), [&](uint64_t at) { return sale.call(kListed, api::Refund{at + 1}); });
  sale.report("refunds of all orders", holds.size());
  await_offers(sale, "offers in a busy group", 1, sale.read<api::ListInfo>(api::ReadList{}).offers);

  const double before = allocated_bytes();
  sale.apply({sale.call(kListed, api::Archive{.force = true})});
  sale.report("archiving", 1);
  fmt::print("that freed {:.1f} bytes for each of {} entries\n",
             (before - allocated_bytes()) / entries, entries);
}

}  // namespace
}  // namespace tessera::service

int main(int count, char** arguments) {
  if (count != 2 || std::atoll(arguments[1]) < 1) {
    fmt::print(stderr, "usage: list_speed BUYERS\n");
    return 2;
  }
  const std::jthread heap =
      tessera::cli::warm_heap(tessera::kMiB * 1024, tessera::cli::Warming::kStayAhead);
  tessera::service::run(std::atoll(arguments[1]));
}
