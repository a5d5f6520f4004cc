// Power cuts, and disks that are empty, old, damaged, slow, stuck or full.
#include <fstream>

#include "host/server/state_directory.h"
#include "system/faults/rig.h"
#include "tessera/host/storage/data_directory.h"
#include "tessera/host/storage/mark.h"
#include "tessera/host/storage/real_disk.h"

namespace tessera::faults {
namespace {

namespace fs = std::filesystem;

class Disks : public Rig {
 protected:
  // Flips a bit in each of B's files in that folder that has the extension and is long enough.
  size_t flip_bits(const char* folder, const std::optional<fs::path>& extension, size_t offset) {
    size_t flipped = 0;
    for (const auto& entry :
         fs::recursive_directory_iterator(cluster->data_folder({0, b}) / folder)) {
      if (!entry.is_regular_file() || entry.file_size() <= offset) continue;
      if (extension && entry.path().extension() != *extension) continue;
      std::fstream file(entry.path(), std::ios::in | std::ios::out | std::ios::binary);
      const int byte = file.seekg(static_cast<std::streamoff>(offset)).get();
      file.seekp(static_cast<std::streamoff>(offset)).put(static_cast<char>(byte ^ 1));
      ++flipped;
    }
    return flipped;
  }

  void expect_b_to_rejoin_before_it_leads() {
    restart({b});
    expect_b_to_have_rejoined();
  }

