// Writes an archive for releases/. Usage: old_data_writer FILE.tar.gz
#include <boost/json.hpp>
#include <iostream>

#include "system/old_data/sample.h"
#include "tessera/host/storage/mark.h"
#include "tessera/host/storage/real_disk.h"

namespace tessera::old_data {
namespace {

namespace fs = std::filesystem;

class Sample {
 public:
  explicit Sample(fs::path folder) : folder_(std::move(folder)) { cluster_.wait_ready(); }

  // Every replica has the first half in a checkpoint. One or two have the second half in one too,
  // and the others must come to the same state from their logs.
  void write() {
    sell("first");
    sell_tour("early");
    for (const ReplicaId id : {0, 1, 2, 3, 4}) checkpoint(id);
    sell("second");
    sell_tour("late");
    run({"feed", "add", "books"}, false);  // Last, since archiving would wait for it.
    run({"event", "list"});
    run({"backup", folder_ / kBackupFolder}, false);
    checkpoint(0);
    for (const Target target : cluster_.admin().targets(0)) cluster_.kill(target);

    const fs::path mark =
        storage::mark_file(folder_ / kClusterFolder / "marks", {cluster_.config().id, 0, 0});
    const storage::Birth birth = storage::RealDisk().open(mark)->birth();
    record_.inode = birth.inode;
    record_.birth_ns = birth.time_ns;
    std::ofstream(folder_ / kRecordFile) << text_of(encode(record_));
  }

 private:
  void checkpoint(ReplicaId id) {
    value_of(cluster_.admin().call({0, id}, admin::Checkpoint{}, 30s).value);
  }

  Ran run(std::vector<std::string> arguments, bool keep = true) {
    if (keep) arguments.emplace_back("--json");
    std::vector<std::string> whole = arguments;
    whole.insert(whole.end(), {"--config", cluster_.config_file()});
    Ran ran = run_tessera(whole);
    if (!keep && ran.code != 0) throw std::runtime_error(arguments[0] + ": " + ran.output);
    if (keep) record_.reads.push_back({arguments, ran.output});
    return ran;
  }

  // A write from the command line. The next release must give its retry the same answer.
  boost::json::value command(std::vector<std::string> arguments) {
    arguments.insert(arguments.end(), {"--key", "command-" + std::to_string(++calls_)});
    const Ran ran = run(arguments);
    if (ran.code != 0) throw std::runtime_error(arguments[0] + ": " + ran.output);
    return boost::json::parse(ran.output);
  }

  // IDs with counters and free-form keys take turns. Some payloads are too small for a blob file.
  client::Reply call(api::EventId event, const api::Command& command) {
    const uint64_t number = ++calls_;
    const RequestId id =
        number % 3 == 0 ? client::id_from_key(std::to_string(number)) : RequestId{{1, 2}, number};
    const Bytes payload(number % 5 == 1 ? 0 : number % 4 < 2 ? 2000 : 100, number);
    client::Reply reply = staff_.call({event, command, payload, id});
    record_.writes.push_back(
        {event, id, encode(command), payload, reply.stamp, encode(value_of(reply.result))});
    return reply;
  }

  api::EventId create(const std::string& name) {
    api::Manifest manifest = api::grid_manifest(2, 4, 10, 50);
    manifest.tiers.push_back({"standing", 2000});
    manifest.pools[0].tier = 1;
    api::ReserveEvent reserve = client::pack_event({name, manifest}).reserve;
    const api::EventId event = result_of<api::EventEntry>(call(api::kCatalogue, reserve)).event;
    call(event, api::CreateEvent{api::pack(manifest)});
    reserve.group = 1;
    reserve.group_count = 2;
    call(api::kCatalogue, reserve);
    return event;
  }

  api::HoldId hold(api::EventId event, api::BuyerId buyer) {
    const api::HoldBest best{.buyer = buyer, .count = 2, .standing = {0, 1}};
    return result_of<api::Held>(call(event, best)).hold;
  }

