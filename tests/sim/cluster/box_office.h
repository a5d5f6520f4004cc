// Callers that create, sell, amend and archive events while groups lose parts of their logs. The
// model of a sale knows no losses, so these check what must hold even then.
#pragma once

#include "sim/cluster/caller.h"
#include "sim/cluster/ledger.h"

namespace tessera::sim {

class BoxOffice {
 public:
  BoxOffice(Cluster& cluster, Ledger& ledger);

  // Each of these goes on until it has an answer. A creation may be repeated.
  void create(api::ReserveEvent event);
  void buy(api::EventId event);
  void amend(api::EventId event);
  void archive(api::EventId event);
  void order(api::EventId event, const api::Command& command);
  // Each call to this event must be answered in that time.
  void expect_answers(api::EventId event, Duration within) { limits_[event] = within; }

  // Runs the cluster until every caller has reached every event, and checks what they find.
  void audit(Duration limit);
  // The same, until a consumer of the feed of orders has just the orders of the events on sale.
  void await_feed(Duration limit);

  // Those whose creation has been confirmed.
  [[nodiscard]] const std::vector<api::EventId>& events() const { return events_; }
  [[nodiscard]] size_t open() const { return open_; }
  [[nodiscard]] uint64_t calls() const { return calls_; }
  // The serial number of the last that has been reserved, or 0.
  [[nodiscard]] uint64_t newest_series() const {
    const api::EventId last = names_.empty() ? 0 : api::tenant_of(names_.rbegin()->first);
    return api::is_series(last) ? api::serial_of(last & ~api::kSeriesBit) : 0;
  }
  // Whether group 0 has had a loss between the two steps of its creation.
  [[nodiscard]] bool straddles_a_loss(api::EventId event) const {
    return straddling_.contains(event);
  }

 private:
  using Then = std::function<void(const api::Result&)>;
  // The same number must always come from the same call.
  using Number = std::tuple<std::string_view, api::EventId, uint64_t>;
  struct Sale {
    api::SeatNumber seat = 0;
    std::string reference;
  };

  void call(api::EventId scope, const api::Command& command, const Then& then = {});
  void call(Caller& caller, api::EventId scope, const api::Command& command, const Then& then);
  void note_answer(uint64_t call, api::EventId event, const api::Result& result, Stamp stamp,
                   Position earlier);
  void note_number(const Number& number, uint64_t call);
  void check_orders(api::EventId event, const api::Result& exported);
  void follow_feed(GroupId group);
  void keep(const api::FeedRecord& record);

  Cluster& cluster_;
  Random& random_;
  Ledger& ledger_;
  std::deque<Caller> callers_;
  std::vector<api::EventId> events_;
  std::map<api::EventId, std::string> names_;
  std::set<api::EventId> straddling_;
  std::map<Number, uint64_t> numbers_;
  std::map<api::EventId, Position> positions_;  // The highest that has been answered.
  std::map<api::EventId, std::map<api::OrderId, Sale>> sales_;
  std::map<api::EventId, std::map<api::RecordId, api::OrderId>> feed_;
  std::map<api::EventId, Duration> limits_;
  uint64_t calls_ = 0;
  size_t open_ = 0;
};

}  // namespace tessera::sim
