// service_speed REQUESTS CLIENTS EVENTS
//
// Runs the on-sale mix through the service on RocksDB, as fast as one thread can, with checkpoints
// on a second. With 0 clients every request has a random free-form key.
#include <fmt/core.h>
#include <sys/resource.h>
#include <unistd.h>

#include <deque>
#include <fstream>
#include <future>
#include <random>

#include "host/config/scratch.h"
#include "tessera/frontends/cli/heap.h"
#include "tessera/host/rocks/rocks_backend.h"
#include "tessera/host/server/side_by_side.h"
#include "tessera/replication/wire/strand.h"
#include "tessera/tickets/service/ticket_service.h"
#include "tickets/service/requests.h"
#include "tickets/state/helpers.h"

namespace tessera::service {
namespace {

constexpr size_t kEntryRequests = 256;
constexpr size_t kBodyRequests = 16;
// Late answers run on the measuring thread, apart from its figures.
constexpr size_t kRepeatOneIn = 100;
constexpr size_t kRepeatWindow = 100'000;
constexpr uint64_t kReportRequests = 10'000'000;
// Log time runs as it would at this rate, with a checkpoint each second. A replica makes one after
// as many requests of 1 KB.
constexpr uint64_t kRate = 500'000;

double cpu_s(clockid_t clock) {
  timespec now{};
  clock_gettime(clock, &now);
  return static_cast<double>(now.tv_sec) + 1e-9 * static_cast<double>(now.tv_nsec);
}

double others_s() { return cpu_s(CLOCK_PROCESS_CPUTIME_ID) - cpu_s(CLOCK_THREAD_CPUTIME_ID); }

// The processor time of this thread that some work takes.
struct Meter {
  void time(const auto& work) {
    const double start_s = cpu_s(CLOCK_THREAD_CPUTIME_ID);
    work();
    const double took_s = cpu_s(CLOCK_THREAD_CPUTIME_ID) - start_s;
    total_s += took_s;
    worst_s = std::max(worst_s, took_s);
    ++count;
  }
  void print(std::string_view name, uint64_t requests) const {
    if (count == 0) return;
    fmt::print("{:<10} {:6.3f} us a request; {} calls, mean {:.3f} ms, worst {:.1f} ms\n", name,
               1e6 * total_s / requests, count, 1e3 * total_s / count, 1e3 * worst_s);
  }

