// The web tier of a cluster: callers that buy at several events, retry, sleep and die, and record
// all that they see.
#pragma once

#include "sim/cluster/caller.h"
#include "sim/cluster/list_shoppers.h"

namespace tessera::sim {

class Audience {
 public:
  struct Shape {
    size_t callers = 3;
    double calls_per_s = 100;
    size_t most_payload_bytes = 256;
    Duration patience = 1s;
    Duration hold_time = 1s;
    GroupId groups_in_old_file = 1;  // Some callers know no others. Events are created in these.
    bool adds_seats = true;          // A group refuses that until it has switched.
    bool changes_orders = false;
    bool cancels = false;
    bool lists = false;  // Events get waiting lists, and their holds are frozen and thawed.
  };

  Audience(Cluster& cluster, const Shape& shape);

  // The second step of creation. From its answer on, the event is on sale.
  void create(api::EventId event);
  // For a date that is archived soon after its creation, and is never among the events.
  void create_and_archive(api::EventId date);
  [[nodiscard]] bool archives(api::EventId event) const { return to_archive_.contains(event); }
  // Calls come at random times while this is set.
  void set_buying(bool buying);
  // Sends some earlier writes again, and reads all that each event has.
  void audit();
  // Reads what the checker must know of each list. No other call may follow.
  void disclose_lists();

  void restart_one();
  void put_one_to_sleep(Duration duration);

  [[nodiscard]] const std::vector<api::EventId>& events() const { return events_; }
  [[nodiscard]] const History& history() const { return history_; }
  // Calls under way, and those that wait to be tried again.
  [[nodiscard]] size_t open() const { return open_; }

 private:
  struct Buyer {
    std::unique_ptr<Caller> caller;
    std::map<size_t, Attempt*> open;
  };

  void start(size_t buyer);
  void burst();
  [[nodiscard]] api::Command creation(api::EventId event) const;
  api::HoldPackage draw_package(api::EventId series);
  api::EventId draw_of_series();
  // Takes an order that has been read through an exchange, or passes it on.
  void follow_with_change(const Attempt& answered);
  void follow_list(const Attempt& answered);
  api::Command draw_command(api::EventId event);
  void make_call(api::EventId event, const api::Command& command);
  void call_later(Duration delay, api::EventId event, const api::Command& command);
  void begin(size_t buyer, std::shared_ptr<const Operation> operation);
  void ended(Attempt& attempt);
  void repeat_old_write();

  Cluster& cluster_;
  Random& random_;
  Shape shape_;
  bool buying_ = false;
  std::vector<Buyer> buyers_;  // The first has the operator's key.
  std::vector<api::EventId> events_;
  std::map<api::EventId, Tickets> shoppers_;
  std::map<api::EventId, ListShoppers> list_shoppers_;
  std::map<api::EventId, UnixMs> openings_;
  std::map<api::EventId, bool> to_archive_;  // With whether that has been asked for.
  History history_;
  std::map<std::pair<api::EventId, api::OrderId>, api::Places> to_exchange_;
  size_t open_ = 0;
};

}  // namespace tessera::sim
