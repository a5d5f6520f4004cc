// The checks that every manifest passes, whether it came as CSV or as JSON, and whether it creates
// an event or adds to one.
#pragma once

#include "tessera/tickets/manifest/import.h"

namespace tessera::manifest {

// Equal for seats that look alike, but that "1" and "01" are two seats.
std::string seat_key(std::string_view seat);

// Notes what is wrong with `import.manifest`. Places that `event` has already are beyond doubt.
void review_places(const api::Manifest* event, Import& import);

}  // namespace tessera::manifest
