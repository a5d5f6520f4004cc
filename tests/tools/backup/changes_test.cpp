// Backups during which the cluster changes, against real replicas.
#include <future>

#include "host/server/leased_ports.h"
#include "host/server/rig.h"
#include "tessera/host/config/layout.h"
#include "tessera/tools/backup/keeping.h"
#include "tessera/tools/backup/take.h"

namespace tessera {
namespace {

namespace fs = std::filesystem;
using api::Status;

class BackupAmidChanges : public testing::Test {
 protected:
  BackupAmidChanges() { cluster_.wait_ready(); }
  ~BackupAmidChanges() override { cluster_down(restored_); }

  static client::Options staff_of(const fs::path& folder) {
    return client::load_options(config::cluster_file_in(folder), KeyKind::kOperator);
  }

  static api::EventId create(client::Client& staff, std::string name, GroupId group) {
    return result_of<api::EventEntry>(
               staff.create_event(
                   {std::move(name), api::grid_manifest(1, 1, 5), 0, group, /*timeout=*/30s}))
        .event;
  }
  static api::EventEntry entry_of(client::Client& staff, api::EventId event) {
    return result_of<api::EventPage>(staff.call({.command = api::ListEvents{event - 1}}))
        .events.at(0);
  }
  static bool sells(client::Client& staff, api::EventId event) {
    return staff.call({event, api::HoldBest{1, 1}}).get<api::Held>() != nullptr;
  }
  void archive(api::EventId event) {
    ASSERT_EQ(staff_.archive_event(event, {.force = true}).outcome, client::Outcome::kDone);
  }
  static void run(const fs::path& folder, std::vector<std::string> words) {
    words.insert(words.end(), {"--config", config::cluster_file_in(folder)});
    const Ran ran = run_tessera(std::move(words));
    ASSERT_EQ(ran.code, 0) << ran.output;
  }

  // `change` runs once all groups but the catalogue's have been copied: the replica that the backup
  // tries first refuses, and is then let go on.
  void back_up(const std::function<void()>& change) {
    admin::Client& admin = cluster_.admin();
    std::vector<std::pair<Target, uint64_t>> open;
    for (const Target target : admin.targets(0)) {
      while (const auto opened = admin.call(target, admin::OpenBackup{}, 30s).value)
        open.emplace_back(target, opened->id);
    }
    bool changed = false;
    backup::take(staff_of(folder_), saved_, [&](const std::string& warning) {
      if (!mentions(warning, "of group 0") || std::exchange(changed, true)) return;
      for (const auto& [target, id] : open) cluster_.admin().call(target, admin::CloseBackup{id});
      change();
    });
    ASSERT_TRUE(changed);
  }

  client::Client& restore(std::vector<std::string> flags = {}) {
    flags.insert(flags.begin(), {"restore", saved_, restored_, "--replicas", "1", "--set",
                                 "log_bytes=16777216", "--set", "warm_bytes=0"});
    const Ran restored = run_tessera(flags);
    EXPECT_EQ(restored.code, 0) << restored.output;
    move_to_leased_ports(restored_, restored_ports_);
    const Ran started = run_tessera({"cluster", "up", restored_});
    EXPECT_EQ(started.code, 0) << started.output;
    return successor_.emplace(staff_of(restored_));
  }

