// Today's program on the files that each release wrote: five replicas' folders, and a backup.
#include <fmt/ranges.h>

#include <boost/json/parse.hpp>
#include <csignal>

#include "host/server/leased_ports.h"
#include "system/old_data/sample.h"
#include "tessera/host/admin/procedures.h"
#include "tessera/host/config/layout.h"
#include "tessera/host/storage/identity.h"
#include "tessera/host/storage/mark.h"
#include "tessera/host/storage/real_disk.h"
#include "tessera/tickets/json/fields.h"
#include "tessera/tools/cluster/founding.h"
#include "tessera/tools/cluster/ports.h"
#include "tessera/tools/cluster/replicas.h"

namespace tessera::old_data {
namespace {

namespace fs = std::filesystem;

// Each line, but for the stamp of the read itself.
json::Array lines_of(const std::string& output) {
  json::Array lines;
  std::istringstream in(output);
  for (std::string line; std::getline(in, line);) {
    if (line.starts_with("seen: ")) continue;  // An export's standard error.
    json::Object object = boost::json::parse(line).as_object();
    if (object.erase("position") > 0) object.erase("time");
    lines.push_back(object);
  }
  return lines;
}

// A later release may add fields.
bool has_all_of(const json::Value& now, const json::Value& then) {
  if (then.is_array() && now.is_array())
    return std::ranges::equal(now.get_array(), then.get_array(), has_all_of);
  if (!then.is_object() || !now.is_object()) return now == then;
  return std::ranges::all_of(then.get_object(), [&](const auto& field) {
    const json::Value* value = now.get_object().if_contains(field.key());
    return value != nullptr && has_all_of(*value, field.value());
  });
}

class OldData : public testing::TestWithParam<const char*> {
 protected:
  void SetUp() override {
    // A release's tests share its cluster ID, so none may find what another has learned.
    setenv("XDG_STATE_HOME", (scratch_ / "state").c_str(), 1);  // NOLINT(concurrency-mt-unsafe)
    ASSERT_NO_FATAL_FAILURE(unpack_release(GetParam(), scratch_));
    const std::ifstream file(scratch_ / kRecordFile);
    record_ = value_of(decode<Record>(bytes_of((std::ostringstream() << file.rdbuf()).str())));
  }

  // The ports of the time may be taken now. And an unpacked mark is a copy, which is not believed.
  // The original would be, as long as today's program finds its birth.
  void move_in() {
    config::Cluster config = config::load_cluster(config::cluster_file_in(folder_));
    config.groups = ports_.lease_groups(1, 5);
    config::save_cluster(config, config::cluster_file_in(folder_));
    storage::RealDisk disk;
    for (ReplicaId id = 0; id < 5; ++id) {
      const auto identity = value_of(storage::read_identity(disk, data_folder(id)));
      const fs::path file = storage::mark_file(folder_ / "marks", identity.owner);
      const storage::Mark mark = value_of(storage::Mark::open(disk, file, life_of(identity)));
      EXPECT_TRUE(mark.is_copy());
      const auto birth = value_of(decode<storage::Birth>(value_of(storage::read_wrapped(
          *disk.open(file), 2 * disk.block_bytes(), storage::Magic::kMark, disk.block_bytes()))));
      EXPECT_EQ(birth.inode == record_.inode && birth.time_ns == record_.birth_ns, id == 0);
      mark.write_anew(disk, file);
    }
  }

  [[nodiscard]] fs::path data_folder(ReplicaId id) const {
    return config::default_data_folder(config::cluster_file_in(folder_), 0, id);
  }

  void launch() {
    const fs::path file = config::cluster_file_in(folder_);
    admin_ = std::make_unique<admin::Client>(
        config::load_cluster(file),
        config::load_keys(config::default_key_folder(file), config::Holder::kOperator));
    replicas_.clear();
    for (const Target target : admin_->all_targets()) {
      cluster::Launch launch = cluster::serve_launch(folder_, target);
      launch.program = TESSERA_PROGRAM;
      launch.arguments.insert(launch.arguments.end(), {"--marks", folder_ / "marks"});
      replicas_.push_back(std::make_unique<cluster::Child>(launch));
    }
  }

