#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "tessera/base/time.h"

namespace tessera::net {

struct Resolution {
  // The last that the host had, which outlast a failure. The first stays first while it is listed.
  std::vector<uint32_t> ips;
  std::string problem;  // Why the last look-up failed, if it did.
  // When the first look-up began, until that has ended.
  Instant awaited_since = kNever;
};

// Looks host names up without holding up its callers, on any threads. A look-up has a thread only
// while it lasts, so a name server that hangs on one name delays no other.
class Resolver {
 public:
  // Further look-ups wait for one of these.
  static constexpr size_t kMaxThreads = 32;
  // A name that has failed is tried again this often, if it is asked for.
  static constexpr Duration kRetryGap = 1s;

  // As os::resolve_all. It may be called after the resolver has gone.
  using LookUp = std::function<std::vector<uint32_t>(const std::string& host)>;

  explicit Resolver(LookUp look_up);
  // The one that asks the system. In the child of a fork it begins afresh.
  static Resolver& of_process();

  // What is known now. If that is older than `max_age`, a look-up begins.
  Resolution find(const std::string& host, Duration max_age);

 private:
  struct Shared;
  std::shared_ptr<Shared> shared_;
};

}  // namespace tessera::net