  // Every kind of write, with those that later releases answer in another way.
  void sell(const std::string& name) {
    const api::EventId event = create(name);
    std::vector<api::HoldId> holds;
    for (api::BuyerId buyer = 1; buyer <= 5; ++buyer) {
      holds.push_back(hold(event, buyer));
      if (buyer > 1) call(event, api::Extend{holds.back(), 1'000'000});
      call(event, api::Purchase{holds.back(), "order-" + std::to_string(buyer)});
    }
    call(event, api::Refund{1});
    call(event, api::Purchase{holds[0]});
    call(event, api::Refund{2, api::Places{{{2, 1}}}});
    call(event, api::Purchase{holds[1]});
    call(event, api::Release{hold(event, 6)});
    call(event, api::HoldSeats{7, {{4, 2}}});
    call(event, api::HoldBest{.buyer = 7, .count = 2, .tier = 1});
    call(event, api::HoldStanding{7, {0, 99}});
    call(event, api::Block{{{70, 5}}, "camera"});
    call(event, api::Unblock{{{71, 1}}});
    call(event, api::Pause{});
    call(event, api::Resume{});

    const api::EventId gone = create(name + "-gone");
    const client::Reply bought =
        staff_.call({gone, api::Purchase{hold(gone, 1)}, copy_of(bytes_of("an archived payload"))});
    result_of<api::Purchased>(bought);
    std::erase_if(record_.writes, [&](const Write& write) { return write.event == gone; });
    staff_.call({gone, api::Archive{}});
    call(api::kCatalogue, api::RetireEvent{gone});
    const api::Manifest other = api::grid_manifest(1, 1, 1);
    call(api::kCatalogue, client::pack_event({name + "-gone", other}).reserve);

    for (const char* read : {"changes", "map", "availability"}) run({read, name});
    for (const char* read : {"show", "export", "blocks"}) run({"event", read, name});
    run({"availability", name + "-gone"});
  }

  // What format 6 added: a series with a package, a changed order, a cancelled date, and a waiting
  // list that has made offers.
  void sell_tour(const std::string& tour) {
    const std::string oslo = tour + "-oslo";
    const std::string rome = tour + "-rome";
    const std::string final = tour + "-final";
    const auto buy = [&](const std::string& event, const boost::json::value& held) {
      return command({"buy", event, held.at("hold").as_string().c_str()});
    };
    run({"series", "create", tour, "--max-per-buyer", "6"}, false);
    for (const std::string& date : {oslo, rome})
      run({"event", "create", date, "--series", tour, "--grid", "1x2x10"}, false);
    buy(oslo, command({"hold", oslo, "--buyer", "1", "--seats", "S1", "2", "1", "2"}));
    buy(tour,
        command({"hold", tour, "--buyer", "2", "--date", oslo, "--date", rome, "--best", "2"}));
    command({"change", oslo, "ord_1", "--to", "3", "--pass-on", "S1", "2", "2"});
    command({"event", "cancel", rome, "--yes"});

    run({"event", "create", final, "--grid", "1x1x4", "--opens-at", "2099-01-01T10:00:00Z",
         "--hold-time", "1h", "--waiting-list"},
        false);
    for (const char* buyer : {"1", "2", "3"})
      command({"waiting-list", "join", final, "--buyer", buyer, "--best", "2"});
    command({"event", "amend", final, "--opens-at", "none"});
    const api::EventId listed =
        result_of<api::EventEntry>(staff_.call({.command = api::FindEvent{final}})).event;
    if (!eventually([&] {
          return staff_.call({listed, api::HoldBest{9, 1}}).is(api::Status::kSoldOut);
        }))
      throw std::runtime_error("the waiting list made no offers");

    // Not the offers themselves, whose deadlines move by the time that the cluster was stopped.
    run({"waiting-list", "show", final});
    for (const std::string& event : {tour, oslo, rome, final}) {
      run({"availability", event});
      run({"event", "export", event});
    }
  }

  fs::path folder_;
  cluster::LocalCluster cluster_{{.folder = folder_ / kClusterFolder,
                                  .program = TESSERA_PROGRAM,
                                  .settings = {.warm_bytes = 0, .log_bytes = 16 * kMiB},
                                  .keep_files = true}};
  client::Client staff_{client::load_options(cluster_.config_file(), KeyKind::kOperator)};
  Record record_;
  uint64_t calls_ = 0;
};

int write_archive(const std::string& archive) {
  const Scratch scratch;
  Sample(scratch / "").write();
  return cluster::Child({TAR_PROGRAM,
                         {"--create", "--gzip", "--file", archive, "--exclude=logs", "--owner=0",
                          "--group=0", "--numeric-owner", "--directory", scratch / "",
                          kClusterFolder, kBackupFolder, kRecordFile},
                         "/dev/stderr"})
      .wait();
}

}  // namespace
}  // namespace tessera::old_data

int main(int argc, char** argv) {
  if (argc != 2) {
    std::cerr << "Usage: old_data_writer FILE.tar.gz\n";
    return 2;
  }
  try {
    return tessera::old_data::write_archive(argv[1]);
  } catch (const std::exception& error) {
    std::cerr << error.what() << '\n';
    return 1;
  }
}