  void start() {
    launch();
    cluster::wait_until_ready(*admin_, folder_, admin_->all_targets(), 60s, [&](Target target) {
      return replicas_[5 * target.group + target.replica]->running();
    });
  }

  void restore() {
    folder_ = scratch_ / "restored";
    const Ran ran = run_tessera({"restore", scratch_ / kBackupFolder, folder_, "--set",
                                 "log_bytes=16777216", "--set", "warm_bytes=0"});
    ASSERT_EQ(ran.code, 0) << ran.output;
    move_to_leased_ports(folder_, ports_);
    start();
  }

  static uint8_t first_format() {
    const std::string_view release = GetParam();
    if (release == "cd0e677") return 5;
    return release == "6748e4c" ? 4 : kOldestFormat;
  }

  void finish_the_upgrade() {
    EXPECT_EQ(admin::format_of(*admin_, 0, 60s), first_format());
    const Ran ran =
        run_tessera({"upgrade", "finish", "--config", config::cluster_file_in(folder_)});
    EXPECT_EQ(ran.code, 0) << ran.output;
    EXPECT_EQ(admin::format_of(*admin_, 0, 60s), kLogFormat);
  }

  void expect_equal_states() {
    EXPECT_TRUE(eventually([&] {
      const auto states = admin_->call_all(admin_->targets(0), admin::GetDigest{});
      return std::ranges::all_of(states, [&](const auto& state) {
        return state.value && states[0].value && encode(state.value) == encode(states[0].value);
      });
    }));
  }

  void expect_the_same_answers() {
    const fs::path file = config::cluster_file_in(folder_);
    for (auto [arguments, output] : record_.reads) {
      arguments.insert(arguments.end(), {"--config", file});
      const std::string now = run_tessera(arguments).output;
      // Refusals may be worded anew.
      if (mentions(output, "event_archived") && mentions(now, "event_archived")) continue;
      EXPECT_TRUE(has_all_of(lines_of(now), lines_of(output))) << now << output;
    }
    client::Client staff(client::load_options(file, KeyKind::kOperator));
    for (const Write& write : record_.writes) {
      client::Request request{write.event, value_of(decode<api::Command>(write.command)),
                              write.payload, write.id};
      SCOPED_TRACE(name_of(request.command));
      const client::Reply again = staff.call(request);
      EXPECT_EQ(encode(value_of(again.result)), write.result);
      EXPECT_EQ(again.stamp, write.stamp);
      if (const auto* held = again.get<api::Held>()) {
        EXPECT_FALSE(
            staff.call({write.event, api::ReadHold{held->hold}}).is(api::Status::kUnknownHold));
      }
      request.payload.push_back(1);
      EXPECT_TRUE(staff.call(request).is(api::Status::kIdReused));
    }
  }

  void expect_to_sell_on() {
    client::Client staff(
        client::load_options(config::cluster_file_in(folder_), KeyKind::kOperator));
    // The first write reserved a name, without the digest that today's client adds.
    const api::Manifest manifest = value_of(api::unpack(
        std::get<api::CreateEvent>(value_of(decode<api::Command>(record_.writes[1].command)))
            .packed_manifest));
    const client::Reply created =
        staff.create_event({.name = "first", .manifest = manifest, .id = record_.writes[0].id});
    EXPECT_EQ(created.stamp, record_.writes[0].stamp);
    const api::EventId event = result_of<api::EventEntry>(created).event;
    const auto held = result_of<api::Held>(staff.call({event, api::HoldBest{9, 2}}));
    EXPECT_GT(result_of<api::Purchased>(staff.call({event, api::Purchase{held.hold}})).order, 5);
    expect_equal_states();
  }

