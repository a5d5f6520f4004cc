// Whole machines rolled back, so that their marks are believed.
#include <boost/json.hpp>
#include <fstream>

#include "host/server/http_get.h"
#include "system/faults/rig.h"
#include "tessera/host/storage/directory_parts.h"
#include "tessera/host/storage/files.h"
#include "tessera/host/storage/mark.h"
#include "tessera/host/storage/real_disk.h"

namespace tessera::faults {
namespace {

namespace fs = std::filesystem;

class Rollbacks : public Rig {
 protected:
  // C, D and E sell while A and B are down. All lose power, and C goes back to before the sale.
  // `running` are those that are up when its image is taken.
  void sell_and_roll_back(
      const Replicas& running, const std::function<void()>& after_the_image = [] {}) {
    const fs::path data = cluster->data_folder({0, c});
    const fs::path mark = storage::mark_file(setup.folder / "marks", {cluster->config().id, 0, c});
    power_cut({c});
    fs::copy(data, scratch / "data", fs::copy_options::recursive);
    const std::string earlier_mark = config::read_text(mark);
    const std::string earlier_memory = config::read_text(memory_file(c));
    restart({c});
    await_ready(running);
    after_the_image();
    power_cut({a, b});
    buy_the_seats();
    power_cut(all);
    fs::remove_all(data);
    fs::rename(scratch / "data", data);
    std::fstream(mark) << earlier_mark;  // In place, as a snapshot of the volume would.
    if (with_memory) std::fstream(memory_file(c)) << earlier_memory;
  }

  // As above, but A and B remember that C had come further. The three must elect nobody.
  void expose_the_rollback() {
    with_memory = true;
    start();
    finish();
    sell_and_roll_back(all, [&] {
      call({event, api::ReadAvailability{}});
      wait(500ms);
    });
    restart({a, b, c});
    until("C being told", [&] {
      return mentions(config::read_text(cluster->log_file({0, c})), "machine was rolled back");
    });
    EXPECT_EQ(call(hold_of_the_seats(2), kResumeLimit).cause, client::Cause::kTimedOut);
  }

  void start_with_slow_syncs(const Replicas& replicas, Duration delay) {
    for (const ReplicaId id : replicas) {
      cluster->start({0, id}, {"--sync-delay-ms", std::to_string(delay / 1ms)});
    }
  }

  Ran run(std::vector<std::string> arguments) {
    arguments.insert(arguments.end(), {"-c", cluster->config_file()});
    return run_tessera(std::move(arguments));
  }

  void expect_a_loud_stop() {
    for (const ReplicaId id : all) until("a stop", [&] { return !report(id).diverged.empty(); });
    const std::string reason = "two different entries were committed";
    const Ran table = run({"status"});
    EXPECT_EQ(table.code, 4);
    EXPECT_TRUE(mentions(table.output, reason)) << table.output;
    const boost::json::value json = boost::json::parse(run({"status", "--json"}).output);
    for (const ReplicaId id : all) {
      EXPECT_TRUE(json.at("replicas").at(id).at("divergence").as_string().starts_with(reason));
      EXPECT_TRUE(mentions(config::read_text(cluster->log_file({0, id})), reason));
      EXPECT_EQ(status(id).host.rejoins, 0);
      const Address address = admin->address_of({0, id});
      until("/readyz to say why", [&] { return mentions(http_get(address, "/readyz"), reason); });
      const std::string gauge = R"(tessera_diverged{group="0",replica=")" + std::to_string(id);
      EXPECT_TRUE(mentions(http_get(address, "/metrics"), gauge + "\"} 1"));
    }
    EXPECT_EQ(call({event, api::ReadAvailability{}}, 700ms).cause, client::Cause::kTimedOut);
  }

