// Real processes under the benchmark's load. A test starts them, strikes, and proves that it
// struck. The rig then heals everything and holds the run to the promises in docs/guarantees.md.
#pragma once

#include "host/server/rig.h"
#include "system/faults/load.h"

namespace tessera::faults {

using admin::Faults;
using Replicas = std::vector<ReplicaId>;

// The promises' own limits. Tighter figures depend on the machine, so tests only print them.
constexpr Duration kResumeLimit = 3s;
constexpr Duration kStallLimit = 2s;

void print_figure(std::string_view name, double value);
void print_figure(std::string_view name, std::optional<Duration> time);

ReplicaSet set_of(const Replicas& replicas);
inline void wait(Duration time) { std::this_thread::sleep_for(time); }
// Throws, which fails the test, if the condition does not come true in time.
void until(std::string_view what, const std::function<bool()>& condition, Duration limit = 30s);

// Replicas are those of group 0. Every kill loses unsynced writes, on a machine that stays up.
class Rig : public testing::Test {
 protected:
  // Starts the cluster and the load, and casts the replicas.
  void start();
  // Names the present leader `a`, and the others `b` to `e`.
  void cast();
  // Heals, starts whatever is down, and ends the load. The record must pass the check, all replicas
  // must agree, and no silence or stall may pass its limit. TearDown calls it if the test did not.
  const bench::Results& finish();
  void TearDown() override;
  // Excuses the silence of a time in which no majority can serve.
  void without_a_majority(const std::function<void()>& steps);

  void inject(const Replicas& replicas, const Faults& faults);
  // Casts the replicas anew, and sees to it that `a` still leads when the fault begins.
  void inject_into_the_leader(const Faults& faults);
  void heal(const Replicas& replicas) { inject(replicas, {}); }
  void power_cut(const Replicas& replicas);
  // The same, but their machines also lose their memory.
  void reboot(const Replicas& replicas);
  [[nodiscard]] std::filesystem::path memory_file(ReplicaId id) const;
  void pause(const Replicas& replicas);
  void resume(const Replicas& replicas);
  // Returns once they have recovered, whether or not they have a leader.
  void restart(const Replicas& replicas);
  void await_ready(const Replicas& replicas);
  ReplicaId await_leader_among(const Replicas& replicas);
  void steer_to(ReplicaId id);

  admin::Status status(ReplicaId id);
  replica::Report report(ReplicaId id) { return status(id).report; }
  uint64_t total(uint64_t Counters::*counter, const Replicas& replicas);
  // Reads the cluster file again.
  void connect_admin();

  // "The seats" are two of an event that the load leaves alone.
  [[nodiscard]] client::Request hold_of_the_seats(api::BuyerId buyer) const;
  [[nodiscard]] client::Request purchase_of(api::HoldId hold, const std::string& reference) const;
  api::HoldId hold_the_seats(api::BuyerId buyer = 1);
  // Returns the index of the purchase's entry.
  Index buy_the_seats();
  // Nobody else can have them, their order has its payload, and its ID gives the first answer.
  void expect_the_seats_sold();
  // From a new client, which leaves nothing behind to be sent again.
  client::Reply call(client::Request request, Duration timeout = 30s);
  [[nodiscard]] client::Options client_options() const;

  cluster::LocalOptions setup{.program = TESSERA_PROGRAM,
                              .settings = {.max_datagram_bytes = 1472,
                                           .retained_bytes = 32 * kMiB,
                                           .warm_bytes = 0,
                                           .priority = 0,
                                           .log_bytes = 16 * kMiB},
                              .power_cuts = true};
  LoadOptions traffic;
  const Replicas all{0, 1, 2, 3, 4};
  ReplicaId a = 0, b = 1, c = 2, d = 3, e = 4;
  api::EventId event = 0;
  client::Request purchase;  // The last one of buy_the_seats.

  Scratch scratch;
  std::unique_ptr<cluster::LocalCluster> cluster;
  std::unique_ptr<admin::Client> admin;
  std::unique_ptr<Load> load;

 private:
  void expect_limits_kept(bench::Results results);

  client::Reply purchased_;
  std::vector<workload::Span> outages_;
  bench::Results results_;
};

// The record passes the check, and it is not an empty one.
void expect_checked(const bench::Results& results, size_t replicas);
// Over all replicas and their restarts.
uint64_t total_of(const bench::Results& results, uint64_t Counters::*counter);

}  // namespace tessera::faults
