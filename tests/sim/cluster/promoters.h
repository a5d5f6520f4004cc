// Operators who create and archive events through the library's own steps, and are cut short at any
// of them.
#pragma once

#include "sim/cluster/caller.h"
#include "tessera/host/client/steps.h"

namespace tessera::sim {

// It has one name, which it uses for one event after another.
class Promoter {
 public:
  Promoter(Cluster& cluster, Caller& caller, std::string name);

  void start();
  // From now on nothing is cut short. It frees its name, and leaves one new event on sale.
  void wind_up() { winding_up_ = true; }
  [[nodiscard]] bool done() const { return done_; }

 private:
  using Steps = std::function<void(client::Submitter&, client::Callback)>;
  // Null if the operation was cut short.
  using Then = std::function<void(const client::Reply*)>;
  struct Creation {
    client::PackedEvent event;
    std::optional<api::Result> verdict;  // The first answer that was done, or not done.
    bool tried = false;
  };
  struct Hold {
    api::EventId event = 0;
    std::optional<std::pair<api::Result, Stamp>> first;
  };

  void act();
  void go_on();
  void come_back_later();
  void send(const client::Request& request, bool fresh, const client::Callback& done);
  void run(bool may_be_cut, const Steps& steps, const Then& then);
  void find(const std::function<void(const api::EventEntry*)>& then);
  size_t plan_creation();
  void create(size_t number, bool may_be_cut, const Then& then);
  void archive(api::EventId event, bool may_be_cut, const Action& then);
  void hold(size_t number, const Action& then);
  void finish();
  void check_one_on_sale() const;

  Cluster& cluster_;
  Random& random_;
  Caller& caller_;
  std::string name_;
  std::deque<client::Submitter> submitters_;  // One for each operation.
  std::deque<Creation> creations_;
  std::deque<Hold> holds_;
  std::set<api::EventId> events_;  // All that have had the name.
  size_t abandoned_ = 0;  // Calls that are still on their way, though their sender is gone.
  bool winding_up_ = false;
  bool done_ = false;
};

}  // namespace tessera::sim
