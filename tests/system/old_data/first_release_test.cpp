// Today's program on release 0.1.0's files: one replica, and a receipt for each of its sales.
#include <iterator>

#include "system/old_data/sample.h"
#include "tessera/host/config/layout.h"
#include "tessera/host/storage/mark.h"
#include "tessera/host/storage/real_disk.h"
#include "tessera/tools/cluster/ports.h"
#include "tessera/tools/cluster/replicas.h"

namespace tessera::old_data {
namespace {

namespace fs = std::filesystem;

constexpr Target kReplica{0, 0};
// The first half of the buyers are in the checkpoint. The others are only in the log.
constexpr api::BuyerId kBuyers = 10;

// What a buyer was told at the time.
struct Receipt {
  api::BuyerId buyer = 0;
  api::HoldId hold;
  api::Purchased purchased;
  Stamp stamp;
};

std::istream& operator>>(std::istream& in, Receipt& receipt) {
  return in >> receipt.buyer >> receipt.hold.value >> receipt.purchased.order >>
         receipt.purchased.total >> receipt.stamp.position >> receipt.stamp.time;
}

// The archives hold these very requests. Some payloads are too small for a blob file.
Bytes payload_of(api::BuyerId buyer) {
  std::mt19937 random(buyer);
  Bytes payload(buyer % 2 == 0 ? 2000 : 100);
  for (uint8_t& byte : payload) byte = random();
  return payload;
}

client::Request hold_by(api::BuyerId buyer, api::EventId event) {
  return {event, api::HoldBest{.buyer = buyer, .count = 2}, payload_of(kBuyers + buyer),
          RequestId{{1, 2}, buyer}};
}

client::Request purchase_by(api::BuyerId buyer, api::EventId event, api::HoldId hold) {
  const std::string reference = "order-" + std::to_string(buyer);
  return {event, api::Purchase{hold, reference}, payload_of(buyer), client::id_from_key(reference)};
}

class FirstRelease : public testing::TestWithParam<const char*> {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(unpack_release(GetParam(), scratch_));
    // The port of the time may be taken now.
    config::Cluster config = config::load_cluster(config_file_);
    config.groups = ports_.lease_groups(1, 1);
    config::save_cluster(config, config_file_);
    // An unpacked mark is a copy, and is not believed.
    storage::RealDisk disk;
    const auto identity = value_of(storage::read_identity(disk, folder_ / "g0-r0"));
    const fs::path mark = storage::mark_file(folder_ / "marks", identity.owner);
    value_of(storage::Mark::open(disk, mark, life_of(identity))).write_anew(disk, mark);

    cluster::Launch launch = cluster::serve_launch(folder_, kReplica);
    launch.program = TESSERA_PROGRAM;
    replica_ = std::make_unique<cluster::Child>(launch);
    admin::Client admin(config, config::load_keys(config::default_key_folder(config_file_),
                                                  config::Holder::kOperator));
    cluster::wait_until_ready(admin, folder_, {kReplica}, 60s,
                              [&](Target) { return replica_->running(); });
  }

  Scratch scratch_;
  const fs::path folder_ = scratch_ / kClusterFolder;
  const fs::path config_file_ = config::cluster_file_in(folder_);
  cluster::PortLeases ports_;
  std::unique_ptr<cluster::Child> replica_;
};

TEST_P(FirstRelease, KeepsItsOrdersAndResultsAndSellsOn) {
  client::Client web(client::load_options(config_file_));
  const api::FindEvent find{"show"};
  const api::EventId event = result_of<api::EventEntry>(web.call({.command = find})).event;
  std::ifstream file(folder_ / "receipts.txt");
  const std::vector<Receipt> receipts(std::istream_iterator<Receipt>(file), {});
  ASSERT_EQ(receipts.size(), kBuyers);

  for (const auto& [buyer, hold, purchased, stamp] : receipts) {
    const auto order = result_of<api::Order>(web.call({event, api::ReadOrder{purchased.order}}));
    EXPECT_EQ(order.buyer, buyer);
    EXPECT_EQ(order.time, stamp.time);
    EXPECT_EQ(order.payload, payload_of(buyer));

    EXPECT_EQ(result_of<api::Held>(web.call(hold_by(buyer, event))).hold, hold);
    const client::Reply again = web.call(purchase_by(buyer, event, hold));
    EXPECT_EQ(result_of<api::Purchased>(again), purchased);
    EXPECT_EQ(again.stamp, stamp);
  }

  const api::BuyerId newcomer = kBuyers + 1;
  const api::HoldId hold = result_of<api::Held>(web.call(hold_by(newcomer, event))).hold;
  result_of<api::Purchased>(web.call(purchase_by(newcomer, event, hold)));
  const auto seats = result_of<api::Availability>(web.call({event, api::ReadAvailability{}}));
  EXPECT_EQ(seats.total.sold, 2 * newcomer);
  EXPECT_EQ(seats.total.held, 0);
}

INSTANTIATE_TEST_SUITE_P(Releases, FirstRelease, testing::Values("0.1.0", "0.1.0-births"));

}  // namespace
}  // namespace tessera::old_data
