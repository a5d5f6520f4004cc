#include "tessera/host/os/resolve.h"

#include <netdb.h>
#include <netinet/in.h>

#include <algorithm>
#include <stdexcept>

namespace tessera::os {

std::vector<uint32_t> resolve_all(const std::string& host) {
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_DGRAM};
  addrinfo* found = nullptr;
  if (const int error = getaddrinfo(host.c_str(), nullptr, &hints, &found); error != 0) {
    throw std::runtime_error("no IPv4 address for '" + host + "': " + gai_strerror(error));
  }
  std::vector<uint32_t> ips;
  for (const addrinfo* one = found; one != nullptr; one = one->ai_next) {
    const uint32_t ip = ntohl(reinterpret_cast<const sockaddr_in*>(one->ai_addr)->sin_addr.s_addr);
    if (std::ranges::count(ips, ip) == 0) ips.push_back(ip);
  }
  freeaddrinfo(found);
  return ips;
}

}  // namespace tessera::os
