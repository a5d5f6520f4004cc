// What is replicated, and what clients ask of it.
#pragma once

#include <deque>
#include <memory>

#include "sim/harness/random.h"
#include "tessera/replication/channel/call.h"
#include "tessera/tickets/state/backend.h"

namespace tessera::moves {
class Custody;
}

namespace tessera::sim {

struct Operation {
  RequestKind kind = RequestKind::kRead;
  uint64_t scope = 0;
  RequestId id;
  Bytes command;
  Bytes payload;
  Digest payload_digest;
  bool needs_operator = false;

  [[nodiscard]] bool writes() const { return kind != RequestKind::kRead; }
};

// One try of an operation, as its client saw it.
struct Attempt {
  std::shared_ptr<const Operation> operation;
  Instant started;
  Instant ended = kNever;
  channel::Ending ending = channel::Ending::kClosed;
  Stamp stamp;
  Bytes result;

  [[nodiscard]] bool answered() const { return ending == channel::Ending::kAnswered; }
  [[nodiscard]] Duration wait() const { return ended - started; }
};
using History = std::deque<Attempt>;

// A service, with the calls that a host makes on service::TicketService.
class StateMachine : public Service {
 public:
  virtual state::CheckpointJob freeze(Bytes meta) = 0;
  virtual bool install(const Snapshot& snapshot) = 0;
  virtual Checksum state_digest() = 0;
  // Null for a service without events.
  virtual moves::Custody* custody() { return nullptr; }
};

class Workload {
 public:
  virtual ~Workload() = default;

  virtual std::unique_ptr<StateMachine> open(std::shared_ptr<state::Backend> backend) = 0;
  // What must be answered before anything else is sent.
  [[nodiscard]] virtual std::optional<Operation> opening() const { return std::nullopt; }
  // Without an ID or a payload.
  virtual Operation next(Random& random) = 0;
  virtual void learn(const Attempt& answered) = 0;
  // Replays the answers against a plain model. Every write has at least one. Throws Violation.
  virtual void verify(const History& history) const = 0;
};

}  // namespace tessera::sim
