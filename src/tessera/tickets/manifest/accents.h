// Finds labels that were saved in an encoding without their letters. A program then writes the
// nearest letter, as "L" for "Ł".
#pragma once

#include "tessera/tickets/manifest/import.h"

namespace tessera::manifest {

// In a word, the look-alike rule has that case. A lone letter may truly be another, as row N beside
// row Ñ, and a file shows that it is by having both.
void review_accents(const api::Manifest& event, Import& import);

}  // namespace tessera::manifest
