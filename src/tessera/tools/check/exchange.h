// Joins the processes of one benchmark over TCP, to share plans, clocks and records. It is neither
// encrypted nor authenticated, and carries data only: run it on a network that you trust.
#pragma once

#include <string>

#include "tessera/base/bytes.h"
#include "tessera/base/time.h"
#include "tessera/tools/check/spool.h"

namespace tessera::check {

class Link;

struct ExchangeOptions {
  uint32_t rank = 0;  // This process's number, from 0.
  uint32_t count = 1;
  std::string first_host = "127.0.0.1";  // Where rank 0 runs.
  uint16_t port = 7900;                  // Rank r listens on port + r, while joining.
  uint64_t plan = 0;                     // Must be equal everywhere: a digest of the workload, say.
  Duration join_timeout = 120s;
  Duration clock_shift{};  // What the recorded times add to the steady clock.
};

// Bounds on what to add to one process's steady clock to get rank 0's.
struct ClockOffset {
  int64_t least_us = 0;
  int64_t most_us = 0;
  [[nodiscard]] Duration middle() const { return Duration((least_us + most_us) / 2); }
  [[nodiscard]] Duration error() const { return Duration((most_us - least_us + 1) / 2); }
};

// Every process makes the same calls in the same order, from one thread at a time. Each blocks, and
// throws std::runtime_error if a peer is lost. A lone process opens no socket.
class Exchange {
 public:
  // Returns once all have joined.
  explicit Exchange(const ExchangeOptions& options = {});
  ~Exchange();

  [[nodiscard]] uint32_t rank() const { return rank_; }
  [[nodiscard]] uint32_t count() const { return static_cast<uint32_t>(links_.size()); }

  void barrier();
  // Everyone gets rank 0's blob.
  Bytes broadcast(ByteView blob);
  // Rank 0 gets everyone's blob, by rank. The others get nothing.
  std::vector<Bytes> gather(ByteView blob);

  // Call it just before the load; check() calls it again afterwards. Returns this process's
  // offset as measured now.
  ClockOffset measure_clocks();
  // By rank, and wide enough to cover every measurement so far, and so the drift between them.
  [[nodiscard]] const std::vector<ClockOffset>& clocks() const { return clocks_; }

  // Moves chunks so that each key is whole in one process, and the processes hold similar amounts.
  void shuffle(Spool& spool);

 private:
  void join(const ExchangeOptions& options);
  std::map<uint64_t, uint32_t> agree_on_owners(const std::map<uint64_t, uint64_t>& sizes);

  uint32_t rank_;
  Duration clock_shift_;
  std::vector<std::unique_ptr<Link>> links_;  // By rank. This process's own is empty.
  std::vector<ClockOffset> clocks_;
};

}  // namespace tessera::check
