// The runs that earlier releases found in a row. They took a file's reading for its identity, so a
// key that they stored is recognised only by that reading. Nothing is ever sold by it.
#pragma once

#include "tessera/tickets/manifest/adjacency.h"

namespace tessera::manifest::older {

std::vector<api::Row> runs_of_0_3_0(std::span<const Stretch> stretches);
std::vector<api::Row> runs_of_0_2_0(std::span<const Stretch> stretches);

}  // namespace tessera::manifest::older
