#pragma once

#include "tessera/replication/replica/replica.h"

namespace tessera::server {

// The latest term in which a replica's log may end. One of 0.2.0 reports no last term, and only its
// current term bounds that.
inline Term latest_last_term(const replica::Report& report) {
  const bool unreported = report.last_term == Term{} && report.last != Index{};
  return unreported ? report.term : report.last_term;
}

}  // namespace tessera::server
