#pragma once

#include "tessera/tools/bench/buyers.h"
#include "tessera/tools/bench/plan.h"
#include "tessera/tools/bench/tally.h"
#include "tessera/tools/bench/web_tier.h"
#include "tessera/tools/check/record.h"

namespace tessera::bench {

// Sees each of one thread's requests through all its tries, recording every try and counting the
// request once.
class Flights {
 public:
  struct Links {
    Buyers& buyers;
    Ledger& ledger;
    Tally& tally;
    check::Recorder& recorder;
  };
  Flights(const Plan& plan, const std::vector<double>& client_shares, Links links,
          workload::Random random);

  // Times in the tally count from here.
  void set_start(Instant start) { start_ = start; }

  void offer(const Request& request, Instant intended, Instant now);
  // Sends a parked write again, only to learn its outcome.
  void settle(const Request& request, Instant now);
  // A client vanishes, and a new one sends what it left unanswered.
  void replace_a_client(Instant now);

  // Sends what is due and takes the answers.
  void poll(Instant now);
  // Sleeps until `until`, or until there is something to poll for.
  void wait(Instant until);

  [[nodiscard]] size_t offered_open() const { return offered_open_; }
  [[nodiscard]] size_t settling() const { return settling_; }
  [[nodiscard]] Duration total_wait() const { return total_wait_; }
  [[nodiscard]] const WebTier& web_tier() const { return *web_tier_; }

 private:
  using FlightId = uint32_t;
  struct Flight {
    Request request;
    Instant intended;
    Instant last_ended;
    Checksum payload;
    FlightId successor = 0;  // Likely to be answered next, and so fetched into the cache.
    uint16_t holders = 0;    // Tries, queues and timers that name it.
    uint16_t retries = 0;
    bool settling = false;
    std::optional<GroupId> group;  // Of its last try.
    bool answered = false;
    bool shed = false;
    bool in_doubt = false;
    bool only_try = false;  // As in check::Call.
  };
  // It never moves its flights. A deque's indexing takes several times as long.
  class Table {
   public:
    Flight& operator[](FlightId id) const { return blocks_[id / kBlock][id % kBlock]; }
    FlightId add() {
      if (size_ % kBlock == 0) blocks_.push_back(std::make_unique<Flight[]>(kBlock));
      return size_++;
    }

   private:
    static constexpr FlightId kBlock = 512;
    std::vector<std::unique_ptr<Flight[]>> blocks_;
    FlightId size_ = 0;
  };
  struct Queued {
    FlightId flight;
    Instant time;  // When a timer is due, or when a backlog took the flight.
  };

  // Into the cache.
  void fetch(FlightId id) const;
  FlightId open(const Request& request, Instant intended, bool settling);
  void dispatch(FlightId id, uint16_t client, Instant now);
  void send(FlightId id, uint16_t client, Instant now, Duration timeout);
  Bytes make_payload(const Request& request);
  void send_backlogs(Instant now);
  void plan_retry(FlightId id, Instant now);
  void send_retries(Instant now);
  void on_reply(FlightId id, Instant sent, const client::Reply& reply);
  void count(const Flight& flight, Outcome outcome, const Stages& stages = {});
  void release(FlightId id);

  const Plan& plan_;
  const workload::Traffic& traffic_;
  Links links_;
  workload::Random random_;
  Instant start_;
  // All of these are bounded by the rate times the timeout.
  Table flights_;
  std::vector<FlightId> free_;
  std::deque<Queued> retry_timers_;
  std::vector<std::deque<Queued>> backlogs_;  // By client, with client_max_in_flight.
  std::vector<FlightId> newest_;  // By client, and then by the group where its event was created.
  std::vector<FlightId> orphans_;
  size_t offered_open_ = 0;
  size_t settling_ = 0;
  Duration total_wait_{};
  Bytes command_;
  Bytes next_payload_;
  std::unique_ptr<WebTier> web_tier_;  // Last, because its clients call back as they close.
};

}  // namespace tessera::bench
