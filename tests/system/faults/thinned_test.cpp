// What is on the disks after a power cut, when payloads go to a majority only.
#include <absl/strings/escaping.h>

#include <boost/json.hpp>
#include <set>

#include "system/faults/rig.h"
#include "tessera/host/storage/data_directory.h"
#include "tessera/host/storage/real_disk.h"
#include "tessera/tools/audit/log_printer.h"

namespace tessera::faults {
namespace {

using Logged = std::pair<Position, std::string>;  // A request's place, and its payload in base64.

// The requests whose command and payload are both in the log.
std::set<Logged> whole_requests_in(const std::filesystem::path& folder) {
  std::stringstream lines;
  storage::RealDisk disk;
  audit::LogPrinter printer(lines, true);
  const storage::FoundLog log =
      storage::inspect_log(disk, folder, folder.parent_path() / "marks",
                           [&](auto... record) { return printer.print(record...); });
  EXPECT_EQ(log.problem, "");
  std::set<Logged> whole;
  for (std::string line; std::getline(lines, line);) {
    const boost::json::object record = boost::json::parse(line).as_object();
    if (const auto* payload = record.if_contains("payload_base64")) {
      whole.emplace(std::stoull(record.at("position").as_string().c_str()), payload->as_string());
    }
  }
  return whole;
}

class Thinned : public Rig {
 protected:
  // Sends holds and purchases with random payloads, and cuts the power with some unanswered.
  std::vector<Logged> send_until_a_power_cut() {
    std::vector<Logged> answered;
    std::atomic<size_t> count = 0;
    client::Options options = client_options();
    options.loss = {.rate = 0.05, .seed = 1};
    {
      client::Client web(options);
      const std::jthread sender([&](const std::stop_token& stop) {
        std::mt19937 random(1);
        for (uint64_t buyer = 1; !stop.stop_requested(); ++buyer, wait(1ms)) {
          client::Request request =
              buyer % 10 == 0 ? client::Request{event, api::Purchase{}} : hold_of_the_seats(buyer);
          request.payload.resize(1000);
          for (uint8_t& byte : request.payload) byte = random();
          const std::string text = absl::Base64Escape(std::string(text_of(request.payload)));
          web.submit(std::move(request), [&, text](client::Reply&& reply) {
            if (reply.cause != client::Cause::kAnswered) return;
            answered.emplace_back(reply.stamp.position, text);
            ++count;
          });
        }
      });
      until("answers", [&] { return count >= 300; });
      // A reply that did not wait for this keeper, or for a spare, would now have two copies.
      inject({b}, {.disk_hung = true});
      const size_t before = count;
      until("answers without B", [&] { return count >= before + 300; });
      for (const ReplicaId id : all) checkpoint_ = std::max(checkpoint_, report(id).checkpoint);
      power_cut(all);
    }
    return answered;
  }

  Index checkpoint_{};
};

TEST_F(Thinned, EveryAnsweredRequestIsWholeInThreeLogsAfterAPowerCut) {
  setup.settings.copies = Copies::kMajority;
  setup.settings.log_bytes = 128 * kMiB;
  start();
  std::map<size_t, size_t> requests_by_copies;
  without_a_majority([&] {
    std::vector<Logged> answered = send_until_a_power_cut();
    std::vector<std::set<Logged>> logs;
    for (const ReplicaId id : all) logs.push_back(whole_requests_in(cluster->data_folder({0, id})));
    for (const Logged& request : answered) {
      if (request.first < position_of(checkpoint_ + 1, 0)) continue;
      ++requests_by_copies[std::ranges::count_if(
          logs, [&](const auto& log) { return log.contains(request); })];
    }
    restart(all);
  });
  for (const auto& [copies, requests] : requests_by_copies) {
    print_figure("requests with " + std::to_string(copies) + " copies", requests);
    EXPECT_GE(copies, 3);
  }
  EXPECT_GT(requests_by_copies[3], 0) << "nothing was thinned";
}

}  // namespace
}  // namespace tessera::faults
