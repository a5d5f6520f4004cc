// The gateways of a run: starting them, sharing them out, and asking them what they did.
#pragma once

#include <deque>

#include "tessera/host/http/client.h"
#include "tessera/tools/bench/plan.h"
#include "tessera/tools/bench/tally.h"
#include "tessera/tools/cluster/process.h"

namespace tessera::bench {

// Gateways on this machine's loopback interface, which die with this object or this process.
class LocalGateways {
 public:
  // Blocks until they listen. `flags` are for `tessera gateway`, and `folder` is for their logs.
  LocalGateways(size_t count, const std::vector<std::string>& flags, std::filesystem::path folder);
  ~LocalGateways();

  [[nodiscard]] const std::vector<std::string>& urls() const { return urls_; }
  // The end of the log of each that has exited.
  [[nodiscard]] std::vector<std::string> problems() const;

 private:
  [[nodiscard]] std::filesystem::path file_of(size_t gateway, std::string_view kind) const;

  std::filesystem::path folder_;
  std::deque<cluster::Child> children_;
  std::vector<std::string> urls_;
};

// The gateways that get a group's calls.
struct Serving {
  size_t first = 0;
  size_t step = 1;
  size_t count = 1;

  [[nodiscard]] size_t at(size_t place) const { return first + place * step; }
};
Serving gateways_for(const Plan& plan, GroupId group);

// Places in http::Answer::headers.
enum KeptHeader : uint8_t { kGroupHeader, kRetryAfter };
http::ClientOptions client_options(const Plan& plan, size_t connections_each);
// How many connections to each gateway may carry this share of the whole rate.
size_t connections_for(const Plan& plan, double share);

// Has the gateways load these events' labels, as the visits before a real sale would. Throws
// std::runtime_error if one does not answer, or is not fit for the run.
void warm_gateways(const Plan& plan, const std::vector<api::EventId>& events);

// What the gateways that this share answers for did during the load.
Tally watch_gateways(const Plan& plan, Instant start, const std::stop_token& stop);

}  // namespace tessera::bench