  Scratch scratch_;
  fs::path folder_ = scratch_ / kClusterFolder;
  Record record_;
  cluster::PortLeases ports_;
  std::unique_ptr<admin::Client> admin_;
  std::vector<std::unique_ptr<cluster::Child>> replicas_;
};

TEST_P(OldData, ReplicasOpenWholeAndAgree) {
  move_in();
  start();
  expect_equal_states();
  expect_the_same_answers();
  for (ReplicaId id = 0; id < 5; ++id) {
    const admin::Status status = value_of(admin_->call({0, id}, admin::GetStatus{}, 30s).value);
    EXPECT_EQ(status.host.rejoins + status.report.counters.snapshots_installed, 0);
    value_of(admin_->call({0, id}, admin::Checkpoint{}, 30s).value);
  }
  start();
  expect_the_same_answers();
  expect_to_sell_on();
}

TEST_P(OldData, ItsEventsMoveToANewGroupWhole) {
  move_in();
  const fs::path file = config::cluster_file_in(folder_);
  cluster::found_group(file, ports_.lease_group(3),
                       [](const config::Cluster& /*grown*/) { return first_format(); });
  start();
  const Ran ran = run_tessera({"group", "drain", "0", "--config", file});
  ASSERT_EQ(ran.code, 0) << ran.output;
  // These show the new group.
  std::erase_if(record_.reads, [](const auto& read) { return mentions(read.output, "\"group\""); });
  expect_the_same_answers();
  expect_to_sell_on();
}

TEST_P(OldData, ABackupIsRestoredWhole) {
  ASSERT_NO_FATAL_FAILURE(restore());
  expect_the_same_answers();
  expect_to_sell_on();
}

TEST_P(OldData, ReplicasSwitchAndStayWhole) {
  move_in();
  start();
  finish_the_upgrade();
  expect_the_same_answers();
  value_of(admin_->call({0, 1}, admin::Checkpoint{}, 30s).value);
  start();
  expect_the_same_answers();
  expect_to_sell_on();
}

TEST_P(OldData, ARestoredBackupSwitchesAndStaysWhole) {
  ASSERT_NO_FATAL_FAILURE(restore());
  finish_the_upgrade();
  expect_the_same_answers();
  expect_to_sell_on();
}

using WithoutDecimals = OldData;

TEST_P(WithoutDecimals, NoPriceIsReadByGuessedDecimals) {
  move_in();
  start();
  const auto event = [&](std::vector<std::string> arguments) {
    arguments.insert(arguments.begin(), "event");
    arguments.insert(arguments.end(), {"--json", "--config", config::cluster_file_in(folder_)});
    return run_tessera(arguments).output;
  };
  const auto tier = [&] {
    return boost::json::parse(event({"show", "first"})).at_pointer("/manifest/tiers/0");
  };
  const json::Value before = tier();
  const std::string name(before.at("name").as_string());
  const std::vector<std::string> reprice{"amend", "first", "--price", name + "=6000"};
  std::ofstream(scratch_ / "more.csv") << "section,row,seat,price\nNew,A,1,6000\n";
  EXPECT_TRUE(mentions(event(reprice), "state them first"));
  EXPECT_TRUE(
      mentions(event({"add-seats", "first", "--csv", scratch_ / "more.csv"}), "state them"));
  event({"amend", "first", "--decimals", "0"});
  EXPECT_EQ(tier(), before);
  event(reprice);
  EXPECT_EQ(tier().at("price"), 6000);
}

using WithoutDigests = OldData;

TEST_P(WithoutDigests, ACreationIsRepeatedInAnyCurrency) {
  move_in();
  start();
  client::Client staff(client::load_options(config::cluster_file_in(folder_), KeyKind::kOperator));
  api::Manifest manifest = value_of(api::unpack(
      std::get<api::CreateEvent>(value_of(decode<api::Command>(record_.writes[1].command)))
          .packed_manifest));
  manifest.decimals_assumed = false;
  manifest.decimals = 0;
  const client::Reply keyed =
      staff.create_event({.name = "first", .manifest = manifest, .id = record_.writes[0].id});
  EXPECT_EQ(keyed.stamp, record_.writes[0].stamp);
  EXPECT_EQ(result_of<api::EventEntry>(staff.create_event({"first", manifest})).event,
            result_of<api::EventEntry>(keyed).event);

  result_of<api::EventEntry>(staff.create_event({"in yen", manifest}));
  manifest.decimals = 3;
  EXPECT_TRUE(staff.create_event({"in yen", manifest}).is(api::Status::kNameTaken));
}

// Earlier releases logged its two steps as two plain requests.
TEST_P(OldData, AnAmendmentOfTwoStepsIsRepeated) {
  move_in();
  start();
  client::Client staff(client::load_options(config::cluster_file_in(folder_), KeyKind::kOperator));
  const api::EventId event = record_.writes[1].event;
  client::Amendment amendment{event, {.max_per_buyer = 9}, 5, client::id_from_key("both")};
  const Stamp first = staff.call({event, amendment.amend, {}, amendment.id}).stamp;
  staff.call({.command = api::AmendEntry{event, {}, 5},
              .id = client::id_in_catalogue(event, value_of(amendment.id))});
  const client::Reply again = staff.amend_event(amendment);
  EXPECT_EQ(again.outcome, client::Outcome::kDone);
  EXPECT_EQ(again.stamp, first);
  amendment.payload = {1};  // The command line took one, and dropped it.
  EXPECT_EQ(staff.amend_event(amendment).stamp, first);
  amendment.expected_demand = 6;
  const client::Reply other = staff.amend_event(amendment);
  EXPECT_TRUE(other.is(api::Status::kIdReused));
  EXPECT_EQ(other.outcome, client::Outcome::kNotDone);
}

TEST_P(OldData, AnotherServiceKeyIsRefusedAndChangesNothing) {
  move_in();
  const fs::path file = config::cluster_file_in(folder_);
  config::Keys keys = config::load_keys(config::default_key_folder(file), config::Holder::kReplica);
  keys.service = config::generate_keys().service;
  config::save_keys(keys, scratch_ / "other");
  const Ran ran = run_tessera({"serve", "--config", file, "-g", "0", "-r", "3", "--marks",
                               folder_ / "marks", "--keys", scratch_ / "other"});
  EXPECT_EQ(ran.code, 1);
  EXPECT_TRUE(mentions(ran.output, "service.key is not the one")) << ran.output;
  start();
  EXPECT_EQ(value_of(admin_->call({0, 3}, admin::GetStatus{}, 30s).value).host.rejoins, 0);
}

using WithoutEndBlock = OldData;

// Only a replica's mark knows where such a log ends.
TEST_P(WithoutEndBlock, ALogIsRecoveredWithoutALoss) {
  move_in();
  const fs::path file = config::cluster_file_in(folder_);
  std::vector<std::unique_ptr<cluster::Child>> lenders;
  fs::copy(file, scratch_ / "old.toml");
  for (ReplicaId id = 0; id < 5; ++id) {
    const fs::path data = scratch_ / config::replica_name(0, id);
    fs::rename(data_folder(id), data);
    cluster::Launch launch = cluster::serve_launch(folder_, {0, id});
    launch.program = TESSERA_PROGRAM;
    launch.arguments = {"recover",
                        "--lend",
                        data,
                        "-c",
                        scratch_ / "old.toml",
                        "--keys",
                        folder_ / "keys",
                        "--marks",
                        scratch_ / "old-marks"};
    if (id == 0) fs::rename(folder_ / "marks", scratch_ / "old-marks");
    lenders.push_back(std::make_unique<cluster::Child>(launch));
  }
  move_to_leased_ports(folder_, ports_);
  const std::string places =
      fmt::to_string(fmt::join(config::load_cluster(file).groups[0].names, ","));
  launch();
  Ran ran;
  EXPECT_TRUE(eventually([&] {  // It refuses until the machines listen.
    ran = run_tessera(
        {"recover", "-c", scratch_ / "old.toml", "--keys", folder_ / "keys", "-g", "0", places});
    return ran.code == 0;
  })) << ran.output;
  EXPECT_TRUE(mentions(ran.output, "Nothing was lost")) << ran.output;
  for (const auto& lender : lenders) {  // Those that were fenced end by themselves.
    lender->signal(SIGTERM);
    lender->wait();
  }
  expect_the_same_answers();
}

INSTANTIATE_TEST_SUITE_P(Releases, OldData,
                         testing::Values("14945a9", "07bf891", "d131133", "620845a", "6748e4c",
                                         "cd0e677"));
INSTANTIATE_TEST_SUITE_P(Releases, WithoutEndBlock, testing::Values("6748e4c"));
INSTANTIATE_TEST_SUITE_P(Releases, WithoutDigests, testing::Values("14945a9"));
INSTANTIATE_TEST_SUITE_P(Releases, WithoutDecimals, testing::Values("14945a9", "07bf891"));

}  // namespace
}  // namespace tessera::old_data
