// The `tessera` program, as a user's shell runs it.
#include <gtest/gtest.h>
#include <sys/wait.h>

#include <boost/json/parse.hpp>
#include <fstream>
#include <sstream>

#include "host/config/scratch.h"
#include "tessera/tickets/json/fields.h"
#include "tessera/tools/cluster/local.h"

namespace tessera {
namespace {

#define EXPECT_HAS(text, part) EXPECT_PRED_FORMAT2(testing::IsSubstring, part, text)

struct Ran {
  int code = 0;
  std::string out;
  std::string err;
};

// Commands run in a scratch folder that holds the sample venue.
class Offline : public testing::Test {
 protected:
  Offline() { std::filesystem::copy(TESSERA_EXAMPLES "/venue.csv", folder_); }

  void write(const std::string& file, const std::string& text) {
    std::ofstream(folder_ / file) << text;
  }
  std::string read(const std::string& file) {
    return (std::ostringstream() << std::ifstream(folder_ / file).rdbuf()).str();
  }

  Ran run(const std::string& arguments) {
    const std::string line = "cd '" + folder_.string() + "' && TESSERA_CONFIG='" + config_ +
                             "' '" TESSERA_PROGRAM "' " + arguments + " >out 2>err";
    const int status = std::system(line.c_str());
    return {WIFEXITED(status) ? WEXITSTATUS(status) : -1, read("out"), read("err")};
  }

  json::Value ask(const std::string& arguments, int code = 0) {
    const Ran ran = run(arguments + " --json");
    EXPECT_EQ(ran.code, code) << arguments << '\n' << ran.out << ran.err;
    return boost::json::parse(ran.out);
  }
  std::string field(const std::string& name, const std::string& arguments, int code = 0) {
    return std::string(ask(arguments, code).at(name).as_string());
  }
  std::string refusal(const std::string& arguments) { return field("code", arguments, 2); }

  Scratch scratch_;
  std::filesystem::path folder_ = scratch_.path();
  std::string config_ = "none.toml";
};

TEST_F(Offline, DryRunSummarisesAVenue) {
  const json::Value venue = ask("event create gala --csv - --dry-run --price Value=30 < venue.csv");
  EXPECT_EQ(venue.at("seats"), 114);
  EXPECT_EQ(venue.at("standing"), 200);
  EXPECT_EQ(venue.at_pointer("/tiers/2/price"), 3000);
  EXPECT_HAS(run("event create gala --csv venue.csv --dry-run --list-seats").out, "1A 1B 1C 1D");
  EXPECT_EQ(ask("event create gala --grid 2x3x4 --dry-run").at("seats"), 24);
}

TEST_F(Offline, DryRunListsEveryError) {
  write("bad.csv", "section;row;seat;price\nS;A;1;5\nS;A;1;5\nS;A;2;five\n");
  const json::Value errors = ask("event create gala --csv bad.csv --dry-run", 2).at("errors");
  EXPECT_EQ(errors.as_array().size(), 2U);
  EXPECT_EQ(errors.at_pointer("/1/line"), 4);
  EXPECT_HAS(run("event create gala --csv bad.csv").err, "is already on line 2");
}

TEST_F(Offline, BadInputGetsAMessage) {
  for (const auto& [arguments, message] : std::to_array<std::pair<const char*, const char*>>({
           {"event create x --csv missing.csv", "cannot read missing.csv"},
           {"event create x", "--csv or --grid"},
           {"event create evt_1 --grid 1x1x1", "look like an event's ID"},
           {"event create x --grid 9999x9999x9999", "at most 250000 seats"},
           {"event create x --grid 1x1x1 --hold-time 15", "such as 90s"},
           {"event create x --grid 1x1x1 --opens-at 2031-05-01T10:00:00", "with an offset"},
           {"event create x --grid 1x1x1 --price 1.500", "thousands or decimals"},
           {"event archive x", "--yes"},
           {"buy x 17", "not a hold's ID"},
           {"buy x hold_1 --key ''", "after '--key' is empty"},
           {"buy x hold_1 --payload-file /dev/zero", "larger than 16384 bytes"},
           {"refund x ord_1 --seats Stalls A", "at least one seat"},
           {"availability x", "none.toml"},
       })) {
    const Ran ran = run(arguments);
    EXPECT_GT(ran.code, 0) << arguments;
    EXPECT_NE(ran.code, 3) << arguments;
    EXPECT_HAS(ran.err, message);
  }
}

class OnSale : public Offline {
 protected:
  static constexpr ReplicaId kReplicas = 3;

  OnSale()
      : cluster_({.folder = folder_ / "cluster",
                  .program = TESSERA_PROGRAM,
                  .replicas = kReplicas,
                  .settings = {.log_bytes = 64 * kMiB}}) {
    cluster_.wait_ready();
    config_ = cluster_.config_file();
    event_ = field("event", "event create gala --csv venue.csv --max-per-buyer 6");
  }