  double total_s = 0;
  double worst_s = 0;
  uint64_t count = 0;
};

// Buyers who hold, and then pay, release or walk away.
class Traffic {
 public:
  Traffic(uint64_t clients, uint64_t events)
      : clients_(clients), counters_(clients * events), seats_(4'000'000 / events / 1000 * 1000) {
    seats_ = std::clamp<uint32_t>(seats_, 1000, 50'000);
    std::vector<double> weights;
    for (uint64_t rank = 1; rank <= events; ++rank) weights.push_back(std::pow(rank, -0.8));
    popularity_ = {weights.begin(), weights.end()};
  }

  [[nodiscard]] Call creation(uint64_t serial) const {
    api::Manifest manifest = api::grid_manifest(seats_ / 1000, 40, 25);
    manifest.terms = {.max_per_buyer = 8, .hold_ms = 5000};
    return {api::event_id(serial, 0), {{}, 1}, api::CreateEvent{api::pack(manifest)}};
  }

  Call next(UnixMs now) {
    if (++made_ % kBodyRequests == 0) client_ = random_() % std::max<uint64_t>(clients_, 1);
    if (made_ % kRepeatOneIn == 0) return earlier_[random_() % earlier_.size()];
    Call call = fresh(now);
    if (made_ % kRepeatOneIn == 1) earlier_.push_back(call);
    if (earlier_.size() > kRepeatWindow) earlier_.pop_front();
    return call;
  }

  void on_answer(api::EventId event, const Answer& answer) {
    const auto result = decode<api::Result>(answer.result);
    const auto* held = result ? std::get_if<api::Held>(&*result) : nullptr;
    if (held == nullptr) return;
    ++granted;
    if (random_() % 10 < 7) thinking_.push_back({answer.stamp.time + 1000, event, held->hold});
  }

  uint64_t granted = 0;
  uint64_t purchases = 0;

 private:
  struct Buyer {
    UnixMs due;
    api::EventId event;
    api::HoldId hold;
  };

  RequestId id_in(api::EventId event) {
    if (clients_ == 0) return {{random_(), random_()}, 0};
    const uint64_t count = counters_[((event >> 16) - 1) * clients_ + client_]++;
    return wire::id_on_strand(count / wire::kStrandLength * clients_ + client_, made_,
                              count % wire::kStrandLength + 1);
  }

  Call fresh(UnixMs now) {
    if (!thinking_.empty() && thinking_.front().due <= now) {
      const auto [due, event, hold] = thinking_.front();
      thinking_.pop_front();
      if (random_() % 7 != 0) return {event, id_in(event), api::Release{hold}};
      return {event, id_in(event), api::Purchase{hold, std::to_string(++purchases)}, payload_};
    }
    const api::EventId event = api::event_id(1 + popularity_(random_), 0);
    const api::BuyerId buyer = random_() % 8'000'000;
    const auto party = static_cast<uint16_t>(1 + random_() % 4);
    if (random_() % 10 < 7) return {event, id_in(event), api::HoldBest{buyer, party}};
    const auto first = static_cast<api::SeatNumber>(random_() % (seats_ - party));
    return {event, id_in(event), api::HoldSeats{buyer, {{first, party}}}};
  }

  uint64_t clients_;
  std::vector<uint64_t> counters_;
  uint32_t seats_;
  std::mt19937_64 random_{1};
  std::discrete_distribution<uint64_t> popularity_;
  const Bytes payload_ = Bytes(1000, 'p');
  uint64_t made_ = 0;
  uint64_t client_ = 0;
  std::deque<Buyer> thinking_;
  std::deque<Call> earlier_;
};

void print_footprint(const std::filesystem::path& directory) {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  uint64_t disk_bytes = 0;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
    std::error_code gone;  // A compaction may be deleting it.
    const uint64_t size = entry.file_size(gone);
    if (!gone) disk_bytes += size;
  }
  fmt::print("peak memory {} MiB, on disk {} MiB, written {} MiB\n", usage.ru_maxrss / 1024,
             disk_bytes / kMiB, usage.ru_oublock / 2048);
}

void print_progress(uint64_t requests, double spent_s) {
  uint64_t all_pages = 0;
  uint64_t resident_pages = 0;
  std::ifstream("/proc/self/statm") >> all_pages >> resident_pages;
  fmt::print("after {} million: {:.3f} us a request on all threads, {} MiB resident\n",
             requests / 1'000'000, 1e6 * spent_s / kReportRequests,
             resident_pages * sysconf(_SC_PAGESIZE) / kMiB);
  std::fflush(stdout);
}

// As a replica does: a few requests at a time, which the service may look at first.
void write_entry(TicketService& service, const std::vector<Call>& calls, Stamp stamp,
                 std::vector<state::LastAnswer>& sinks) {
  std::array<Request, 32> batch;
  static_assert(kEntryRequests % batch.size() == 0);
  for (size_t first = 0; first < kEntryRequests; first += batch.size()) {
    for (size_t i = 0; i < batch.size(); ++i) batch[i] = calls[first + i].request();
    service.expect(batch);
    for (size_t i = 0; i < batch.size(); ++i, ++stamp.position) {
      service.write(batch[i], stamp, sinks[first + i]);
    }
  }
}

void run(uint64_t requests, uint64_t clients, uint64_t events) {
  const Scratch temp;
  std::unique_ptr<TicketService> service;
  const auto start = [&] {
    service = std::make_unique<TicketService>(state::open_rocks_backend(temp / "state"), 0,
                                              bytes_of("secret"), server::side_by_side);
  };
  start();
  Traffic traffic(clients, events);
  std::vector<state::LastAnswer> sinks(kEntryRequests);
  for (uint64_t i = 1; i <= events; ++i)
    service->write(traffic.creation(i).request(), {}, sinks[0]);
  print_footprint(temp / "state");

  Meter apply, late, freeze, job;
  std::future<void> pending;
  std::vector<Call> calls;
  std::optional<std::pair<Call, Answer>> first;
  Index index{};
  double spent_s = 0;
  for (uint64_t done = 0; done < requests; done += kEntryRequests) {
    const UnixMs now = 1'800'000'000'000 + done * 1000 / kRate;
    calls.clear();
    while (calls.size() < kEntryRequests) calls.push_back(traffic.next(now));
    apply.time([&] {
      service->begin_entry(++index, now);
      write_entry(*service, calls, {position_of(index, 0), now}, sinks);
    });
    if (!first) first.emplace(calls[0], sinks[0].get());
    for (size_t i = 0; i < kEntryRequests; ++i) {
      if (sinks[i].late) late.time(sinks[i].late);
      if (!sinks[i].late) traffic.on_answer(calls[i].head.scope, sinks[i].ready);
    }
    if (done % kReportRequests >= kReportRequests - kEntryRequests) {
      const double before_s =
          std::exchange(spent_s, others_s() + apply.total_s + freeze.total_s + late.total_s);
      print_progress(done + kEntryRequests, spent_s - before_s);
    }
    if (done % kRate < kRate - kEntryRequests) continue;
    if (pending.valid()) pending.get();
    state::CheckpointJob frozen;
    freeze.time([&] { frozen = service->freeze(encode(index)); });
    pending = std::async(std::launch::async, [&job, frozen] { job.time(frozen); });
  }
  if (pending.valid()) pending.get();

  apply.print("apply", requests);
  freeze.print("freeze", requests);
  late.print("late", requests);
  job.print("checkpoint", requests);
  fmt::print("flush and compaction {:.3f} us a request; {} holds granted, {} purchases\n",
             1e6 * (others_s() - job.total_s) / requests, traffic.granted, traffic.purchases);
  print_footprint(temp / "state");

  service->freeze(encode(index))();
  pending = {};
  sinks.assign(1, {});
  service = nullptr;
  const double began_s = cpu_s(CLOCK_MONOTONIC);
  const double used_s = cpu_s(CLOCK_PROCESS_CPUTIME_ID);
  start();
  fmt::print("restart {:.1f} s, and {:.1f} s on all threads\n", cpu_s(CLOCK_MONOTONIC) - began_s,
             cpu_s(CLOCK_PROCESS_CPUTIME_ID) - used_s);
  service->write(first->first.request(), {}, sinks[0]);
  TESSERA_CHECK(encode(sinks[0].get()) == encode(first->second));
}

}  // namespace
}  // namespace tessera::service

int main(int count, char** arguments) {
  if (count != 4 || std::atoll(arguments[1]) < 1 || std::atoll(arguments[2]) < 0 ||
      std::atoll(arguments[3]) < 1) {
    fmt::print(stderr, "usage: service_speed REQUESTS CLIENTS EVENTS\n");
    return 2;
  }
  // A replica's, whose huge pages matter once the state is large.
  const std::jthread heap = tessera::cli::warm_heap(1, tessera::cli::Warming::kOnce);
  tessera::service::run(std::atoll(arguments[1]), std::atoll(arguments[2]),
                        std::atoll(arguments[3]));
}
