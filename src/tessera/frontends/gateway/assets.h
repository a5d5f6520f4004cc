// The files that are built into the program: the page, and the OpenAPI file.
#pragma once

#include "tessera/host/http/message.h"

namespace tessera::gateway {

// The file of this name, or the page itself for an empty name.
std::optional<http::Response> find_asset(std::string_view name);

}  // namespace tessera::gateway
