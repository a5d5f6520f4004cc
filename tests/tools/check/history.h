// A history that a test can write, spoil and check.
#pragma once

#include <deque>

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

inline void record(Recorder& recorder, const Try& call) {
  recorder.record({call.event, kind_of(call.command) != RequestKind::kRead, call.id,
                   encode(call.command), payload_checksum(call), call.sent, call.ended, call.fate,
                   call.stamp, encode(call.result), call.from_operator});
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
};

inline std::string examples_of(const Verdict& verdict) {
  std::string text;
  for (const std::string& example : verdict.examples) text += example + '\n';
  return text;
}

}  // namespace tessera::check
