#pragma once

#include "tessera/host/admin/messages.h"

namespace tessera::cli {

// Only the program itself defines it, so that no library changes with the commit.
admin::Build this_build();

}  // namespace tessera::cli
