// The operations that begin, amend, list and end events.
#pragma once

#include "tessera/frontends/gateway/call.h"

namespace tessera::gateway {

void serve_create(const SharedCall& call);  // From a manifest in JSON.
void serve_import(const SharedCall& call);  // From a spreadsheet in CSV.
void serve_create_series(const SharedCall& call);
// The first two, for an event that exists.
void serve_add_seats(const SharedCall& call);
void serve_import_seats(const SharedCall& call);
void serve_amend(const SharedCall& call);
void serve_rename(const SharedCall& call);
void serve_list(const SharedCall& call);
void serve_archive(const SharedCall& call);

}  // namespace tessera::gateway
