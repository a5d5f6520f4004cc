#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace tessera::os {

// The host's IPv4 addresses, best first, in host byte order. It may wait for DNS. Throws
// std::runtime_error if there are none.
std::vector<uint32_t> resolve_all(const std::string& host);
inline uint32_t resolve(const std::string& host) { return resolve_all(host).front(); }

}  // namespace tessera::os
