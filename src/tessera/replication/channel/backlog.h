#pragma once

#include <boost/container/deque.hpp>
#include <optional>
#include <utility>

#include "tessera/replication/channel/call.h"

namespace tessera::channel {

struct OpenCall : Call {
  Instant queued;
  uint8_t tries = 0;     // How many bodies it has been packed in.
  uint8_t refusals = 0;  // How often a replica had no time to read its answer from the disk.

  [[nodiscard]] bool open() const { return static_cast<bool>(done); }
  [[nodiscard]] bool is_plain_read() const { return kind == RequestKind::kRead && !urgent; }
  [[nodiscard]] size_t bytes() const { return command.size() + payload.size() + kOverheadBytes; }
  void end(Ending ending, Stamp stamp = {}, ByteView result = {}, const Stages& stages = {},
           uint8_t format = 0) {
    std::exchange(done, nullptr)({ending, tries > 0, stamp, result, stages, this, format});
  }

  // The most that a request takes in a core, beside its command and its payload.
  static constexpr size_t kOverheadBytes = 80;
};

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
  // there was no memory.
  void shed(std::optional<Duration> limit, Instant now);
  // How many have been shed, or have run out of time unsent, since the last call.
  uint64_t take_shed_count() { return std::exchange(shed_count_, 0); }
  [[nodiscard]] Instant next_shed(std::optional<Duration> limit, Instant now) const;
  template <class Visit>
  void for_each(Visit visit) {
    for (OpenCall& call : returned_) visit(call);
    for (OpenCall& call : urgent_) visit(call);
    for (OpenCall& call : ordinary_) visit(call);
  }
  // Ends the calls that are due by `now` with `ending`, and returns the earliest deadline left.
  Instant end_due(Instant now, Ending ending);

 private:
  // A std::deque would allocate for every second call.
  using Queue =
      boost::container::deque<OpenCall, void,
                              boost::container::deque_options_t<boost::container::block_size<16>>>;

  static auto& first_queue(auto& self) {
    return !self.returned_.empty() ? self.returned_
           : !self.urgent_.empty() ? self.urgent_
                                   : self.ordinary_;
  }
  [[nodiscard]] Duration longest_wait(Duration limit, Instant now) const;

  Queue returned_;
  Queue urgent_;
  Queue ordinary_;
  std::vector<OpenCall> shed_;
  size_t bytes_ = 0;
  uint64_t shed_count_ = 0;
  Duration excuse_{};
  Instant excused_;
  Instant outage_ended_;
  Instant timed_out_ = Instant::min();
  Instant last_shed_ = Instant::min();
};

}  // namespace tessera::channel