  void expect_b_to_have_rejoined() {
    EXPECT_EQ(status(b).host.rejoins, 1);
    steer_to(b);
    EXPECT_EQ(report(b).role, Role::kLeader);
    expect_the_seats_sold();
  }
};

TEST_F(Disks, PowerCutOnAllFiveAndOnlyThreeComeBack) {
  start();
  buy_the_seats();
  without_a_majority([&] {
    inject(all, {.sync_delay_ms = 1000});
    until("unsynced writes", [&] {
      const replica::Report now = report(c);
      return now.last > now.synced;
    });
    power_cut(all);
    restart({c, d, e});
  });
  expect_the_seats_sold();
  for (const ReplicaId id : {c, d, e}) EXPECT_EQ(status(id).host.rejoins, 0);
}

TEST_F(Disks, ABitFlippedMidLog) {
  start();
  buy_the_seats();
  cluster->stop({0, b});
  ASSERT_GT(flip_bits("segments", {}, 40 * kKiB + 30), 0);
  expect_b_to_rejoin_before_it_leads();
}

TEST_F(Disks, ABitFlippedInACheckpoint) {
  start();
  buy_the_seats();
  value_of(admin->call({0, b}, admin::Checkpoint{}, 30s).value);
  cluster->stop({0, b});
  ASSERT_GT(flip_bits("state", ".sst", 100), 0);
  restart({b});
  // Its log is sound, so it keeps its vote until it knows that it can be spared.
  until("its rejoining", [&] {
    const std::optional<admin::Status> now = admin->call({0, b}, admin::GetStatus{}).value;
    if (!now || now->host.rejoins > 0) return now.has_value();
    EXPECT_FALSE(now->report.ready);
    EXPECT_EQ(now->report.applied, Index{});
    return false;
  });
  expect_b_to_have_rejoined();
}

// tests/host/rocks and tests/host/storage strike at each step by count. Here it is by the clock.
TEST_F(Disks, PowerCutsAllThroughCheckpointAndTrim) {
  start();
  const Instant began = net::now();
  value_of(admin->call({0, b}, admin::Checkpoint{}, 30s).value);
  const Duration whole = net::now() - began;
  constexpr int kSteps = 10;
  int cut_short = 0;
  for (int step = 0; step <= kSteps + 2; ++step) {
    const bool done =
        admin->call({0, b}, admin::Checkpoint{}, 1ms + whole * step / kSteps).value.has_value();
    power_cut({b});
    cut_short += done ? 0 : 1;
    restart({b});
    EXPECT_EQ(status(b).host.rejoins, 0);
    await_ready({b});
  }
  EXPECT_GT(cut_short, 0);
}

TEST_F(Disks, ASlowFollowersTailIsOverwrittenAndThenItLosesPower) {
  start();
  inject({c, d, e}, {.deaf_to = set_of({a, b})});
  inject({b}, {.deaf_to = set_of({c, d, e}), .sync_delay_ms = 700});
  inject({a}, {.deaf_to = set_of({c, d, e})});
  const ReplicaId leader = await_leader_among({c, d, e});
  const replica::Report stale = report(b);
  ASSERT_GT(stale.last, stale.commit);
  buy_the_seats();

  inject({b}, {.deaf_to = only(a), .sync_delay_ms = 700});
  inject({c, d, e}, {.deaf_to = only(a)});
  until("a new tail that is not synced", [&] {
    const replica::Report now = report(b);
    return now.term > stale.term && now.last > stale.last && now.last > now.synced;
  });
  power_cut({b});
  restart({b});
  await_ready({b});
  power_cut({a, leader});
  expect_the_seats_sold();
}

TEST_F(Disks, OnlyTheLeadersDiskHangs) {
  start();
  inject({a}, {.disk_hung = true});
  const Index bought = buy_the_seats();
  await_leader_among({b, c, d, e});
  EXPECT_LT(report(a).synced, bought);
  expect_the_seats_sold();
}

TEST_F(Disks, TheLeaderIsKilledWhileEverySyncIsSlow) {
  constexpr Duration kSyncDelay = 300ms;
  setup.settings.copies = Copies::kMajority;
  traffic.rate_per_s = 200;
  start();
  for (int round = 0; round < 3; ++round) {
    client::Client web(client_options());
    const auto hold_with_payload = [&](size_t bytes = 1000) {
      client::Request request = hold_of_the_seats(1);
      request.payload.resize(bytes);
      return request;
    };
    inject(all, {.sync_delay_ms = kSyncDelay / 1ms});
    const Instant slowed = net::now();
    web.call(hold_with_payload(4000));  // Too large for a mark to carry, so the syncs take turns.
    ASSERT_GT(net::now() - slowed, 2 * kSyncDelay);
    wait(1s);

    // Each goes in a body of its own, and some of those name the leader as a keeper.
    const Term term = report(a).term;
    const Instant struck = net::now();
    power_cut({a});
    std::vector<std::future<client::Cause>> calls;
    for (int i = 0; i < 5; ++i, wait(6ms)) {
      calls.push_back(
          std::async(std::launch::async, [&] { return web.call(hold_with_payload()).cause; }));
    }
    for (auto& call : calls) EXPECT_EQ(call.get(), client::Cause::kAnswered);
    const Duration resumed = net::now() - struck;
    print_figure("from the kill to the last of five answers", resumed);
    EXPECT_LE(resumed / 1ms, kResumeLimit / 1ms);
    EXPECT_EQ(report(b).term, next(term));

    heal({b, c, d, e});
    restart({a});
    cast();
    wait(500ms);
  }
}

TEST_F(Disks, TheLeadersDiskFillsUp) {
  start();
  inject({a}, {.disk_full = true});
  EXPECT_EQ(cluster->await_exit({0, a}), 1);
  EXPECT_TRUE(mentions(config::read_text(cluster->log_file({0, a})), "the disk is full"));
  buy_the_seats();
}

// Of A, B and C, only C has seen the seats sold.
class LoneWitness : public Rig {
 protected:
  void sell_on_c_d_and_e() {
    inject({a, b}, admin::kIsolated);  // Or their sockets would keep what comes during the pause.
    pause({a, b});
    bought_ = buy_the_seats();
  }

  void swap_majorities(const std::function<void()>& while_c_is_down) {
    power_cut({c});
    inject({d, e}, admin::kIsolated);
    pause({d, e});
    while_c_is_down();
    resume({a, b});
    for (const ReplicaId id : {a, b}) ASSERT_LT(report(id).last, bought_);
    restart({c});
    heal({a, b});
  }

  void expect_no_answer_until_d_and_e_are_back(const std::function<void()>& while_c_is_down) {
    without_a_majority([&] {
      swap_majorities(while_c_is_down);
      EXPECT_EQ(status(c).host.rejoins, 1);
      expect_no_answer_then_bring_back_d_and_e();
    });
    expect_the_seats_sold();
  }

  void expect_no_answer_then_bring_back_d_and_e() {
    const client::Reply second_sale = call(hold_of_the_seats(2), 1500ms);
    EXPECT_EQ(second_sale.get<api::Held>(), nullptr) << "the purchase is lost";
    EXPECT_EQ(call({event, api::ReadAvailability{}}, 1500ms).cause, client::Cause::kTimedOut);
    for (const ReplicaId id : {a, b, c}) EXPECT_NE(report(id).role, Role::kLeader);
    resume({d, e});
    heal({d, e});
  }