  Scratch scratch_;
  fs::path folder_ = scratch_ / "cluster";
  fs::path saved_ = scratch_ / "saved";
  fs::path restored_ = scratch_ / "restored";
  cluster::PortLeases restored_ports_;
  cluster::LocalCluster cluster_{
      {.folder = folder_,
       .program = TESSERA_PROGRAM,
       .groups = 3,
       .replicas = 3,
       .settings = {.warm_bytes = 0, .priority = 0, .log_bytes = 16 * kMiB}}};
  client::Client staff_{staff_of(folder_)};
  std::optional<client::Client> successor_;
};

TEST_F(BackupAmidChanges, AnEventIsRestoredEitherLiveOrArchived) {
  const api::EventId ended = create(staff_, "ended", 1);
  const api::EventId replaced = create(staff_, "replaced", 1);
  const api::EventId half_ended = create(staff_, "half ended", 1);
  ASSERT_TRUE(staff_.call({half_ended, api::Archive{.force = true}}).is(Status::kOk));
  api::EventId replacement = 0;
  api::EventId brief = 0;
  back_up([&] {
    archive(ended);
    archive(replaced);
    replacement = create(staff_, "replaced", 0);
    archive(brief = create(staff_, "brief", 2));
  });

  client::Client& staff = restore();
  for (const api::EventId live : {ended, replacement}) {
    EXPECT_FALSE(entry_of(staff, live).retired) << live;
    EXPECT_TRUE(sells(staff, live)) << live;
  }
  EXPECT_EQ(create(staff, "ended", 1), ended);
  for (const api::EventId gone : {replaced, half_ended, brief}) {
    EXPECT_TRUE(entry_of(staff, gone).retired) << gone;
    EXPECT_TRUE(staff.call({gone, api::HoldBest{1, 1}}).is(Status::kEventArchived)) << gone;
  }
}

TEST_F(BackupAmidChanges, AnEventThatSellsIsKeptThoughItHasLostItsName) {
  const api::EventId first = create(staff_, "gala", 1);
  // As an earlier release's restore could leave it.
  ASSERT_TRUE(staff_.call({.command = api::RetireEvent{first}}).is(Status::kOk));
  const api::EventId second = create(staff_, "gala", 2);
  const auto held = result_of<api::Held>(staff_.call({first, api::HoldBest{2, 1}}));
  const auto sold = result_of<api::Purchased>(staff_.call({first, api::Purchase{held.hold}}));
  back_up([] {});

  client::Client& staff = restore();
  EXPECT_EQ(staff.call({first, api::ReadOrder{sold.order}}).outcome, client::Outcome::kDone);
  EXPECT_EQ(result_of<api::EventEntry>(staff.call({.command = api::FindEvent{"gala"}})).event,
            second);
}

TEST_F(BackupAmidChanges, TheCatalogueNamesTheGroupThatHasAnEvent) {
  const api::EventId gala = create(staff_, "gala", 2);
  api::EventId late = 0;
  back_up([&] {
    late = create(staff_, "late", 2);
    for (const char* name : {"gala", "late"}) run(folder_, {"event", "move", name, "--to", "1"});
    ASSERT_TRUE(eventually([&] {
      return entry_of(staff_, gala).group() == 1 && entry_of(staff_, late).group() == 1;
    }));
  });

  client::Client& staff = restore();
  EXPECT_EQ(create(staff, "late", 2), late);
  for (const api::EventId event : {gala, late}) {
    EXPECT_EQ(result_of<api::Placement>(staff.call({event, api::ReadPlacement{}})).group, 2);
    EXPECT_EQ(entry_of(staff, event).group(), 2);
  }
  run(restored_, {"event", "move", "gala", "--to", "0"});
  EXPECT_TRUE(eventually([&] { return entry_of(staff, gala).group() == 0; }));
}

TEST_F(BackupAmidChanges, AnEventThatIsListedButMissingOutlastsItsGroup) {
  api::EventId late = 0;
  back_up([&] {
    late = create(staff_, "late", 2);
    run(folder_, {"event", "move", "late", "--to", "1"});
    ASSERT_TRUE(eventually([&] { return entry_of(staff_, late).group() == 1; }));
  });

  client::Client& staff = restore();
  run(restored_, {"group", "retire", "2"});
  EXPECT_FALSE(entry_of(staff, late).retired);
  EXPECT_EQ(create(staff, "late", 0), late);
  EXPECT_TRUE(sells(staff, late));
  run(restored_, {"backup", scratch_ / "again"});
}

TEST_F(BackupAmidChanges, AGroupThatRetiresMeanwhileIsRestoredOpen) {
  back_up([&] {
    // The command would wait for the backup.
    const api::EventId group = api::group_scope(2);
    ASSERT_TRUE(
        staff_.call({group, api::SetGroupState{api::GroupState::kRetiring}}).is(Status::kOk));
    ASSERT_TRUE(eventually([&] {
      return result_of<api::Located>(staff_.call({group, api::Locate{}})).state ==
             api::GroupState::kRetired;
    }));
    config::edit_cluster(config::cluster_file_in(folder_),
                         [](config::Cluster& file) { file.groups.at(2) = {.retired = true}; });
    // So the backup has had time to see the new cluster file too.
    ASSERT_TRUE(eventually([&] {
      return staff_.call({api::group_scope(2), api::Locate{}}).is(Status::kGroupClosed);
    }));
  });
  client::Client& staff = restore();
  EXPECT_TRUE(sells(staff, create(staff, "gala", 2)));
}

TEST_F(BackupAmidChanges, TheRetirementOfAnEmptyGroupWaitsForIt) {
  std::future<void> retirement;
  back_up([&] {
    retirement = std::async(std::launch::async, [&] { run(folder_, {"group", "retire", "2"}); });
    EXPECT_EQ(retirement.wait_for(3s), std::future_status::timeout);
  });
  retirement.get();
  for (const char* replica : {"g2-r0", "g2-r1", "g2-r2"})
    EXPECT_FALSE(fs::exists(folder_ / replica / "state")) << replica;
}

TEST_F(BackupAmidChanges, ARetirementOutwaitsOneThatHasDied) {
  ASSERT_TRUE(staff_.call({api::group_scope(2), api::KeepForBackup{1, 4000}}).is(Status::kOk));
  run(folder_, {"group", "retire", "2"});
  EXPECT_FALSE(fs::exists(folder_ / "g2-r0/state"));
}

TEST_F(BackupAmidChanges, ItFailsIfAGroupIsAddedMeanwhile) {
  try {
    back_up([&] {
      const GroupId added = cluster_.add_group();
      cluster_.wait_ready();
      create(staff_, "gala", added);
      run(folder_, {"event", "move", "gala", "--to", "0"});
    });
    ADD_FAILURE() << "it succeeded";
  } catch (const std::runtime_error& error) {
    EXPECT_TRUE(mentions(error.what(), "lacks the cluster's group 3")) << error.what();
  }
  EXPECT_FALSE(fs::exists(saved_));
}

TEST_F(BackupAmidChanges, AFrozenCopyDoesNotStandInForAGroupThatTheFileLacks) {
  const api::EventId gala = create(staff_, "gala", 1);
  // As a backup that was killed leaves it.
  ASSERT_TRUE(staff_.call({api::group_scope(1), api::KeepForBackup{1, 600'000}}).is(Status::kOk));
  run(folder_, {"event", "move", "gala", "--to", "2"});
  ASSERT_TRUE(sells(staff_, gala));
  client::Options old = staff_of(folder_);
  old.cluster.groups.pop_back();
  old.cluster_file.clear();
  EXPECT_THROW(backup::take(old, saved_, [](const std::string&) {}), std::runtime_error);
  EXPECT_FALSE(fs::exists(saved_));
}

TEST_F(BackupAmidChanges, OneThatLacksAGroupIsRestoredOnlyIfTheLossIsAccepted) {
  const api::EventId kept = create(staff_, "kept", 1);
  const api::EventId lost = create(staff_, "lost", 2);
  const api::EventId emigrant = create(staff_, "emigrant", 2);
  run(folder_, {"event", "move", "emigrant", "--to", "1"});
  // As an earlier release took it, with an old cluster file.
  backup::Contents contents = backup::take(staff_of(folder_), saved_, [](const std::string&) {});
  contents.groups.pop_back();
  backup::write_contents(saved_, contents);
  for (const Ran& ran :
       {run_tessera({"verify-backup", saved_}), run_tessera({"restore", saved_, restored_})}) {
    EXPECT_EQ(ran.code, 1);
    EXPECT_TRUE(mentions(ran.output, "lacks the cluster's group 2")) << ran.output;
  }
  ASSERT_FALSE(fs::exists(restored_));

  client::Client& staff = restore({"--accept-loss"});
  EXPECT_TRUE(staff_of(restored_).cluster.groups.at(2).retired);
  EXPECT_TRUE(sells(staff, kept));
  EXPECT_TRUE(sells(staff, emigrant));
  EXPECT_TRUE(staff.call({lost, api::HoldBest{1, 1}}).is(Status::kEventArchived));
  EXPECT_GT(create(staff, "lost", 1), emigrant);
  run(restored_, {"backup", scratch_ / "again"});
}

TEST_F(BackupAmidChanges, AGroupSaysIfItHasNotKeptItsEventsAllTheTime) {
  backup::Keeping(staff_, {1, 2}).end();

  constexpr Duration kKeptFor = 500ms;
  backup::Keeping keeping(staff_, {1}, kKeptFor);
  for (const Target target : cluster_.admin().targets(1)) cluster_.pause(target);
  std::this_thread::sleep_for(2 * kKeptFor);
  for (const Target target : cluster_.admin().targets(1)) cluster_.resume(target);
  try {
    keeping.end();
    ADD_FAILURE() << "the lapse went unseen";
  } catch (const std::runtime_error& error) {
    EXPECT_TRUE(mentions(error.what(), "may lack an event")) << error.what();
  }
}

}  // namespace
}  // namespace tessera
