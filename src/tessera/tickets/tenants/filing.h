// The catalogue stores results that belong to events, and so does not file them all as they come.
#pragma once

#include "tessera/tickets/results/results.h"

namespace tessera::tenants {

// Before this format, all creations share one scope of keys.
constexpr uint8_t kKeysByNameFormat = 5;

// A request as its result is filed, and that result's stamp.
struct Filing {
  // A creation's key belongs to its name, and a rename takes the stamp that it states. Both are
  // known without the fields that may differ in a retry.
  Filing(const Request& logged, Stamp now, results::Results& stored);
  Filing(const Filing&) = delete;

  Request request;
  Stamp stamp;

 private:
  Bytes command_;
};

}  // namespace tessera::tenants
