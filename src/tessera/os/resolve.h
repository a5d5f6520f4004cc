#pragma once

#include <cstdint>
#include <string>

namespace tessera::os {

// The host's IPv4 address, in host byte order. It may wait for DNS. Throws std::runtime_error.
uint32_t resolve(const std::string& host);

}  // namespace tessera::os
