#include "tessera/os/resolve.h"

#include <netdb.h>
#include <netinet/in.h>

#include <stdexcept>

namespace tessera::os {

uint32_t resolve(const std::string& host) {
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_DGRAM};
  addrinfo* found = nullptr;
  if (const int error = getaddrinfo(host.c_str(), nullptr, &hints, &found); error != 0) {
    throw std::runtime_error("no IPv4 address for '" + host + "': " + gai_strerror(error));
  }
  const uint32_t ip = ntohl(reinterpret_cast<const sockaddr_in*>(found->ai_addr)->sin_addr.s_addr);
  freeaddrinfo(found);
  return ip;
}

}  // namespace tessera::os
