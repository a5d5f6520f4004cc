// Replicas whose files were copied by hand, which only `tessera recover` brings back. It needs
// --accept-loss for them, and must still keep every sale that one of them has.
#include <gtest/gtest.h>

#include "sim/recovery/site.h"

namespace tessera::sim {
namespace {

class RecoveredCopies : public testing::TestWithParam<uint64_t> {
 protected:
  // To a machine at the same address. Returns the one that it leaves.
  Host::Image copy(Ip ip) {
    Host& host = site.host(ip);
    host.cut_power();
    Host::Image left = host.image();
    host.roll_back({left.data, {}, left.states});
    return left;
  }
  void stop_all() {
    for (Host* host : site.hosts()) host->cut_power();
  }
  void recover_and_expect_every_sale() {
    site.start(names);
    site.run_for(1s);
    EXPECT_NE(site.recover({names, names}).refusal.find("--accept-loss"), std::string::npos);
    const Recovering& command = site.recover({names, names, {}, true});
    ASSERT_TRUE(command.outcome) << command.refusal;
    site.expect_sales(names, command.outcome->generation);
    EXPECT_TRUE(site.books.has_kept_all({}, command.outcome->generation));
  }

  Site site{GetParam(), 5};
  const Site::Names names = site.names(0);
};
INSTANTIATE_TEST_SUITE_P(Seeds, RecoveredCopies, testing::Range<uint64_t>(1, 7));

TEST_P(RecoveredCopies, NeedNoPeersThatHaveLostTheirDisks) {
  stop_all();
  for (const Ip ip : {2, 3, 4}) copy(ip);
  for (const Ip ip : {0, 1}) site.host(ip).wipe();
  recover_and_expect_every_sale();
}

TEST_P(RecoveredCopies, DoWithoutAPeerThatIsWipedHalfway) {
  stop_all();
  for (const Ip ip : {2, 3, 4}) copy(ip);
  site.host(0).wipe();
  site.start(names);
  site.run_for(1s);
  site.host(1).wipe();
  recover_and_expect_every_sale();
}

TEST_P(RecoveredCopies, GiveWayToTheOnePeerThatHasWhatTheirSuccessorsSold) {
  const std::array old_hosts{copy(2), copy(3)};
  site.start(names);
  site.expect_sales(names, {});
  for (const Ip ip : {1, 4}) site.host(ip).cut_power();
  site.run_for(1s);
  stop_all();
  for (const Ip ip : {1, 4}) site.host(ip).wipe();
  for (const Ip ip : {2, 3}) site.host(ip).roll_back(old_hosts.at(ip - 2));
  recover_and_expect_every_sale();
}

}  // namespace
}  // namespace tessera::sim
