// What a report says of waiting lists, and of a stop of the payments.
#pragma once

#include <boost/json/object.hpp>

#include "tessera/tools/bench/plan.h"
#include "tessera/tools/bench/results.h"

namespace tessera::bench {

// Adds "waiting_list" and "payment_stop", if the workload has them.
void add_lists(boost::json::object& report, const Plan& plan, const Results& results);

// Each takes that part of the report.
std::string list_line(const boost::json::value& list);
std::string bots_line(const boost::json::value& list);
std::string payments_line(const boost::json::value& stop);

}  // namespace tessera::bench
