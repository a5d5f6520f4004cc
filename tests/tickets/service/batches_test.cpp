#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "tessera/replication/wire/strand.h"
#include "tessera/tickets/service/ticket_service.h"
#include "tessera/tickets/state/memory_backend.h"
#include "tickets/service/requests.h"
#include "tickets/state/helpers.h"

namespace tessera::service {
namespace {

// Gives the same requests to a service that expects them in batches, and to one that does not.
// Within a batch, IDs repeat, new clients make the tables grow, and events are created and
// archived.
class BatchedAndPlain {
 public:
  explicit BatchedAndPlain(uint8_t format) : format_(format) {}

  void run_entry() {
    std::vector<Request> requests;
    for (size_t count = 1 + below(80); count > 0; --count) {
      const Call& call = below(8) == 0 && !calls_.empty() ? recent_call() : new_call();
      Request& request = requests.emplace_back(call.request());
      request.format = format_;
      request.new_id = below(2) == 0;
    }
    now_ += below(20);
    ++index_;
    for (TicketService* service : {&batched_, &plain_})
      service->begin_entry({.index = index_, .time = now_, .format = format_});
    batched_.expect(requests);
    for (size_t i = 0; i < requests.size(); ++i) {
      const Stamp stamp{position_of(index_, i), now_};
      const Answer answer = ask(plain_, requests[i], stamp);
      ASSERT_EQ(encode(ask(batched_, requests[i], stamp)), encode(answer));
      const api::Result result = decode<api::Result>(answer.result).value();
      if (const auto* held = std::get_if<api::Held>(&result))
        holds_.emplace_back(requests[i].scope, held->hold);
    }
    ASSERT_EQ(batched_.state_digest(), plain_.state_digest());
    if (below(10) != 0) return;
    for (TicketService* service : {&batched_, &plain_}) service->freeze({1})();
  }

  [[nodiscard]] size_t holds() const { return holds_.size(); }

 private:
  static Answer ask(Service& service, const Request& request, Stamp stamp) {
    state::LastAnswer sink;
    request.kind == RequestKind::kRead ? service.read(request, stamp, sink)
                                       : service.write(request, stamp, sink);
    return sink.get();
  }

  uint32_t below(size_t bound) { return random_() % bound; }
  const Call& recent_call() {
    return calls_[calls_.size() - 1 - below(std::min<size_t>(calls_.size(), 1 + below(200)))];
  }

  // Now and then it has been used already, or leaves a gap.
  RequestId draw_id() {
    const uint32_t client = below(2) == 0 ? below(3) : below(500);
    const uint32_t counter = 1 + calls_.size() - std::min<size_t>(calls_.size(), below(50));
    const std::array ids{RequestId{{1, client}, counter}, RequestId{{2, counter}, 0},
                         wire::id_on_strand(client, 1 + below(2), counter)};
    return ids[below(ids.size())];
  }

  const Call& new_call() {
    const api::EventId event = api::event_id(1 + calls_.size() / 1000 + below(3), 0);
    if (below(30) == 0) {
      api::Manifest manifest = api::grid_manifest(2, 10, 25, 50, 100);
      manifest.terms = {.max_per_buyer = 8, .hold_ms = 200};
      return calls_.emplace_back(event, draw_id(), api::CreateEvent{pack(manifest)});
    }
    if (below(2000) == 0) return calls_.emplace_back(event, draw_id(), api::Archive{.force = true});
    if (below(3) == 0 && !holds_.empty()) {
      const auto [of, hold] =
          holds_[holds_.size() - 1 - below(std::min<size_t>(holds_.size(), 30))];
      if (below(4) == 0) {
        const api::Purchase purchase{hold, std::string(below(3) * 20, 'a' + below(26))};
        return calls_.emplace_back(of, draw_id(), purchase, bytes_of("payload"));
      }
      const auto part = below(4) == 0 ? std::optional(api::Places{{}, {0, 1}}) : std::nullopt;
      return calls_.emplace_back(of, draw_id(), api::Release{hold, part});
    }
    const api::BuyerId buyer = below(100);
    const api::Standing standing{0, static_cast<uint16_t>(below(2))};
    const std::string channel = below(10) == 0 ? "fans" : "";
    const auto section = below(4) == 0 ? std::optional<uint16_t>(below(2)) : std::nullopt;
    const std::vector<api::Command> choices{
        api::HoldSeats{buyer, {{below(490), 1 + below(3)}}, standing, channel},
        api::HoldBest{buyer, 2, section, {}, below(2) == 0, standing, channel},
        api::HoldStanding{buyer, standing, channel}, api::ReadAvailability{}};
    Call& call = calls_.emplace_back(event, draw_id(), choices[below(choices.size())]);
    if (below(30) == 0) call.command.resize(below(call.command.size()));
    return call;
  }

  uint8_t format_;
  std::mt19937 random_{1};
  TicketService batched_{std::make_shared<state::MemoryBackend>(), 0, bytes_of("secret")};
  TicketService plain_{std::make_shared<state::MemoryBackend>(), 0, bytes_of("secret")};
  std::deque<Call> calls_;
  std::vector<std::pair<api::EventId, api::HoldId>> holds_;
  Index index_{};
  UnixMs now_ = 1'800'000'000'000;
};

TEST(Batches, ExpectingRequestsChangesNoAnswerAndNoState) {
  for (uint8_t format = kOldestFormat; format <= kLogFormat; ++format) {
    BatchedAndPlain pair(format);
    for (int entry = 0; entry < 300; ++entry) ASSERT_NO_FATAL_FAILURE(pair.run_entry());
    EXPECT_GT(pair.holds(), 1000);
  }
}

}  // namespace
}  // namespace tessera::service
