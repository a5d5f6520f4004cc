// The replicated state machine, as replication sees it.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "tessera/replication/wire/request.h"

namespace tessera {

struct Answer {
  Stamp stamp;
  Bytes result;
};

// Produces an answer that needs the disk. It may run on any thread, much later, more than once or
// never, and may outlive the service's current state. It changes nothing.
using LateAnswer = std::function<Answer()>;

// Takes exactly one call for each request.
class AnswerSink {
 public:
  virtual ~AnswerSink() = default;
  virtual void answer(Stamp stamp, ByteView result) = 0;
  virtual void defer(LateAnswer late) = 0;
};

struct EntryStart {
  Index index{};
  UnixMs time = 0;
  bool stepped = false;
  uint8_t format = kLogFormat;  // By whose rules it is applied. It never falls along a log.
  // The right time may be this much later. A request whose answer turns on that must be put off.
  uint32_t doubt_ms = 0;
};

// Deterministic: equal calls give equal answers and state, on every replica and across restarts.
// One thread calls it. A request's bytes are untrusted.
class Service {
 public:
  virtual ~Service() = default;

  // Comes before each entry's requests. If it has `stepped` over a gap, or its time is before the
  // last entry's, the service's deadlines move with it, and none comes nearer.
  virtual void begin_entry(const EntryStart& entry) = 0;
  // Optional, and changes no answer: these requests come next, so the service can do for all of
  // them at once what each would need. They stay unchanged, and where they are, until they have
  // been given to `write` or `read`, or until the next call of this or of begin_entry.
  virtual void expect(std::span<const Request> /*requests*/) {}
  // A repeated ID is answered with its original stamp and result.
  virtual void write(const Request& request, Stamp stamp, AnswerSink& sink) = 0;
  // Runs on one replica only, so it leaves no trace in the replicated state.
  virtual void read(const Request& request, Stamp stamp, AnswerSink& sink) = 0;
  // Comes after each entry's requests, so it is quick. Replicas compare what it returns.
  virtual Checksum sample_state() = 0;
  // Asked between entries. While it gives a time, one comes at least every second even with no
  // request, and one comes at that time. Replicas need not agree on it.
  virtual std::optional<UnixMs> awaits_time() { return std::nullopt; }
  // Asked between entries too. While it is true, each entry that has a later time has `stepped`.
  virtual bool wants_steps() { return false; }
  // Asked every few seconds. True if the log may hold payloads that the state has erased, unless
  // that was said already since they were logged.
  virtual bool take_erasures() { return false; }
};

// Picks the requests that must not be logged, by what apply may not depend on, such as a key that
// can be changed. It runs on the replica's thread.
using Screen = std::function<bool(const Request&)>;

struct SnapshotFile {
  std::string name;  // Without a folder.
  uint64_t size = 0;
  // The same name, from the same run of the same replica, always has the same content, though
  // the file may grow.
  bool immutable = false;
  bool operator==(const SnapshotFile&) const = default;
};

// A frozen checkpoint, as files.
struct Snapshot {
  Bytes meta;  // Replication's own record of the checkpoint: index, term, time and members.
  std::vector<SnapshotFile> files;
};

}  // namespace tessera
