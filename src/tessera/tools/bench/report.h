#pragma once

#include <boost/json/object.hpp>

#include "tessera/tools/bench/results.h"

namespace tessera::bench {

// The fields are listed in docs/benchmarking.md.
boost::json::object make_report(const Plan& plan, const Results& results);

// Indented JSON, with numbers as people write them.
std::string to_text(const boost::json::value& report);

// A few lines for a person. The verdict is the last.
std::string summary_of(const boost::json::object& report);
// Each replica's share of its group's replies, a line for each group.
std::string reply_shares_of(const boost::json::object& report);

}  // namespace tessera::bench