  cluster::LocalCluster cluster_;
  std::string event_;
};

TEST_F(OnSale, FromHoldToRefund) {
  const json::Value held = ask("hold gala --buyer 7 --best 3 --tier Standard --standing Floor 2");
  EXPECT_EQ(held.at_pointer("/seats/0/row"), "C");
  EXPECT_EQ(held.at("total"), 3 * 5900 + 2 * 3400);
  const std::string hold = " " + event_ + " " + std::string(held.at("hold").as_string());
  EXPECT_EQ(refusal("hold gala --buyer 7 --best 2"), "over_limit");
  EXPECT_GT(field("expires_at", "extend" + hold + " --for 20m"), held.at("expires_at").as_string());
  ask("release" + hold + " --seats Stalls C 3");
  EXPECT_EQ(ask("show-hold" + hold).at("seats").as_array().size(), 2U);

  const std::string payload("\0\xff\r\n binary", 11);
  write("in.bin", payload);
  EXPECT_EQ(field("order", "buy" + hold + " --reference web-1 --payload-file in.bin"), "ord_1");
  EXPECT_EQ(field("order", "buy" + hold), "ord_1");
  EXPECT_EQ(field("buyer", "order gala --reference web-1 --save-payload out.bin"), "7");
  EXPECT_EQ(read("out.bin"), payload);

  EXPECT_EQ(ask("refund gala ord_1 --seats Stalls C 1 --standing Floor 1").at("places"), 2);
  EXPECT_EQ(ask("refund gala ord_1 --seats Stalls C 1 --standing Floor 1").at("places"), 0);
  EXPECT_EQ(ask("buyer gala 7").at("places"), 2);
  EXPECT_EQ(ask("availability gala").at_pointer("/total/sold"), 2);
  EXPECT_HAS(run("order gala ord_1").out, "reference: web-1\n");
  EXPECT_HAS(run("map gala").out, " .s....\n");
  const std::string changes = run("changes gala --after 3 --json").out;
  EXPECT_EQ(std::ranges::count(changes, '\n'), 2);
  EXPECT_HAS(changes, R"("cursor":"5","kind":"refunded")");
}

TEST_F(OnSale, AKeyRepeatsItsFirstAnswer) {
  const std::string hold =
      "hold gala --buyer 1 --seats Circle B 01 02 --seats Boxes Left 1A --key k";
  EXPECT_EQ(ask(hold), ask(hold));
  EXPECT_EQ(refusal(hold + " --payload other"), "id_reused");
  const json::Value conflict = ask("hold gala --buyer 2 --seats Circle B 02 03", 2);
  EXPECT_EQ(conflict.at("outcome"), "not_done");
  EXPECT_EQ(conflict.at_pointer("/seats/0/seat"), "02");
  EXPECT_EQ(refusal("hold gala --buyer 2 --seats Circle B 3"), "unknown_seat");
  EXPECT_EQ(refusal("hold nothing --buyer 2 --best 1"), "unknown_event");
}

TEST_F(OnSale, WithoutAMajorityOnlyAKeyedWriteIsUnknown) {
  for (ReplicaId replica = 1; replica < kReplicas; ++replica) cluster_.pause({0, replica});
  const std::string hold = "hold gala --buyer 1 --best 2";
  EXPECT_EQ(field("outcome", hold + " --timeout 200ms", 2), "not_done");
  EXPECT_EQ(field("key", hold + " --timeout 200ms --key k", 3), "k");
  for (ReplicaId replica = 1; replica < kReplicas; ++replica) cluster_.resume({0, replica});
  ask(hold + " --key k");
  EXPECT_EQ(ask("availability gala").at_pointer("/total/held"), 2);
}

TEST_F(OnSale, AnOperatorManagesTheEvent) {
  EXPECT_EQ(field("event", "event create gala --csv venue.csv --max-per-buyer 6"), event_);
  EXPECT_EQ(refusal("event create gala --grid 1x1x1"), "name_taken");
  EXPECT_EQ(ask("event show gala").at_pointer("/manifest/terms/max_per_buyer"), 6);

  ask("event block gala --seats Stalls C --seats Boxes --reason cameras");
  ask("event unblock gala --seats Stalls C 14");
  EXPECT_EQ(ask("availability gala").at_pointer("/total/blocked"), 13 + 4);
  EXPECT_EQ(ask("event blocks gala").at_pointer("/blocks/1/reason"), "cameras");

  ask("event pause gala");
  EXPECT_EQ(refusal("hold gala --buyer 1 --best 1"), "paused");
  ask("event resume gala");
  ask("hold gala --buyer 1 --best 1 --key k");

  EXPECT_EQ(refusal("event archive gala --yes"), "sale_open");
  ask("event archive gala --yes --force");
  EXPECT_EQ(ask("event list").at_pointer("/events/0/archived"), true);
  EXPECT_EQ(refusal("hold gala --buyer 1 --best 1"), "event_archived");
  EXPECT_EQ(field("outcome", "hold gala --buyer 1 --best 1 --key k", 3), "unknown");
}

TEST_F(OnSale, AnExportPrintsWhatArchivingAsksFor) {
  const auto archive_after = [&](const std::string& flags) {
    const std::string printed = run("event export gala" + flags).err;
    EXPECT_TRUE(printed.starts_with("seen: ")) << printed;
    return "event archive gala --yes --seen " + printed.substr(6, printed.size() - 7);
  };
  ask("buy gala " + field("hold", "hold gala --buyer 1 --best 1") + " --payload Ada");
  ask("event pause gala");
  const std::string before_refund = archive_after(" --json");
  ask("refund gala ord_1");
  EXPECT_EQ(refusal(before_refund), "orders_unseen");
  EXPECT_EQ(refusal(archive_after("")), "payloads_unseen");
  ask(archive_after(" --json"));
  EXPECT_EQ(refusal("availability gala"), "event_archived");
}

TEST_F(OnSale, ASpreadsheetFromExcelComesBackInAFormThatExcelReads) {
  write("west.csv",
        "Block;Row;Seat;Price\r\nS\xFC"
        "d;A;1;5\r\n");
  ask("event create west --csv west.csv --encoding windows-1252");
  ask("buy west " + field("hold", "hold west --buyer 1 --best 1"));
  const std::string csv = run("event export west").out;
  EXPECT_HAS(csv, "\"Süd\"");
  EXPECT_EQ(run("event export west --bom").out, "\xEF\xBB\xBF" + csv);
}

TEST_F(OnSale, FormulasAndEscapesInLabelsAreHarmless) {
  write("odd.csv", "section,row,seat,price\n=1+1,@A,-1,5\n");
  ask("event create odd --csv odd.csv");
  const std::string hold = field("hold", "hold odd --buyer 1 --best 1");
  ask("buy odd " + hold + " --payload note --reference '\t+SUM(\"x\")\x1b[2J'");

  const std::string csv = run("event export odd").out;
  EXPECT_HAS(csv, "\"ord_1\",\"'\t+SUM(\"\"x\"\")");
  EXPECT_HAS(csv, "\"'=1+1\",\"'@A\",\"'-1\",\"P500\",\"500\",\"sold\"\r\n");
  EXPECT_EQ(field("payload", "event export odd"), "note");
  EXPECT_EQ(run("order odd ord_1").out.find('\x1b'), std::string::npos);
}

TEST_F(OnSale, AnEventIsCorrectedWhileItSells) {
  const std::string hold = field("hold", "hold gala --buyer 1 --seats Stalls A 1 2");
  EXPECT_EQ(
      ask("event amend gala --price Premium=99 --hold-time 5m --expected-demand 7").at("revision"),
      1);
  ask("buy gala " + hold + " --payload Ada");
  EXPECT_HAS(run("event export gala").out, R"("Premium","8950","sold")");
  ask("event erase-payload gala ord_1");
  EXPECT_EQ(ask("order gala ord_1").at("erased"), true);

  write("more.csv", "section,row,first,last,tier\nStalls,A,13,14,Premium\n");
  const std::string add = "event add-seats gala --csv more.csv";
  for (const char* flags : {"", " --dry-run", " --key k"})
    EXPECT_HAS(run(add + flags + " --json").out, R"("pools_not_listed":["Floor"])");
  EXPECT_HAS(run(add + " --only-new --json").out, "needs a dry run");
  EXPECT_HAS(run(add + " --confirm 1 --json").out, "for another file");
  EXPECT_HAS(run(add + " --only-new --dry-run").out, "Stalls   A    13     14");
  const std::string confirmation = field("confirmation", add + " --only-new --dry-run");
  EXPECT_EQ(ask(add + " --only-new --confirm " + confirmation).at("added_seats"), 2);
  EXPECT_EQ(
      ask("event set-aside gala house --seats Stalls A 13 14 --standing Floor 5").at("places"), 7);
  EXPECT_EQ(ask("hold gala --buyer 2 --best 2 --channel house").at("total"), 19800);
  EXPECT_EQ(ask("event open-channel gala house").at("taken"), 2);
  EXPECT_EQ(ask("event block gala --seats Stalls A --reason leak").at("taken"), 4);
  ask("refund gala ord_1");
  EXPECT_EQ(ask("availability gala").at_pointer("/total/blocked"), 12);

  EXPECT_EQ(field("name", "event rename gala premiere"), "premiere");
  ask("event archive gala --yes --force");
  const std::string next = field("event", "event create gala --grid 1x1x9");
  EXPECT_EQ(field("code", "hold gala --buyer 1 --best 1 --key retry", 3), "name_reused");
  EXPECT_TRUE(ask("event block " + next + " --reason none", 2).as_object().contains("detail"));
  // It may repeat the archiving that was done.
  EXPECT_EQ(field("code", "event archive gala --yes --force", 3), "name_reused");
  ask("hold gala --buyer 1 --best 1");
  ask("hold " + next + " --buyer 1 --best 1 --key retry");
}

}  // namespace
}  // namespace tessera
