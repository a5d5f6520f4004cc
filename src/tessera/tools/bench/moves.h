// A run's moves: making some at random, and reporting all that happened.
#pragma once

#include <boost/json.hpp>

#include "tessera/tools/bench/results.h"

namespace tessera::bench {

// Asks for the workload's moves until the load ends. `lineup` gives the events on sale.
void stir_events(const Plan& plan, Instant start, const std::function<Lineup()>& lineup,
                 const std::stop_token& stop);

// Adds "moves" and "balance" to a report.
void add_moves(boost::json::object& report, const Plan& plan, const Results& results);
// What a summary says of those two.
std::string moves_line(const boost::json::object& report);

}  // namespace tessera::bench
