#include "system/faults/rig.h"

#include <fmt/format.h>

#include "tessera/host/admin/procedures.h"
#include "tessera/host/storage/real_memory.h"

namespace tessera::faults {

void print_figure(std::string_view name, double value) {
  fmt::print("[  FIGURE  ] {}: {:.5g}\n", name, value);
}

void print_figure(std::string_view name, std::optional<Duration> time) {
  print_figure(fmt::format("{}, ms", name), time ? workload::seconds_of(*time) * 1e3 : INFINITY);
}

ReplicaSet set_of(const Replicas& replicas) {
  ReplicaSet set = 0;
  for (const ReplicaId id : replicas) set |= only(id);
  return set;
}

void until(std::string_view what, const std::function<bool()>& condition, Duration limit) {
  for (const Instant deadline = net::now() + limit; !condition(); wait(3ms)) {
    if (net::now() > deadline) {
      throw std::runtime_error(fmt::format("waited {} ms in vain for {}", limit / 1ms, what));
    }
  }
}

void expect_checked(const bench::Results& results, size_t replicas) {
  EXPECT_EQ(results.problems, std::vector<std::string>{});
  EXPECT_GT(results.verdict.orders, 0);
  EXPECT_EQ(results.replicas_compared, replicas)
      << testing::PrintToString(results.replicas_left_out);
}

uint64_t total_of(const bench::Results& results, uint64_t Counters::*counter) {
  uint64_t sum = 0;
  for (const bench::ReplicaUsage& replica : results.replicas) sum += replica.counters.*counter;
  return sum;
}

void Rig::start() {
  setup.folder = scratch / "cluster";
  cluster = std::make_unique<cluster::LocalCluster>(setup);
  cluster->wait_ready();
  connect_admin();
  client::Client staff(client::load_options(cluster->config_file(), KeyKind::kOperator));
  const client::NewEvent show{.name = "show", .manifest = api::grid_manifest(1, 1, 10), .group = 0};
  event = result_of<api::EventEntry>(staff.create_event(show)).event;
  load = std::make_unique<Load>(cluster->config(), cluster->keys(), traffic);
  cast();
}

void Rig::cast() {
  await_ready(all);
  ReplicaId id = await_leader_among(all);
  for (ReplicaId* name : {&a, &b, &c, &d, &e}) *name = id++ % all.size();
}

void Rig::connect_admin() {
  admin = std::make_unique<admin::Client>(config::load_cluster(cluster->config_file()),
                                          cluster->keys());
}

const bench::Results& Rig::finish() {
  if (!load) return results_;
  resume(all);
  for (const ReplicaId id : all) cluster->start({0, id});
  heal(all);
  await_ready(all);
  wait(200ms);
  results_ = std::exchange(load, nullptr)->finish();
  expect_checked(results_, setup.groups * setup.replicas);
  expect_limits_kept(results_);
  return results_;
}

void Rig::expect_limits_kept(bench::Results results) {
  Duration silence{};
  for (bench::GroupTally& group : results.tally.groups) {
    for (const auto [from, to] : outages_) group.answering.set(from, to);
    silence = std::max(silence, group.longest_silence());
  }
  EXPECT_LE(silence / 1ms, kResumeLimit / 1ms);
  for (const bench::ReplicaUsage& replica : results.replicas) {
    EXPECT_LE(replica.counters.longest_transfer_stall_us, kStallLimit / 1us);
  }
  print_figure("answers checked", results.verdict.checked);
  print_figure("longest silence", silence);
  print_figure("p99", results.tally.waits.quantile(0.99));
  print_figure("longest wait", results.tally.waits.quantile(1));
}

void Rig::TearDown() {
  // Also after a failure, since the load cannot end without a majority.
  EXPECT_NO_THROW(finish());
  if (!HasFailure() || !cluster) return;
  for (const ReplicaId id : all) {
    std::cerr << "Replica " << +id << ":\n" << config::read_text(cluster->log_file({0, id}));
  }
}

void Rig::without_a_majority(const std::function<void()>& steps) {
  const Duration from = load->elapsed();
  steps();
  outages_.push_back({from, load->elapsed()});
}

void Rig::inject(const Replicas& replicas, const Faults& faults) {
  std::vector<Target> targets;
  for (const ReplicaId id : replicas) targets.push_back({0, id});
  for (const auto& answer : admin->call_all(targets, faults, 30s)) {
    if (!answer.value) throw std::runtime_error("cannot inject a fault: " + answer.error);
  }
}

void Rig::inject_into_the_leader(const Faults& faults) {
  until("the fault to strike a leader", [&] {
    cast();
    inject({a}, faults);
    if (report(a).role == Role::kLeader) return true;
    heal({a});
    return false;
  });
}

void Rig::power_cut(const Replicas& replicas) {
  std::vector<Target> targets;
  for (const ReplicaId id : replicas) targets.push_back({0, id});
  cluster->power_cut(targets);
}

void Rig::reboot(const Replicas& replicas) {
  power_cut(replicas);
  for (const ReplicaId id : replicas) EXPECT_TRUE(std::filesystem::remove(memory_file(id)));
}

std::filesystem::path Rig::memory_file(ReplicaId id) const {
  return storage::memory_file({cluster->config().id, 0, id});
}

void Rig::pause(const Replicas& replicas) {
  for (const ReplicaId id : replicas) cluster->pause({0, id});
}

void Rig::resume(const Replicas& replicas) {
  for (const ReplicaId id : replicas) cluster->resume({0, id});
}

void Rig::restart(const Replicas& replicas) {
  for (const ReplicaId id : replicas) cluster->start({0, id});
  for (const ReplicaId id : replicas) status(id);
}

void Rig::await_ready(const Replicas& replicas) {
  for (const ReplicaId id : replicas) {
    until(fmt::format("replica {} to be ready", id), [&] {
      // One that hears of a recovery is fenced for a moment, and has no status meanwhile.
      const auto answer = admin->call({0, id}, admin::GetStatus{});
      return answer.value && answer.value->report.ready;
    });
  }
}

ReplicaId Rig::await_leader_among(const Replicas& replicas) {
  ReplicaId leader = kNoReplica;
  until("a leader", [&] {
    for (const ReplicaId id : replicas) {
      const replica::Report now = report(id);
      if (now.role == Role::kLeader && now.ready) leader = id;
    }
    return leader != kNoReplica;
  });
  return leader;
}

void Rig::steer_to(ReplicaId id) { admin::hand_over(*admin, 0, id, 30s); }

admin::Status Rig::status(ReplicaId id) {
  auto answer = admin->call({0, id}, admin::GetStatus{}, 30s);
  if (!answer.value) throw std::runtime_error(fmt::format("replica {}: {}", id, answer.error));
  return std::move(*answer.value);
}

uint64_t Rig::total(uint64_t Counters::*counter, const Replicas& replicas) {
  uint64_t sum = 0;
  for (const ReplicaId id : replicas) sum += report(id).counters.*counter;
  return sum;
}

client::Options Rig::client_options() const { return client::load_options(cluster->config_file()); }

client::Reply Rig::call(client::Request request, Duration timeout) {
  request.timeout = timeout;
  return client::Client(client_options()).call(std::move(request));
}

client::Request Rig::hold_of_the_seats(api::BuyerId buyer) const {
  return {event, api::HoldSeats{.buyer = buyer, .seats = {{0, 2}}}};
}

client::Request Rig::purchase_of(api::HoldId hold, const std::string& reference) const {
  return {event, api::Purchase{hold, reference}, Bytes(16'000, reference.front()),
          client::id_from_key(reference)};
}

api::HoldId Rig::hold_the_seats(api::BuyerId buyer) {
  return result_of<api::Held>(call(hold_of_the_seats(buyer))).hold;
}

Index Rig::buy_the_seats() {
  purchase = purchase_of(hold_the_seats(), "the seats");
  purchased_ = call(purchase);
  result_of<api::Purchased>(purchased_);
  return Index{purchased_.stamp.position >> 16};
}

void Rig::expect_the_seats_sold() {
  EXPECT_NE(call(hold_of_the_seats(2)).get<api::Conflict>(), nullptr);
  const api::ReadOrder read{result_of<api::Purchased>(purchased_).order};
  EXPECT_EQ(result_of<api::Order>(call({event, read})).payload, purchase.payload);
  const client::Reply again = call(purchase);
  EXPECT_EQ(again.result, purchased_.result);
  EXPECT_EQ(again.stamp, purchased_.stamp);
}

}  // namespace tessera::faults
