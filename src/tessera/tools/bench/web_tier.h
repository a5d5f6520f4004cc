#pragma once

#include "tessera/host/client/request.h"
#include "tessera/tools/bench/plan.h"
#include "tessera/tools/bench/tally.h"
#include "tessera/tools/workload/random.h"

namespace tessera::bench {

// The clients that one thread drives. Each stands for a web-tier process.
class WebTier {
 public:
  // A client for each share of the load. A lone one gets a companion with no share, because
  // repeats and retries must come from another client.
  WebTier(const std::vector<double>& shares, workload::Random random)
      : random_(random), load_(shares), size_(std::max<size_t>(shares.size(), 2)) {}
  virtual ~WebTier() = default;

  [[nodiscard]] size_t size() const { return size_; }
  uint16_t draw() { return load_.draw(random_); }
  uint16_t draw_other_than(uint16_t client) {
    const uint16_t drawn = draw();
    return drawn != client ? drawn : (client + 1 + random_.below(size() - 1)) % size();
  }
  [[nodiscard]] virtual size_t open_calls(uint16_t client) const = 0;

  // Gets ready for a load that starts at full speed. Throws std::runtime_error.
  virtual void prepare() {}
  virtual RequestId submit(uint16_t client, client::Request&& request, client::Callback&& done) = 0;
  // Callbacks run within these three. The first does what there is to do.
  virtual void poll(Instant now) = 0;
  // Sleeps until `until`, or until there is something to do.
  virtual void wait(Instant until) = 0;
  // Ends the client's calls with Cause::kClosed, and puts a new client in its place.
  virtual void replace(uint16_t client) = 0;

  // At the end of the load, adds what it has counted. That includes the clients that are gone.
  virtual void report(Tally& tally) const = 0;

 protected:
  workload::Random& random() { return random_; }

 private:
  workload::Random random_;
  workload::Weighted load_;
  size_t size_;
};

// Each client is one of the library's.
std::unique_ptr<WebTier> make_library_tier(const Plan& plan, const std::vector<double>& shares,
                                           workload::Random random);
// They call the plan's gateways, and note in `tally` any answer that the API does not allow.
std::unique_ptr<WebTier> make_http_tier(const Plan& plan, const std::vector<double>& shares,
                                        workload::Random random, GatewayTally& tally);

}  // namespace tessera::bench
