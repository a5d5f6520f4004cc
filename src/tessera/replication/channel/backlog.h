#pragma once

#include <optional>
#include <utility>

#include "tessera/replication/channel/lanes.h"
#include "tessera/replication/wire/shed.h"

namespace tessera::channel {

// The calls that wait for credit, urgent ones first.
class Backlog {
 public:
  void push(OpenCall&& call, Instant now);
  // For a call whose body will get no answer. It goes before all that have not been sent, and
  // after those that were put back earlier.
  void put_back(OpenCall call);
  // For the plain reads that a parcel had no room for. They wait among the unsent calls again, by
  // their age, so they go after the urgent ones and may still be shed.
  void put_off(std::vector<OpenCall> reads);

  // The call to send next, or null. While calls time out, it is the newest if the oldest has used
  // half of its time. Otherwise a slow group would be sent only calls that are about to be given
  // up.
  [[nodiscard]] const OpenCall* next(Instant now) const;
  OpenCall pop(Instant now);
  [[nodiscard]] size_t bytes() const { return bytes_; }
  [[nodiscard]] size_t size() const { return returned_.size() + urgent_.size() + ordinary_.size(); }

  [[nodiscard]] bool shedding(Instant now) const;
  void on_timeout(Instant now) { timed_out_ = now; }
  // Call before `shed`. A wait through an outage lengthens the limits that follow, since the group
  // cannot know what this client has missed.
  void excuse(Instant outage_began, Instant now);
  // The group had room when it was `heard`. If all have caught up by then, the excuse is over.
  void on_room(Instant heard);
  // Sheds the calls that have waited longer than `limit`, but no urgent one, and those for which
  // there was no memory. With a limit, scopes take turns from then on.
  void shed(std::optional<Duration> limit, Instant now);
  // Those that have been shed, or have run out of time unsent, since the last call.
  wire::Shed take_shed() { return std::exchange(untold_, {}); }
  [[nodiscard]] Instant next_shed(std::optional<Duration> limit, Instant now) const;
  template <class Visit>
  void for_each(Visit visit) {
    for (OpenCall& call : returned_) visit(call);
    for (OpenCall& call : urgent_) visit(call);
    ordinary_.for_each(visit);
  }
  // Ends the calls that are due by `now` with `ending`, and returns the earliest deadline left.
  Instant end_due(Instant now, Ending ending);

 private:
  void count_shed(const OpenCall& call) {
    untold_.add({1, wire::Shed::tag_of(call.scope)}, ++ever_shed_);
  }
  [[nodiscard]] bool doomed(const OpenCall& oldest, Instant now) const;
  [[nodiscard]] Duration longest_wait(Duration limit, Instant now) const;

  Lane returned_;
  Lane urgent_;
  Lanes ordinary_;
  std::vector<OpenCall> shed_;
  size_t bytes_ = 0;
  wire::Shed untold_;
  uint64_t ever_shed_ = 0;
  Duration excuse_{};
  Instant looked_;  // When it last went through the lanes.
  Instant excused_;
  Instant outage_ended_;
  Instant timed_out_ = Instant::min();
  Instant last_shed_ = Instant::min();
};

}  // namespace tessera::channel
