// Five replicas as an operator starts them: `tessera init`, then `tessera serve` with no options.
#include <unistd.h>

#include <csignal>
#include <map>

#include "host/server/leased_ports.h"
#include "host/server/rig.h"
#include "host/server/state_directory.h"
#include "tessera/host/config/layout.h"
#include "tessera/host/storage/mark.h"
#include "tessera/tools/cluster/ports.h"
#include "tessera/tools/cluster/replicas.h"

namespace tessera {
namespace {

namespace fs = std::filesystem;
using Replicas = std::vector<ReplicaId>;

class ByHand : public testing::Test {
 protected:
  void SetUp() override {
    use_state_directory(scratch_ / "state");
    const Ran init = run_tessera(
        {"init", scratch_ / "init", "--set", "log_bytes=16777216", "--set", "warm_bytes=0"});
    ASSERT_EQ(init.code, 0) << init.output;
    fs::copy(scratch_ / "init", folder_, fs::copy_options::recursive);
    move_to_leased_ports(folder_, ports_);
    const config::Cluster config = config::load_cluster(file_);
    admin_ = std::make_unique<admin::Client>(
        config, config::load_keys(folder_ / "keys", config::Holder::kOperator));
  }

  void start(const Replicas& replicas, const std::vector<std::string>& flags = {}) {
    for (const ReplicaId id : replicas) {
      cluster::Launch launch = cluster::serve_launch(folder_, {0, id});
      launch.program = TESSERA_PROGRAM;
      launch.arguments.insert(launch.arguments.end(), flags.begin(), flags.end());
      running_.try_emplace(id, launch);
    }
  }

  void await_ready() {
    std::vector<Target> targets;
    for (const auto& [id, process] : running_) targets.push_back({0, id});
    cluster::wait_until_ready(*admin_, folder_, targets, 60s,
                              [&](Target target) { return running_.at(target.replica).running(); });
  }

  admin::Status status(ReplicaId id) {
    return value_of(admin_->call({0, id}, admin::GetStatus{}, 30s).value);
  }

  void expect_founders(const Replicas& replicas) {
    await_ready();
    for (const ReplicaId id : replicas) EXPECT_EQ(status(id).incarnation, Incarnation::kFounder);
  }

  bool logs(ReplicaId id, std::string_view part) {
    const fs::path log = cluster::log_file_in(folder_, config::replica_name(0, id));
    return eventually([&] { return mentions(config::read_text(log), part); });
  }

  Ran vouch(ReplicaId id) {
    return run_tessera({"vouch", "-c", file_, "-g", "0", "-r", std::to_string(id), "--yes"});
  }

  void recover_with_loss() {
    for (const auto& [id, process] : running_) status(id);
    const Ran refused = run_tessera({"recover", "-c", file_, "-g", "0"});
    EXPECT_TRUE(refused.code == 1 && mentions(refused.output, "--accept-loss")) << refused.output;
    const Ran ran =
        run_tessera({"recover", "-c", file_, "-g", "0", "--accept-loss", "--group-count=1"});
    ASSERT_EQ(ran.code, 0) << ran.output;
    await_ready();
  }

  void sell() {
    client::Client staff(client::load_options(file_, KeyKind::kOperator));
    const client::NewEvent show{.name = "show", .manifest = api::grid_manifest(1, 1, 10)};
    event_ = result_of<api::EventEntry>(staff.create_event(show)).event;
    client::Client web(client::load_options(file_));
    const auto held =
        result_of<api::Held>(web.call({event_, api::HoldBest{.buyer = 7, .count = 1}}));
    order_ = result_of<api::Purchased>(web.call({event_, api::Purchase{held.hold}})).order;
  }

  void expect_the_order() {
    client::Client web(client::load_options(file_));
    EXPECT_EQ(result_of<api::Order>(web.call({event_, api::ReadOrder{order_}})).buyer, 7);
  }

  void sell_with_marks_in_the_folder() {
    start(all_, {"--marks", folder_ / "marks"});
    await_ready();
    sell();
    running_.clear();
  }

  [[nodiscard]] fs::path mark(const fs::path& marks, ReplicaId id) const {
    return storage::mark_file(marks, {admin_->cluster().id, 0, id});
  }

