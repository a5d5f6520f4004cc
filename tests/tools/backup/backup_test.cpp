// Backup, verification, restore and the log dump, through the program and against real replicas.
#include <atomic>
#include <boost/json/parse.hpp>
#include <fstream>

#include "host/server/leased_ports.h"
#include "host/server/rig.h"
#include "tessera/host/config/layout.h"
#include "tessera/host/rocks/files.h"
#include "tessera/tickets/json/fields.h"
#include "tessera/tools/backup/contents.h"

namespace tessera {
namespace {

namespace fs = std::filesystem;

void flip_bit(const fs::path& file, uint64_t offset) {
  Bytes byte = state::read_at(file, offset, 1);
  byte[0] ^= 1;
  state::write_at(file, offset, byte);
}

#define EXPECT_RAN(ran, expected_code, part)                     \
  do {                                                           \
    const Ran result = (ran);                                    \
    EXPECT_EQ(result.code, expected_code) << result.output;      \
    EXPECT_TRUE(mentions(result.output, part)) << result.output; \
  } while (false)

class Backup : public Sale {
 protected:
  ~Backup() override { cluster_down(restored_); }

  void back_up() { EXPECT_RAN(run({"backup", saved_}), 0, "Wrote and verified"); }

  void restore_and_start() {
    EXPECT_RAN(run_tessera({"restore", saved_, restored_, "--replicas", "3", "--set",
                            "log_bytes=16777216"}),
               0, "Restored");
    move_to_leased_ports(restored_, restored_ports_);
    EXPECT_RAN(run_tessera({"cluster", "up", restored_}), 0, "ready");
  }

  client::Options restored(KeyKind role = KeyKind::kSale) {
    return client::load_options(config::cluster_file_in(restored_), role);
  }

  fs::path largest_file() {
    fs::path largest;
    for (const auto& entry : fs::directory_iterator(saved_ / "g0")) {
      if (largest.empty() || entry.file_size() > fs::file_size(largest)) largest = entry.path();
    }
    return largest;
  }

  void expect_no_leftovers() {
    for (const auto& entry : fs::directory_iterator(saved_.parent_path())) {
      EXPECT_FALSE(mentions(entry.path(), "unfinished")) << entry.path();
    }
  }

