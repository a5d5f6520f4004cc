// The operations that begin, list and end events.
#pragma once

#include "tessera/gateway/call.h"

namespace tessera::gateway {

void serve_create(const SharedCall& call);  // From a manifest in JSON.
void serve_import(const SharedCall& call);  // From a spreadsheet in CSV.
void serve_list(const SharedCall& call);
void serve_archive(const SharedCall& call);

}  // namespace tessera::gateway
