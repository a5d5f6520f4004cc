// Payloads and the service key, on real replicas' disks.
#include <fstream>

#include "host/server/rig.h"
#include "tessera/host/config/layout.h"

namespace tessera {
namespace {

namespace fs = std::filesystem;

// A file that goes away meanwhile counts as a hit, so that the search is made again.
bool any_file_has(const fs::path& folder, std::string_view text) try {
  return std::ranges::any_of(fs::recursive_directory_iterator(folder), [&](const auto& entry) {
    if (!entry.is_regular_file()) return false;
    const std::string contents =
        (std::ostringstream() << std::ifstream(entry.path()).rdbuf()).str();
    return memmem(contents.data(), contents.size(), text.data(), text.size()) != nullptr;
  });
} catch (const fs::filesystem_error&) {
  return true;
}

class Secrets : public Sale {
 protected:
  // Small payloads lie in other files than large ones.
  std::vector<api::OrderId> buy_with(api::EventId event, const std::string& text) {
    std::vector<api::OrderId> orders;
    for (const size_t size : {3000, 100}) {
      Bytes payload = copy_of(bytes_of(text));
      payload.resize(size);
      const auto held = result_of<api::Held>(web_.call({event, api::HoldBest{1, 1}, payload}));
      orders.push_back(
          result_of<api::Purchased>(web_.call({event, api::Purchase{held.hold}, payload})).order);
    }
    return orders;
  }

  void checkpoint() {
    for (const Target target : all())
      value_of(cluster_.admin().call(target, admin::Checkpoint{}, 30s).value);
  }

  void expect_gone_from(const std::vector<fs::path>& folders, const std::string& text) {
    const Instant deadline = net::now() + 2min;
    for (const fs::path& folder : folders) {
      while (any_file_has(folder, text)) {
        ASSERT_LT(net::now(), deadline) << folder;
        std::this_thread::sleep_for(1s);
      }
    }
  }

  client::Client staff_{client::load_options(cluster_.config_file(), KeyKind::kOperator)};
};

TEST_F(Secrets, ErasedPayloadsReachNoBackupAndLeaveAnIdleCluster) {
  const api::EventId gone = create("gone");
  buy_with(gone, "Ada Lovelace");
  const std::vector<api::OrderId> forgotten = buy_with(event_, "Ada Lovelace");
  buy(150, 16'000);  // So that some segments are trimmed, and lie unused.
  checkpoint();
  buy_with(gone, "Ada Lovelace");
  for (const api::OrderId order : forgotten) {
    ASSERT_EQ(staff_.call({event_, api::ErasePayload{order}}).outcome, client::Outcome::kDone);
  }
  const Target down = follower();
  cluster_.kill(down);
  ASSERT_EQ(staff_.archive_event(gone, {.force = true}).outcome, client::Outcome::kDone);
  ASSERT_EQ(run({"backup", scratch_ / "saved"}).code, 0);
  EXPECT_FALSE(any_file_has(scratch_ / "saved", "Ada Lovelace"));

  // One forgets what it was about to do, and the others may not wait for the one that is down.
  std::vector<fs::path> folders;
  for (const Target target : all()) {
    if (target != down) folders.push_back(cluster_.data_folder(target));
  }
  const Target restarted{0, static_cast<ReplicaId>((down.replica + 1) % 5)};
  value_of(cluster_.admin().call(restarted, admin::Checkpoint{}, 30s).value);
  cluster_.kill(restarted);
  cluster_.start(restarted);
  expect_gone_from(folders, "Ada Lovelace");
  ASSERT_TRUE(any_file_has(cluster_.data_folder(down), "Ada Lovelace"));
  cluster_.start(down);
  expect_gone_from({scratch_ / "cluster"}, "Ada Lovelace");

  cluster_.power_cut(all());
  for (const Target target : all()) cluster_.start(target);
  cluster_.wait_ready();
  for (const Target target : all()) EXPECT_FALSE(logged(target, "new incarnation"));
  expect_nothing_lost();
  expect_equal_states();
}

TEST_F(Secrets, OnlyTheOwnerCanReadThem) {
  buy(5);
  checkpoint();
  ASSERT_EQ(run({"backup", scratch_ / "saved"}).code, 0);
  for (const fs::path& folder :
       {cluster_.data_folder({0, 0}), scratch_ / "cluster/marks", scratch_ / "saved"}) {
    constexpr fs::perms kShared = fs::perms::group_all | fs::perms::others_all;
    EXPECT_EQ(fs::status(folder).permissions() & kShared, fs::perms::none) << folder;
    for (const auto& entry : fs::recursive_directory_iterator(folder)) {
      std::error_code gone;
      if (entry.file_size(gone) == 0 || entry.path().filename() == "marks-folder") continue;
      const fs::perms mode = entry.status(gone).permissions();
      EXPECT_TRUE(gone || (mode & kShared) == fs::perms::none) << entry.path();
    }
  }
}

TEST_F(Secrets, AReplicaWithAnotherServiceKeyDoesNotStartEvenOnAnEmptyDisk) {
  buy(1);
  const Target target = follower();
  config::Keys keys = cluster_.keys();
  keys.service = config::generate_keys().service;
  config::save_keys(keys, scratch_ / "other");
  for (const bool wiped : {false, true}) {
    wiped ? cluster_.wipe(target) : cluster_.kill(target);
    const Ran ran = run(
        {"serve", "-g", "0", "-r", std::to_string(target.replica), "--keys", scratch_ / "other"});
    EXPECT_EQ(ran.code, 1);
    EXPECT_TRUE(mentions(ran.output, "service.key is not the one")) << ran.output;
  }
}

}  // namespace
}  // namespace tessera