  // No rule prevents this loss. The load ends first, since what it was told is about to be lost.
  void choose_the_second_history(const std::function<void()>& before_they_meet) {
    with_memory = true;
    start();
    finish();
    power_cut({a, b});  // Or they might see C go past its image, and so be witnesses.
    sell_and_roll_back({c, d, e});
    restart({a, b, c});
    const api::HoldId second_sale = hold_the_seats(2);
    await_ready({a, b, c});
    before_they_meet();
    restart({d, e});
    expect_a_loud_stop();
    power_cut(all);
    restart(all);
    expect_a_loud_stop();

    const Ran refused = run({"recover", "-g0", "--accept-loss", "--group-count=1"});
    EXPECT_TRUE(refused.code == 1 && mentions(refused.output, "--from")) << refused.output;
    const std::string& chosen = cluster->config().groups[0].names[a];
    const Ran recovered =
        run({"recover", "-g0", "--accept-loss", "--group-count=1", "--from", chosen});
    ASSERT_EQ(recovered.code, 0) << recovered.output;
    await_ready(all);
    power_cut({a, b});
    result_of<api::Purchased>(call(purchase_of(second_sale, "after the choice")));
  }

  bool with_memory = false;  // C gets its proof back too, so its own start cannot tell.
};

TEST_F(Rollbacks, ARebootOfAllNeedsOnlyFourBack) {
  start();
  buy_the_seats();
  without_a_majority([&] {
    reboot(all);
    restart({b, c, d, e});
    const Instant recovered = net::now();
    EXPECT_EQ(call({event, api::ReadAvailability{}}).cause, client::Cause::kAnswered);
    print_figure("from their recovery to an answer", net::now() - recovered);
    EXPECT_LE((net::now() - recovered) / 1ms, kResumeLimit / 1ms);
  });
  expect_the_seats_sold();
}

TEST_F(Rollbacks, LoseNothingWhenAllFiveStartAndTheWitnessesAreSlowest) {
  start();
  without_a_majority([&] {
    sell_and_roll_back(all);
    const Instant began = net::now();
    start_with_slow_syncs({d, e}, 600ms);
    restart({a, b, c});
    EXPECT_EQ(status(c).host.rejoins, 0) << "its mark was not believed";
    heal({d, e});
    ASSERT_GT(net::now() - began, 4 * setup.settings.election_timeout);
  });
  expect_the_seats_sold();
}

TEST_F(Rollbacks, AStartThatHangsIsNotWaitedForLong) {
  start();
  buy_the_seats();
  without_a_majority([&] {
    power_cut(all);
    start_with_slow_syncs({d, e}, 24h);
    restart({a, b, c});
    const Instant recovered = net::now();
    await_leader_among({a, b, c});
    print_figure("from their recovery to a leader", net::now() - recovered);
    EXPECT_LE((net::now() - recovered) / 1ms, kResumeLimit / 1ms);
  });
  expect_the_seats_sold();
  power_cut({d, e});
}

TEST_F(Rollbacks, ThatAPeerRemembersWaitForAWitness) {
  expose_the_rollback();
  restart({d});
  expect_the_seats_sold();
}

TEST_F(Rollbacks, ThatAPeerRemembersGoOnAtTheOperatorsWord) {
  expose_the_rollback();
  for (const Ran& refused :
       {run({"vouch", "-g0", "-r" + std::to_string(c), "--yes"}), run({"recover", "-g0"})}) {
    EXPECT_TRUE(refused.code == 1 && mentions(refused.output, "--accept-loss")) << refused.output;
  }
  const Ran recovered = run({"recover", "-g0", "--accept-loss", "--group-count=1"});
  ASSERT_EQ(recovered.code, 0) << recovered.output;
  await_ready({a, b, c});
}

TEST_F(Rollbacks, WithNoWitnessStopTheGroupLoudlyUntilTheOperatorHasChosen) {
  choose_the_second_history([] {});
}

// D and E may tell C what it has lost just before they find the other history.
TEST_F(Rollbacks, ThatTheOtherHistoryRemembersLeaveTheChoiceToTheOperator) {
  choose_the_second_history([&] {
    storage::RealDisk disk;
    storage::replace_file(disk, cluster->data_folder({0, c}) / storage::kLack,
                          storage::Magic::kLack, bytes_of(std::string_view("a peer remembered")));
  });
}

}  // namespace
}  // namespace tessera::faults