  fs::path saved_ = scratch_ / "saved";
  fs::path restored_ = scratch_ / "restored";
  cluster::PortLeases restored_ports_;
};

TEST_F(Backup, ARestoredClusterHasEveryOrderResultAndHold) {
  cluster_.add_group();
  cluster_.wait_ready();
  const api::EventId other = create("other", 1);
  buy(200, 10'000);
  const auto held = result_of<api::Held>(web_.call({other, api::HoldBest{.buyer = 1, .count = 2}}));
  back_up();
  for (const Target target : cluster_.admin().all_targets()) cluster_.kill(target);
  EXPECT_RAN(run_tessera({"verify-backup", saved_}), 0, "is intact");
  restore_and_start();

  expect_nothing_lost(config::cluster_file_in(restored_));
  client::Client web(restored());
  EXPECT_EQ(result_of<api::Purchased>(web.call({other, api::Purchase{held.hold}})).total,
            held.total);
  const client::Reply next = web.call({event_, api::HoldBest{.buyer = 1000, .count = 1}});
  EXPECT_GT(next.stamp.position, bought_.back().reply.stamp.position);
  EXPECT_GT(
      result_of<api::Purchased>(web.call({event_, api::Purchase{result_of<api::Held>(next).hold}}))
          .order,
      201);
  client::Client staff(restored(KeyKind::kOperator));
  const auto third =
      result_of<api::EventEntry>(staff.create_event({"third", api::grid_manifest(1, 1, 1)}));
  EXPECT_GT(third.event >> 16, other >> 16);

  EXPECT_RAN(cluster_down(restored_), 0, "Stopped");
  EXPECT_RAN(run_tessera({"cluster", "up", restored_}), 0, "ready");
  expect_nothing_lost(config::cluster_file_in(restored_));
}

TEST_F(Backup, TwoRestoresOfOneBackupGiveOutNothingThatWasGivenBefore) {
  back_up();
  std::vector<api::HoldId> holds;
  std::array<uint64_t, 4> before{};
  const auto sell = [&](const fs::path& cluster_file) {
    client::Client staff(client::load_options(cluster_file, KeyKind::kOperator));
    const auto held = result_of<api::Held>(staff.call({event_, api::HoldBest{1, 1}}));
    for (const api::HoldId lost : holds) {
      EXPECT_TRUE(staff.call({event_, api::Purchase{lost}}).is(api::Status::kUnknownHold));
    }
    holds.push_back(held.hold);
    const client::Reply bought = staff.call({event_, api::Purchase{held.hold}});
    const std::array<uint64_t, 4> given{
        bought.stamp.position, result_of<api::Purchased>(bought).order,
        result_of<api::SeatMap>(staff.call({event_, api::ReadSeatMap{}})).cursor,
        result_of<api::EventEntry>(staff.create_event({"next", api::grid_manifest(1, 1, 1)}))
            .event};
    for (size_t i = 0; i < given.size(); ++i)
      EXPECT_GT(given[i], before[i] + 100 * (holds.size() - 1)) << i;
    before = given;
  };
  sell(cluster_.config_file());
  for (int round = 0; round < 2; ++round) {
    restore_and_start();
    sell(config::cluster_file_in(restored_));
    EXPECT_RAN(cluster_down(restored_), 0, "Stopped");
    fs::remove_all(restored_);
  }
}

TEST_F(Backup, UnderLoadWithACutOffLeaderItCoversAllThatWasConfirmed) {
  buy(20);
  inject(leader(), admin::kIsolated);
  buy(20);
  std::atomic<size_t> holds = 0;
  std::jthread load([&](const std::stop_token& stop) {
    for (uint64_t buyer = 1000; !stop.stop_requested(); ++buyer) {
      web_.call({event_, api::HoldBest{.buyer = buyer, .count = 1}, Bytes(1000)});
      ++holds;
    }
  });
  const size_t holds_before = holds;
  back_up();
  EXPECT_GT(holds, holds_before);
  load = {};
  restore_and_start();
  expect_nothing_lost(config::cluster_file_in(restored_));
}

TEST_F(Backup, WithoutAMajorityItFailsAndLeavesNothing) {
  buy(1);
  for (const ReplicaId id : {0, 1, 2}) cluster_.kill({0, id});
  EXPECT_RAN(run({"backup", saved_}), 1, "group 0 does not answer");
  EXPECT_FALSE(fs::exists(saved_));
  expect_no_leftovers();
}

TEST_F(Backup, ItPassesOverAReplicaThatRefuses) {
  buy(5);
  const Target head = leader();
  for (const Target target : all()) {
    if (target == head) continue;
    while (cluster_.admin().call(target, admin::OpenBackup{}, 30s).value) {
    }
  }
  EXPECT_RAN(run({"backup", saved_}), 0, "too many backups");
  EXPECT_RAN(run_tessera({"verify-backup", saved_}), 0, "is intact");
}

TEST_F(Backup, AReplicaRefusesReadsOutsideItsFiles) {
  admin::Client& admin = cluster_.admin();
  const Target source = follower();
  const auto opened = value_of(admin.call(source, admin::OpenBackup{}, 30s).value);
  const auto error_of = [&](const admin::ReadBackup& read) {
    return admin.call(source, read, 30s).error;
  };
  EXPECT_EQ(error_of({opened.id, 0, 0, 1}), "");
  EXPECT_EQ(error_of({opened.id, 1000, 0, 1}), "no such file");
  EXPECT_TRUE(mentions(error_of({opened.id, 0, UINT64_MAX, 2}), "outside the file"));
  EXPECT_TRUE(mentions(error_of({opened.id, {}, opened.listing_bytes, 1}), "outside the file"));
  value_of(admin.call(source, admin::CloseBackup{opened.id}, 30s).value);
  EXPECT_TRUE(mentions(error_of({opened.id, 0, 0, 1}), "closed the backup"));
}

TEST_F(Backup, DamageIsNamedAndNeverRestored) {
  buy(20);
  back_up();
  const auto expect_refused = [&](const std::string& cause) {
    EXPECT_RAN(run_tessera({"verify-backup", saved_}), 1, cause);
    EXPECT_RAN(run_tessera({"restore", saved_, restored_}), 1, cause);
    EXPECT_FALSE(fs::exists(restored_));
    expect_no_leftovers();
  };
  const fs::path file = largest_file();
  flip_bit(file, 100);
  expect_refused(file.string() + " is damaged: its checksum is wrong");

  // As if the damage had come from the replica, before the checksum was taken.
  backup::Contents contents = backup::read_contents(saved_);
  backup::SavedGroup& group = contents.groups[0];
  for (size_t i = 0; i < group.digests.size(); ++i) {
    const SnapshotFile& listed = group.snapshot.files[i];
    group.digests[i] = backup::scan_file(saved_ / "g0" / listed.name, listed.size);
  }
  backup::write_contents(saved_, contents);
  expect_refused("the checkpoint of group 0 is damaged");

  fs::resize_file(file, 10);
  expect_refused("it has 10 bytes");
  fs::remove(file);
  expect_refused(file.string() + " is missing");
  flip_bit(saved_ / "contents", 30);
  expect_refused("contents is damaged");
  fs::remove(saved_ / "contents");
  expect_refused("is not a finished backup");
}

TEST_F(Backup, NothingIsOverwrittenAndGroupsMustMatch) {
  back_up();
  EXPECT_EQ(fs::status(saved_).permissions(), fs::perms::owner_all);
  EXPECT_RAN(run({"backup", saved_}), 1, "never overwritten");
  EXPECT_RAN(run_tessera({"restore", saved_, cluster_.config_file().parent_path()}), 1,
             "never overwritten");
  EXPECT_RAN(run_tessera({"restore", saved_, restored_, "--groups", "2"}), 1,
             "has 1 groups, not 2");
}

TEST_F(Backup, TheLogDumpShowsEveryPurchaseAndReportsDamage) {
  buy(10);
  expect_equal_states();
  const fs::path data = cluster_.data_folder(follower());
  const std::vector<std::string> dump{"dump-log", data, "--marks", data.parent_path() / "marks"};
  EXPECT_RAN(run_tessera(dump), 1, "in use");
  for (const Target target : all()) cluster_.stop(target);

  const Ran ran = run_tessera(dump);
  ASSERT_EQ(ran.code, 0) << ran.output;
  std::map<std::string, std::string> references;
  std::istringstream lines(ran.output);
  for (std::string text; std::getline(lines, text);) {
    json::Object line = boost::json::parse(text).as_object();
    if (line["command"] != "purchase") continue;
    references[line["position"].as_string().c_str()] = line["fields"].at("reference").as_string();
  }
  for (const auto& [request, reply] : bought_) {
    EXPECT_EQ(references[std::to_string(reply.stamp.position)],
              std::get<api::Purchase>(request.command).reference);
  }

  flip_bit(data / "segments/0000.seg", 4 * kKiB + 30);
  EXPECT_RAN(run_tessera(dump), 1, "0000.seg, byte 4096");
  EXPECT_RAN(run_tessera({"dump-log", saved_}), 1, "not a replica's data directory");
}

}  // namespace
}  // namespace tessera
