#include "sim/scenario.h"

#include "tessera/base/codec.h"

namespace tessera::sim {

void Scenario::start() {
  reached_marks().clear();
  if (const char* trace = std::getenv("TESSERA_SIM_TRACE")) setup.verbosity = std::stoi(trace);
  world = std::make_unique<World>(setup, std::make_unique<Tickets>(15min));
  world->fabric().weather().delay = 1500us;
  await_all_ready();
  a = leader_among(world->all());
  World::Places followers = world->all_but({a});
  world->random().shuffle(followers);
  followers.resize(4, kNoReplica);  // A group of three has no D or E.
  std::tie(b, c, d, e) = std::tie(followers[0], followers[1], followers[2], followers[3]);
}

void Scenario::TearDown() {
  if (world && !HasFailure()) world->settle();
}

uint64_t Scenario::total(uint64_t Counters::*counter) {
  uint64_t sum = 0;
  for (const ReplicaId id : world->all()) sum += report(id).counters.*counter;
  return sum;
}

Duration Scenario::until(std::string_view what, const std::function<bool()>& done, Duration limit) {
  return world->run_until(what, limit, done);
}

ReplicaId Scenario::leader_among(const World::Places& places) {
  const auto leads = [this](ReplicaId id) { return node(id).running() && node(id).leads(); };
  until("an election", [&] { return std::ranges::any_of(places, leads); });
  return *std::ranges::find_if(places, leads);
}

void Scenario::await_all_ready() {
  const World::Places all = world->all();
  const auto ready = [this](ReplicaId id) { return report(id).ready && !node(id).lost(); };
  until(
      "all being ready", [&] { return std::ranges::all_of(all, ready); }, 10s);
}

void Scenario::steer_to(ReplicaId id) {
  for (int tries = 0; tries < 1000 && world->leader() != id; ++tries) {
    if (const std::optional<ReplicaId> leader = world->leader()) {
      node(*leader).tell([id](replica::Replica& replica) { replica.hand_over(id); });
    }
    wait(10ms);
  }
  ASSERT_EQ(world->leader(), id);
}

void Scenario::load(double calls_per_s) {
  world->clients().set_load({.calls_per_s = calls_per_s,
                             .least_payload_bytes = kKiB,
                             .most_payload_bytes = kKiB,
                             .most_open = 100'000});
}

std::vector<Duration> Scenario::waits_since(Instant since) {
  std::vector<Duration> waits;
  for (const Attempt& attempt : world->clients().history()) {
    if (attempt.started < since) continue;
    waits.push_back(attempt.answered() ? attempt.wait() : world->now() - attempt.started);
  }
  std::ranges::sort(waits);
  return waits;
}

const Attempt& Scenario::send(const api::Command& command, size_t client) {
  Clients& clients = world->clients();
  return clients.call(client, clients.complete(client, Tickets::operation(command)));
}

const Attempt& Scenario::retry(const Attempt& earlier, size_t client) {
  return world->clients().call(client, *earlier.operation);
}

api::Result Scenario::result_of(const Attempt& attempt) {
  until("an answer", [&] { return attempt.answered(); });
  return decode<api::Result>(attempt.result).value();
}

const Attempt& Scenario::hold_the_seats(size_t client) {
  return send(api::HoldSeats{++buyers_, {{Tickets::kSpareSeat, 2}}}, client);
}

void Scenario::buy_the_seats() {
  const api::HoldId hold = std::get<api::Held>(result_of(hold_the_seats())).hold;
  ASSERT_EQ(status_of(send(api::Purchase{hold})), api::Status::kOk);
}

void Scenario::confine(size_t client, const World::Places& places) {
  for (const ReplicaId id : world->all_but(places)) {
    world->fabric().cut(Clients::ip(client), node(id).ip());
    world->fabric().cut(node(id).ip(), Clients::ip(client));
  }
}

}  // namespace tessera::sim
