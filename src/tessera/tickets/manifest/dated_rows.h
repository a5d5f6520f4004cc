// Finds rows and seats such as "3-4" that a spreadsheet has made dates of, in a language whose
// months `is_date` does not know.
#pragma once

#include "tessera/tickets/manifest/import.h"

namespace tessera::manifest {

// Either the event or the file may have the date. One that has both labels shows that they are two.
void review_dated_rows(const api::Manifest& event, Import& import);

}  // namespace tessera::manifest
