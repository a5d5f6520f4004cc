// What a gateway has done, for Prometheus.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "tessera/base/wait_histogram.h"
#include "tessera/frontends/gateway/call.h"

namespace tessera::gateway {

void serve_metrics(const SharedCall& call);

// Each I/O thread counts for itself, so that they share no cache line. Any may ask for the text.
class Metrics {
 public:
  // The senders must outlive it.
  Metrics(size_t threads, std::vector<const Senders*> senders, double injected_loss);

  // `operation` is as in Match, or 0 for what is no operation.
  void count(size_t thread, size_t operation, const http::Response& answer, Duration wait);
  void count(size_t thread, const Stages& stages);
  void set_certificate_end(UnixMs end) { certificate_end_ = end; }
  [[nodiscard]] std::string text() const;

 private:
  // An operation, an HTTP status, and "ok" or a problem's code.
  using Ending = std::tuple<size_t, unsigned, std::string_view>;
  struct Counts {
    absl::flat_hash_map<Ending, uint64_t> answers;
    std::vector<WaitHistogram> waits;  // By operation.
    std::array<WaitHistogram, kStageNames.size()> stages;
  };
  struct alignas(64) Sheet {
    mutable std::mutex mutex;
    Counts counts;
  };

  [[nodiscard]] Counts sum() const;

  std::deque<Sheet> sheets_;
  const std::vector<const Senders*> senders_;
  const double injected_loss_;
  const UnixMs started_;
  std::atomic<UnixMs> certificate_end_ = 0;  // 0 without TLS.
};

}  // namespace tessera::gateway
