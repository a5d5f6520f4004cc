#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>

#include "tessera/frontends/gateway/sender.h"
#include "tessera/host/http/handler.h"

namespace tessera::gateway {

// Where one thread last found each event, or has heard that it is. A date is where its series is.
class Homes {
 public:
  [[nodiscard]] GroupId of(api::EventId event) const;
  // Between two groups, so that its calls say nothing of either.
  [[nodiscard]] bool is_underway(api::EventId event) const;
  void note(api::EventId event, api::Elsewhere place);

 private:
  // Past this, all are found again.
  static constexpr size_t kMaxMoved = 100'000;
  absl::flat_hash_map<api::EventId, GroupId> moved_;
  absl::flat_hash_set<api::EventId> underway_;
};

// Which groups and events have left one thread's calls unanswered for longer than a healthy group
// nearby does. Events count too, since one may be frozen for a silent group, and a date counts as
// its series.
class Silences {
 public:
  [[nodiscard]] bool is_silent(api::EventId scope, Instant now) const;
  void on_asked(api::EventId scope);
  void on_answered(api::EventId scope);

 private:
  static constexpr Duration kPatience = 100ms;
  // Past this, all are timed again.
  static constexpr size_t kMaxScopes = 100'000;
  absl::flat_hash_map<api::EventId, Instant> since_;  // A group is under its own scope.
};

// What the backends of one I/O thread share.
struct Station {
  http::Loop& loop;
  size_t thread = 0;  // Of `threads`.
  size_t threads = 1;
  Duration timeout{};
  std::function<void(const Stages&)> on_answer;
  Homes homes;
  Silences silences;
};

// One I/O thread's way to a set of senders. The calls of one turn go over together.
class Backend final : public Origin {
 public:
  // The threads' backends divide the senders' sockets among them.
  Backend(Station& station, Senders& senders);

  void submit(client::Request request, OnReply done, const Call* call = nullptr);
  void create_event(client::PackedEvent event, client::Callback done);
  void amend_event(client::Amendment amendment, client::Callback done);
  void archive_event(api::EventId event, api::Archive archive, client::Callback done);

 private:
  struct Link {
    Sender& sender;
    Errands leaving;
    std::unique_ptr<http::Alarm> alarm;
  };

  Errand& add(api::EventId event, OnReply done);
  static void work(Link& link);
  void take_back(Errands& errands) override;
  void on_move(api::EventId event, api::Elsewhere place) override;
  void log_silence(const std::string& reason);
  void deliver();

  Station& station_;
  std::deque<Link> links_;
  Instant log_due_;
  Errands delivering_;
  std::mutex mutex_;
  Errands returned_;
};

}  // namespace tessera::gateway
