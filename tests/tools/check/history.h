// A history that a test can write, spoil and check.
#pragma once

#include <deque>
#include <map>

#include "tessera/base/codec.h"
#include "tessera/tickets/api/command.h"
#include "tessera/tickets/api/result.h"
#include "tessera/tools/check/checker.h"

namespace tessera::check {

constexpr api::EventId kShow = api::event_id(1, 0);
constexpr api::EventId kOtherShow = api::event_id(2, 0);

struct Try {
  api::EventId event = kShow;
  RequestId id;
  api::Command command;
  std::string payload;
  Instant sent;
  Instant ended;
  Fate fate = Fate::kAnswered;
  Stamp stamp;
  api::Result result;
  bool from_operator = true;
};

inline Checksum payload_checksum(const Try& call) {
  return call.payload.empty() ? Checksum{} : checksum_of(bytes_of(call.payload));
}

inline void record(Recorder& recorder, const Try& call, bool only_try = false) {
  recorder.record({call.event, kind_of(call.command) != RequestKind::kRead, call.id,
                   encode(call.command), payload_checksum(call), call.sent, call.ended, call.fate,
                   call.stamp, encode(call.result), call.from_operator, only_try});
}

// Calls follow each other, an entry each, 10 ms apart.
struct History {
  std::deque<Try> calls;
  Background background;
  Index index{};
  UnixMs time = 1'000'000;

  Try& add(api::Command command, api::Result result, api::EventId event = kShow) {
    time += 10;
    const Instant sent{std::chrono::milliseconds(time)};
    return calls.emplace_back(Try{.event = event,
                                  .id = {{1, 2}, calls.size() + 1},
                                  .command = std::move(command),
                                  .sent = sent,
                                  .ended = sent + 1ms,
                                  .stamp = {position_of(++index, 0), time},
                                  .result = std::move(result)});
  }

  // The next entry ages no hold.
  void stand_still(UnixMs from, UnixMs to) {
    background.standstills.push_back(
        {api::group_scope(0), {0, from}, {position_of(index + 1, 0), to}});
  }

  // A later try of the same ID, with the same answer.
  Try& repeat(const Try& first) {
    Try& again = add(first.command, first.result, first.event);
    again.id = first.id;
    again.payload = first.payload;
    again.stamp = first.stamp;
    return again;
  }

  [[nodiscard]] Verdict check(const SpoolOptions& options = {}) const {
    Spool spool(options);
    Recorder recorder(spool);
    for (const Try& call : calls) record(recorder, call);
    recorder.flush();
    return check::check(spool, 2, background);
  }

  // As a long run is checked: several threads have recorded it, without the IDs that had one try,
  // it lies on disk, and an event's tries are too many to join at once.
  [[nodiscard]] Verdict check_as_if_long(size_t sort_bytes = 20) const {
    std::map<std::pair<api::EventId, RequestId>, int> tries;
    for (const Try& call : calls) ++tries[{call.event, call.id}];
    Spool spool({.memory_bytes = 0, .sort_bytes = sort_bytes});
    std::array<Recorder, 3> recorders{Recorder(spool), Recorder(spool), Recorder(spool)};
    for (size_t i = 0; i < calls.size(); ++i) {
      Recorder& recorder = recorders.at(i % recorders.size());
      record(recorder, calls[i], tries[{calls[i].event, calls[i].id}] == 1);
      if (i % 100 == 0) recorder.flush();
    }
    for (Recorder& recorder : recorders) recorder.flush();
    return check::check(spool, 2, background);
  }
};

inline std::string examples_of(const Verdict& verdict) {
  std::string text;
  for (const std::string& example : verdict.examples) text += example + '\n';
  return text;
}

}  // namespace tessera::check
