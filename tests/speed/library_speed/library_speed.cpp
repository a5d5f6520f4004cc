// The library's part of scripts/time_operations.py. It takes events through their whole lives, and
// prints each operation's name and milliseconds, with a tab between.
// Usage: library_speed CLUSTER_FILE CSV_FILE PARTY PAYLOAD_BYTES ROUNDS

#include <fmt/core.h>

#include <fstream>
#include <random>
#include <sstream>

#include "tessera/host/client/client.h"
#include "tessera/tickets/compare/difference.h"
#include "tessera/tickets/manifest/import.h"

namespace tessera {
namespace {

constexpr api::BuyerId kBuyer = 1;
constexpr uint16_t kMaxBest = 62;

template <class Work>
auto timed(std::string_view name, Work work) {
  const auto started = std::chrono::steady_clock::now();
  auto made = work();
  const std::chrono::duration<double, std::milli> taken =
      std::chrono::steady_clock::now() - started;
  fmt::print("{}\t{}\n", name, taken.count());
  return made;
}

template <class Result>
Result result_of(client::Reply reply) {
  if (reply.outcome != client::Outcome::kDone) throw std::runtime_error("a request failed");
  return std::get<Result>(std::move(reply.result).value());
}

class Life {
 public:
  Life(client::Client& client, const std::string& csv) : client_(client) {
    const std::string name = fmt::format("library-{}", std::random_device()());
    event_ = timed("import", [&] {
      return result_of<api::EventEntry>(
                 client_.create_event({name, manifest::import_csv(csv).manifest}))
          .event;
    });
    // All that the other two ways need for their first answer.
    timed("first use", [&] {
      ask<api::EventEntry>(api::FindEvent{name}, api::kCatalogue);
      index_.emplace(read_manifest());
      return ask<api::Availability>(api::ReadAvailability{}, event_);
    });
  }

  void sell(uint16_t party, const Bytes& payload) {
    const auto hold_seats = [&] {
      return timed("hold", [&] {
        return ask<api::Held>(api::HoldSeats{kBuyer, seats_of(0, 1, party)}, event_).hold;
      });
    };
    run<api::Status>("release", api::Release{hold_seats()});
    const api::HoldId hold = hold_seats();
    run<api::Held>("hold best", api::HoldBest{kBuyer, std::min(party, kMaxBest)});
    run<api::Held>("hold standing", api::HoldStanding{kBuyer, {0, party}});
    run<api::Extended>("extend", api::Extend{hold, 1'200'000});
    run<api::HoldInfo>("read hold", api::ReadHold{hold});
    const api::OrderId order = timed("purchase", [&] {
      return result_of<api::Purchased>(client_.call({event_, api::Purchase{hold, "r"}, payload}))
          .order;
    });
    run<api::Order>("read order", api::ReadOrder{order});
    run<api::Order>("find order", api::FindOrder{"r"});
    run<api::BuyerInfo>("read buyer", api::ReadBuyer{kBuyer});
    run<api::OrderPage>("export", api::ExportOrders{.with_payloads = true});
    run<api::Refunded>("refund", api::Refund{order});
  }

  void look() {
    run<api::Availability>("availability", api::ReadAvailability{});
    run<api::SeatMap>("seat map", api::ReadSeatMap{});
    for (const auto* row : {"manifest", "manifest again"}) {
      timed(row, [&] { return read_manifest(); });
    }
    run<api::ChangePage>("changes", api::ReadChanges{});
  }

  void operate() {
    const size_t last = index_->manifest().sections.size() - 1;
    const auto section = [&] { return seats_of(last, SIZE_MAX, SIZE_MAX); };
    timed("block", [&] { return ask<api::Status>(api::Block{section(), "r"}, event_); });
    run<api::BlockPage>("list blocks", api::ReadBlocks{});
    timed("unblock", [&] { return ask<api::Status>(api::Unblock{section()}, event_); });
    run<api::Status>("pause", api::Pause{});
    run<api::Status>("resume", api::Resume{});
  }

  void correct(const std::string& csv) {
    run<api::Amended>("amend", api::Amend{.prices = {{1, 6000}}});
    run<api::Held>("next hold", api::HoldBest{kBuyer, 2});
    timed("rename", [&] {
      return ask<api::EventEntry>(api::AmendEntry{event_, std::to_string(event_)}, api::kCatalogue);
    });
    std::string grown = csv;
    for (int seat = 0; seat < 100; ++seat) grown += fmt::format("S0,new,{},,70\n", seat);
    timed("add seats, dry run", [&] {
      return compare::difference(api::SeatIndex(read_manifest()),
                                 manifest::import_csv(grown).manifest);
    });
    timed("add seats", [&] {
      return ask<api::Amended>(api::AddSeats{pack(manifest::import_csv(grown).manifest)}, event_);
    });
    const api::Area last{static_cast<uint16_t>(index_->manifest().sections.size() - 1)};
    run<api::Covered>("set aside", api::SetAside{"fans", {}, {last}});
    for (const auto* row : {"next hold in it", "hold in it"}) {
      run<api::Held>(row, api::HoldBest{.buyer = kBuyer, .count = 2, .channel = "fans"});
    }
    run<api::Covered>("open channel", api::OpenChannel{"fans"});
    run<api::Covered>("block by name", api::Block{{}, "r", {last}});
    run<api::Status>("erase payload", api::ErasePayload{1});
  }

  void end() {
    timed("list events", [&] { return ask<api::EventPage>(api::ListEvents{}, api::kCatalogue); });
    timed("archive",
          [&] { return result_of<api::Status>(client_.archive_event(event_, {.force = true})); });
  }

 private:
  template <class Result>
  Result ask(api::Command command, api::EventId event) {
    return result_of<Result>(client_.call({event, std::move(command)}));
  }

  template <class Result>
  void run(std::string_view name, api::Command command) {
    timed(name, [&] { return ask<Result>(std::move(command), event_); });
  }

  api::Manifest read_manifest() {
    return api::unpack(ask<api::PackedManifest>(api::ReadManifest{}, event_).bytes).value();
  }

  // The first seats of a section's first rows. It looks each up by its labels, as a caller would.
  [[nodiscard]] api::SeatRuns seats_of(size_t place, size_t rows, size_t seats) const {
    const api::Section& section = index_->manifest().sections.at(place);
    std::vector<api::SeatNumber> numbers;
    for (size_t i = 0; i < std::min(rows, section.rows.size()); ++i) {
      const api::Row& row = section.rows[i];
      for (size_t j = 0; j < std::min(seats, row.seats.size()); ++j) {
        numbers.push_back(index_->find({section.name, row.label, row.seats[j]}).value());
      }
    }
    return api::runs_of(std::move(numbers));
  }

  client::Client& client_;
  api::EventId event_ = 0;
  std::optional<api::SeatIndex> index_;
};

}  // namespace
}  // namespace tessera

int main(int argc, char** argv) try {
  using namespace tessera;
  if (argc != 6)
    throw std::runtime_error("usage: CLUSTER_FILE CSV_FILE PARTY PAYLOAD_BYTES ROUNDS");
  client::Client client(client::load_options(argv[1], KeyKind::kOperator));
  std::stringstream csv;
  csv << std::ifstream(argv[2]).rdbuf();
  for (int round = std::stoi(argv[5]); round > 0; --round) {
    Life life(client, csv.str());
    life.sell(std::stoi(argv[3]), Bytes(std::stoul(argv[4]), 'x'));
    life.look();
    life.operate();
    life.correct(csv.str());
    life.end();
  }
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
