// Real processes, with one event on sale.
#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <thread>

#include "host/config/scratch.h"
#include "tessera/host/client/client.h"
#include "tessera/host/config/text_file.h"
#include "tessera/host/net/poll.h"
#include "tessera/tools/cluster/local.h"
#include "tessera/tools/cluster/process.h"
#include "tessera/tools/cluster/replicas.h"

namespace tessera {

using cluster::Target;

template <class Condition>
bool eventually(Condition condition) {
  const Instant deadline = net::now() + 30s;
  for (; net::now() < deadline; std::this_thread::sleep_for(20ms)) {
    if (condition()) return true;
  }
  return false;
}

// These two throw, which fails the test.
template <class T>
T value_of(std::optional<T> value) {
  if (!value) throw std::runtime_error("no value");
  return std::move(*value);
}

template <class T>
T result_of(const client::Reply& reply) {
  if (const T* result = reply.get<T>()) return *result;
  throw std::runtime_error("unexpected reply: " +
                           std::string(reply.result ? api::name_of(api::status_of(*reply.result))
                                                    : name_of(reply.cause)));
}

inline bool mentions(const std::string& text, std::string_view part) {
  return text.find(part) != std::string::npos;
}

struct Ran {
  int code = 0;
  std::string output;
};

inline Ran run_tessera(std::vector<std::string> arguments) {
  const Scratch scratch;
  const int code = cluster::Child({TESSERA_PROGRAM, std::move(arguments), scratch / "out"}).wait();
  return {code, config::read_text(scratch / "out")};
}

// `tessera cluster down`. A process that has ended by itself fails the test.
inline Ran cluster_down(const std::filesystem::path& folder) {
  std::error_code never_started;
  for (const auto& file : std::filesystem::directory_iterator(folder / "run", never_started)) {
    EXPECT_TRUE(cluster::Daemon(file).running())
        << cluster::end_of_log(cluster::log_file_in(folder, file.path().stem()));
  }
  return run_tessera({"cluster", "down", folder});
}

class Sale : public testing::Test {
 protected:
  struct Bought {
    client::Request request;
    client::Reply reply;
  };

  Sale() {
    cluster_.wait_ready();
    event_ = create("show");
  }

  void TearDown() override {
    if (!HasFailure()) return;
    for (const Target target : all())
      std::cerr << cluster::end_of_log(cluster_.log_file(target)) << '\n';
  }

  api::EventId create(std::string name, std::optional<GroupId> group = {}) {
    client::Client staff(client::load_options(cluster_.config_file(), KeyKind::kOperator));
    return result_of<api::EventEntry>(
               staff.create_event({.name = std::move(name),
                                   .manifest = api::grid_manifest(10, 40, 25),
                                   .group = group}))
        .event;
  }

  void buy(size_t orders, size_t payload_bytes = 1000) {
    for (; orders > 0; --orders) {
      const uint64_t buyer = bought_.size() + 1;
      const std::string reference = "order-" + std::to_string(buyer);
      const auto held =
          result_of<api::Held>(web_.call({event_, api::HoldBest{.buyer = buyer, .count = 1}}));
      Bytes payload(payload_bytes);
      for (uint8_t& byte : payload) byte = random_();
      const client::Request request{event_, api::Purchase{held.hold, reference}, payload,
                                    client::id_from_key(reference)};
      bought_.push_back({request, web_.call(request)});
      ASSERT_EQ(bought_.back().reply.outcome, client::Outcome::kDone);
    }
  }

  // From a new client: every order reads back, and every ID gives its original answer.
  void expect_nothing_lost() { expect_nothing_lost(cluster_.config_file()); }
  void expect_nothing_lost(const std::filesystem::path& cluster_file) {
    client::Client other(client::load_options(cluster_file));
    for (const auto& [request, reply] : bought_) {
      const api::ReadOrder read{result_of<api::Purchased>(reply).order};
      ASSERT_EQ(result_of<api::Order>(other.call({event_, read})).payload, request.payload);
      const client::Reply again = other.call(request);
      ASSERT_EQ(again.result, reply.result);
      ASSERT_EQ(again.stamp, reply.stamp);
    }
  }

  void expect_equal_states() {
    std::vector<admin::Answered<admin::StateDigest>> states;
    ASSERT_TRUE(eventually([&] {
      states = cluster_.admin().call_all(all(), admin::GetDigest{});
      return std::ranges::all_of(states, [&](const auto& state) {
        return state.value && states[0].value && state.value->applied == states[0].value->applied;
      });
    }));
    for (const auto& state : states) {
      EXPECT_EQ(value_of(state.value).digest, value_of(states[0].value).digest);
    }
  }

  Ran run(std::vector<std::string> arguments) {
    arguments.insert(arguments.end(), {"--config", cluster_.config_file()});
    return run_tessera(std::move(arguments));
  }

  std::vector<Target> all() { return cluster_.admin().targets(0); }
  Target leader() { return value_of(cluster_.admin().find_leader(0, 30s)); }
  Target follower() { return {0, static_cast<ReplicaId>((leader().replica + 1) % 5)}; }
  admin::Status status(Target target) {
    return value_of(cluster_.admin().call(target, admin::GetStatus{}, 30s).value);
  }
  void inject(Target target, const admin::Faults& faults) {
    value_of(cluster_.admin().call(target, faults, 30s).value);
  }
  bool logged(Target target, std::string_view part) {
    return mentions(config::read_text(cluster_.log_file(target)), part);
  }

  Scratch scratch_;
  cluster::LocalCluster cluster_{
      {.folder = scratch_ / "cluster",
       .program = TESSERA_PROGRAM,
       .settings = {.retained_bytes = kMiB, .warm_bytes = 0, .priority = 0, .log_bytes = 16 * kMiB},
       .power_cuts = true}};
  client::Client web_{client::load_options(cluster_.config_file())};
  api::EventId event_ = 0;
  std::vector<Bought> bought_;
  std::mt19937 random_{1};
};

}  // namespace tessera
