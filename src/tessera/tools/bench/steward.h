#pragma once

#include <deque>
#include <map>

#include "tessera/host/client/embedded_client.h"
#include "tessera/tools/bench/plan.h"
#include "tessera/tools/check/record.h"

namespace tessera::bench {

// The operator's work around a sale: it creates events, reads their orders back and archives them.
// Work runs only inside run_until and finish, which throw std::runtime_error if a step is refused
// or gets no answer within the plan's patience.
class Steward {
 public:
  Steward(const Plan& plan, check::Spool& spool);

  // In the group that has `beside`. Without that, names are reserved in the order of the calls.
  void create(std::string name, uint64_t expected_demand, std::optional<api::EventId> beside,
              std::function<void(api::EventId)> done);
  // Blocks until it exists. The events that follow are its dates.
  api::EventId create_series(std::string name, uint32_t max_per_buyer);
  // Puts all the event's orders, with their payloads, in the record, and what its list discloses.
  void read_back(api::EventId event, bool then_archive);
  // The thaw waits for the freeze's answer.
  void freeze(api::EventId event, Instant from, Instant until);

  void run_until(Instant until);
  // Runs until no work is left, and flushes the record.
  void finish();

  [[nodiscard]] size_t datagram_bytes() const;

  // With waiting lists, when the events that it creates open.
  [[nodiscard]] UnixMs opens_at() const { return opens_at_; }

  // Other groups' events whose creation the heir answered.
  [[nodiscard]] std::span<const api::EventId> answered_by_heir() const { return answered_by_heir_; }

 private:
  // Keeps the replies in flight within a socket's buffer.
  static constexpr size_t kMaxOpenCalls = 16;
  static constexpr size_t kPageBytes = 64 * kKiB;

  struct Step {
    api::EventId event = api::kCatalogue;
    api::Command command;
    std::function<void(const api::Result&)> then;
    std::optional<RequestId> id;
    Instant give_up = kNever;
  };

  void reserve(api::ReserveEvent command, Bytes packed_manifest,
               std::function<void(api::EventId)> done);
  void read_page(api::EventId event, api::OrderId after, bool then_archive);
  void read_offers(api::EventId event, uint64_t after);
  void archive(api::EventId event);
  void send(Step step);
  void on_reply(Step step, Instant sent, const client::Reply& reply);
  void turn(Instant until);

  const Plan& plan_;
  UnixMs opens_at_ = 0;
  Checksum manifest_checksum_;
  Digest manifest_digest_;
  Bytes packed_manifest_;
  uint32_t orders_per_page_;
  api::EventId series_ = 0;
  check::Recorder recorder_;
  std::deque<Step> ready_;  // At most one step for each event.
  std::multimap<Instant, Step> planned_;
  std::vector<Step> to_retry_;
  Instant retry_at_ = kNever;
  std::vector<api::EventId> answered_by_heir_;
  std::string failure_;
  client::EmbeddedClient client_;  // Last, because it calls back as it closes.
};

}  // namespace tessera::bench
