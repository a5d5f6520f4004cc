#include "tessera/tools/workload/parse.h"

#include <gtest/gtest.h>

namespace tessera::workload {
namespace {

Workload load(const std::string& name, const std::vector<std::string>& overrides = {}) {
  return load_workload(WORKLOADS "/" + name + ".toml", overrides);
}

std::string complaint(const std::vector<std::string>& overrides) {
  try {
    load("faults", overrides);
  } catch (const BadWorkload& error) {
    return error.what();
  }
  return "accepted";
}

TEST(Parse, ReadsEveryShippedFile) {
  for (const char* name : {"onsale", "all-writes", "one-show", "faults"}) {
    EXPECT_EQ(load(name).name, name);
  }
  const Workload onsale = load("onsale");
  EXPECT_EQ(onsale.inventory.seats() * onsale.inventory.events, 20'000'000);
  EXPECT_EQ(onsale.traffic.repeat_after.high, 30s);
  EXPECT_FALSE(onsale.inventory.replace_at_sold);
  EXPECT_FALSE(onsale.traffic.retry_after);
}

TEST(Parse, OverridesTakeTomlOrBareWords) {
  const Workload workload =
      load("faults", {"duration_s=0.25", "users=8_000", "traffic.payload_kind=json",
                      "traffic.rerank_at_s=[9, 1.5]", "fault[0].group=3", "fault[0].at_s=40"});
  EXPECT_EQ(workload.duration, 250ms);
  EXPECT_EQ(workload.users, 8000);
  EXPECT_EQ(workload.traffic.payload_kind, PayloadKind::kJson);
  EXPECT_EQ(workload.traffic.rerank_at, (std::vector<Duration>{1500ms, 9s}));
  EXPECT_EQ(workload.faults.back().groups, GroupChoice::kNumbered);
  EXPECT_EQ(workload.faults.back().group, 3);
  EXPECT_TRUE(load("faults", {"fault=[]"}).faults.empty());
}

TEST(Parse, NamesTheKeyAndTheProblem) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"speed=1", "speed is an unknown key"},
      {"inventory.evnts=1", "inventory.evnts is an unknown key"},
      {"weather.rain=1", "weather is an unknown key"},
      {"seed.x=1", "seed.x is an unknown key"},
      {"fault[1].delay=1", "fault[1].delay is an unknown key"},
      {"clients", "is not KEY=VALUE"},
      {"clients=0", "clients must be from 1"},
      {"clients=1.5", "clients must be a whole number"},
      {"clients=many", "clients must be a number"},
      {"network.loss=nan", "network.loss must be from 0 to 1"},
      {"network.max_datagram_bytes=10", "max_datagram_bytes must be from 1200"},
      {"inventory.rows=9999", "at most 250000"},
      {"inventory=3", "inventory must be a table"},
      {"traffic.payload_bytes=[[20000, 1]]", "payload_bytes[0][0] must be from 0 to 16384"},
      {"traffic.party_size=[[2, 0]]", "party_size needs a weight"},
      {"traffic.shape=[[5, 1], [1, 1]]", "in order"},
      {"traffic.payload_kind=xml", "one of random, json"},
      {"after_hold.think_ms=[9, 1]", "lesser time first"},
      {"mix.hold_standing=1", "when inventory.standing is"},
      {"fault[0].action=slow_disk", "fault[0].sync_delay_ms is missing"},
      {"fault[0].loss=0.5", "goes only with"},
      {"fault[0].action=stutter", "fault[0].share is missing"},
      {"fault[0].stops_ms=[1, 2]", "stops_ms goes only with"},
      {"network.links=some", "one of clients, all"},
  };
  for (const auto& [override, expected] : cases) {
    EXPECT_NE(complaint({override}).find(expected), std::string::npos) << complaint({override});
  }
}

TEST(Parse, RejectsWhatIsNoWorkload) {
  EXPECT_THROW(parse_workload("name = "), BadWorkload);
  EXPECT_THROW(parse_workload(""), BadWorkload);
  EXPECT_THROW(load("absent"), BadWorkload);
  EXPECT_THROW(load_workload(WORKLOADS), BadWorkload);
}

}  // namespace
}  // namespace tessera::workload