  // What C has in the cluster's folder, relative to it.
  std::vector<fs::path> files_of_c() {
    std::vector<fs::path> files{cluster->data_folder({0, c}).filename()};
    const fs::path mark = storage::mark_file("marks", {cluster->config().id, 0, c});
    if (fs::exists(setup.folder / mark)) files.push_back(mark);
    return files;
  }

  // Returns the copies' folder.
  fs::path copy_the_files_of_c() {
    fs::path copy = scratch / "copy";
    fs::create_directories(copy / "marks");
    cluster->stop({0, c});
    for (const fs::path& name : files_of_c()) {
      fs::copy(setup.folder / name, copy / name, fs::copy_options::recursive);
    }
    restart({c});
    await_ready(all);
    return copy;
  }

  // A mark that is among them stays the same file.
  void copy_over_the_files_of_c(const fs::path& copy) {
    fs::remove_all(cluster->data_folder({0, c}));
    fs::copy(copy, setup.folder,
             fs::copy_options::recursive | fs::copy_options::overwrite_existing);
  }

 private:
  Index bought_{};
};

TEST_F(LoneWitness, AfterAPowerCutItStillKnows) {
  start();
  sell_on_c_d_and_e();
  without_a_majority([&] { swap_majorities([] {}); });
  expect_the_seats_sold();
}

TEST_F(LoneWitness, WithAnEmptyDiskItDoesNotVote) {
  start();
  sell_on_c_d_and_e();
  expect_no_answer_until_d_and_e_are_back([&] { cluster->wipe({0, c}); });
}

TEST_F(LoneWitness, WithAnEarlierCopyOfItsDiskItDoesNotVote) {
  start();
  const fs::path folder = cluster->data_folder({0, c});
  cluster->stop({0, c});
  fs::copy(folder, scratch / "copy", fs::copy_options::recursive);
  restart({c});
  await_ready(all);
  sell_on_c_d_and_e();
  expect_no_answer_until_d_and_e_are_back([&] {
    fs::remove_all(folder);
    fs::rename(scratch / "copy", folder);
  });
}

// By default the mark is not in the folder at all, so no way of restoring that can hide its age.
TEST_F(LoneWitness, WithItsWholeFolderRolledBackItDoesNotVote) {
  if (!use_state_directory(scratch / "state")) GTEST_SKIP() << "this machine has no lasting disk";
  setup.default_marks = true;
  start();
  EXPECT_EQ(files_of_c().size(), 1);
  const fs::path copy = copy_the_files_of_c();
  sell_on_c_d_and_e();
  expect_no_answer_until_d_and_e_are_back([&] { copy_over_the_files_of_c(copy); });
}

TEST_F(LoneWitness, WithItsDataAndItsMarkFromABackupItDoesNotVote) {
  start();
  const fs::path copy = copy_the_files_of_c();
  ASSERT_EQ(files_of_c().size(), 2);
  sell_on_c_d_and_e();
  expect_no_answer_until_d_and_e_are_back([&] {
    for (const fs::path& name : files_of_c()) fs::remove_all(setup.folder / name);
    fs::copy(copy, setup.folder, fs::copy_options::recursive);
  });
}

TEST_F(LoneWitness, WithABackupCopiedOverItsDataAndItsMarkItDoesNotVote) {
  storage::RealDisk disk;
  const auto probe = disk.create(scratch / "probe");
  probe->reserve();
  if (!probe->birth().has_reserve) GTEST_SKIP() << "this file system reserves no space";
  start();
  const fs::path copy = copy_the_files_of_c();
  ASSERT_EQ(files_of_c().size(), 2);
  sell_on_c_d_and_e();
  expect_no_answer_until_d_and_e_are_back([&] { copy_over_the_files_of_c(copy); });
}

TEST_F(LoneWitness, WithItsFoundingDirectoryOnANewMachineItDoesNotVote) {
  start();
  ASSERT_EQ(files_of_c().size(), 2);
  sell_on_c_d_and_e();
  without_a_majority([&] {
    swap_majorities([&] {
      for (const fs::path& name : files_of_c()) fs::remove_all(setup.folder / name);
      storage::RealDisk disk;
      storage::found(disk, cluster->data_folder({0, c}), {cluster->config().id, 0, c});
    });
    expect_no_answer_then_bring_back_d_and_e();
  });
  EXPECT_EQ(status(c).host.rejoins, 1);
  expect_the_seats_sold();
}

}  // namespace
}  // namespace tessera::faults