  const Replicas all_{0, 1, 2, 3, 4};
  Scratch scratch_;
  const fs::path folder_ = scratch_ / "cluster";
  const fs::path file_ = config::cluster_file_in(folder_);
  cluster::PortLeases ports_;
  std::unique_ptr<admin::Client> admin_;
  std::map<ReplicaId, cluster::Child> running_;
  api::EventId event_ = 0;
  api::OrderId order_{};
};

TEST_F(ByHand, AGroupBeginsOnceAllHaveStarted) {
  start({0, 1, 2, 3});
  EXPECT_TRUE(logs(0, "waiting for"));
  EXPECT_FALSE(admin_->find_leader(0, 1500ms));
  EXPECT_EQ(run_tessera({"status", "-c", file_}).code, 3);
  running_.at(0).signal(SIGTERM);
  EXPECT_EQ(running_.at(0).wait(), 0);
  running_.erase(0);
  // The others have heard it once, and would begin without it if the last one came first.
  start({0});
  EXPECT_TRUE(status(0).founding);
  start({4});
  expect_founders(all_);
  sell();
}

TEST_F(ByHand, ThreeFoundersTakeNoVouchAndBeginWhenTheOthersCome) {
  EXPECT_EQ(run_tessera({"vouch", "-c", file_, "-g", "0", "-r", "0"}).code, 1);
  start({0, 1, 2});
  ASSERT_TRUE(status(0).founding);
  const Ran refused = vouch(0);
  EXPECT_TRUE(refused.code == 1 && mentions(refused.output, "other founders")) << refused.output;
  start({3, 4});
  await_ready();
  sell();
  EXPECT_TRUE(mentions(vouch(3).output, "needs no vouching"));
  running_.erase(0);
  running_.erase(1);
  expect_the_order();
}

TEST_F(ByHand, RootDoesNotLendAnotherUsersReplica) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can give a file away";
  ASSERT_EQ(chown((folder_ / "g0-r0/identity").c_str(), 65534, 65534), 0);
  const Ran refused = run_tessera({"recover", "--lend", folder_ / "g0-r0", "-c", file_});
  EXPECT_EQ(refused.code, 1);
  EXPECT_TRUE(mentions(refused.output, "as the replica's user")) << refused.output;
}

TEST_F(ByHand, ThreeUnusedDirectoriesDoNotFoundTheGroupAgain) {
  start(all_);
  await_ready();
  sell();
  running_.clear();
  for (const char* name : {"g0-r0", "g0-r1", "g0-r2"}) {
    fs::remove_all(folder_ / name);
    fs::copy(scratch_ / "init" / name, folder_ / name);
  }
  start({0, 1, 2}, {"--marks", scratch_ / "new-machines"});
  EXPECT_TRUE(logs(2, "waiting for"));
  EXPECT_FALSE(admin_->find_leader(0, 1500ms));
}

TEST_F(ByHand, MarksStayWhereTheyAreWhateverTheEnvironmentSays) {
  start(all_);
  await_ready();
  sell();
  running_.clear();
  use_state_directory(scratch_ / "another-environment");
  start(all_);
  expect_founders(all_);
  expect_the_order();
  EXPECT_FALSE(fs::exists(scratch_ / "another-environment"));
}

TEST_F(ByHand, AnotherMarksFolderTakesTheMarksWithIt) {
  sell_with_marks_in_the_folder();
  start(all_, {"--marks", scratch_ / "quick-disk"});
  expect_founders(all_);
  EXPECT_TRUE(fs::exists(mark(scratch_ / "quick-disk", 0)));
  expect_the_order();
}

TEST_F(ByHand, AllFiveCopiedElsewhereWaitForTheOperatorsWord) {
  sell_with_marks_in_the_folder();
  fs::rename(folder_, scratch_ / "old");
  fs::copy(scratch_ / "old", folder_, fs::copy_options::recursive);
  const Ran up = run_tessera({"cluster", "up", folder_});
  EXPECT_EQ(run_tessera({"cluster", "down", folder_}).code, 0);
  EXPECT_TRUE(mentions(up.output, "tessera recover")) << up.output;
  start(all_);
  recover_with_loss();
  expect_the_order();
}

TEST_F(ByHand, FourThatLostTheirMarksAndFetchedFromTheFifthComeBackOnTheOperatorsWord) {
  config::Cluster config = config::load_cluster(file_);
  config.settings.catch_up_entries = 8;  // A catch-up needs no leader.
  config::save_cluster(config, file_);
  start(all_, {"--marks", folder_ / "marks"});
  await_ready();
  sell();
  for (int i = 0; i < 10; ++i) expect_the_order();
  const Replicas moved{0, 1, 2, 3};
  for (const ReplicaId id : moved) running_.erase(id);
  for (const ReplicaId id : moved) ASSERT_TRUE(fs::remove(mark(folder_ / "marks", id)));
  start(moved);
  for (const ReplicaId id : moved) {
    ASSERT_TRUE(eventually([&] { return status(id).report.synced > Index{8}; }));
    ASSERT_EQ(status(id).host.rejoins, 1);
  }
  running_.clear();
  start({0, 1, 2});
  recover_with_loss();
  expect_the_order();
}

}  // namespace
}  // namespace tessera
