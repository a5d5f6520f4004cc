#include "tessera/config/address.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <netdb.h>
#include <netinet/in.h>

#include "tessera/config/error.h"

namespace tessera::config {

Address parse_address(std::string_view text) {
  constexpr uint32_t kHighestPort = 65536 - kPortsPerReplica;
  const size_t colon = text.rfind(':');
  uint32_t port = 0;
  if (colon == std::string_view::npos ||
      !absl::SimpleAtoi(std::string(text.substr(colon + 1)), &port) || port == 0 ||
      port > kHighestPort) {
    throw Error(fmt::format("'{}' is not HOST:PORT with a port from 1 to {}", text, kHighestPort));
  }
  const std::string host(text.substr(0, colon));
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_DGRAM};
  addrinfo* found = nullptr;
  if (const int error = getaddrinfo(host.c_str(), nullptr, &hints, &found); error != 0) {
    throw Error(fmt::format("no IPv4 address for '{}': {}", host, gai_strerror(error)));
  }
  const uint32_t ip = ntohl(reinterpret_cast<const sockaddr_in*>(found->ai_addr)->sin_addr.s_addr);
  freeaddrinfo(found);
  return {ip, static_cast<uint16_t>(port)};
}

std::string ip_to_string(uint32_t ip) {
  return fmt::format("{}.{}.{}.{}", ip >> 24, ip >> 16 & 0xff, ip >> 8 & 0xff, ip & 0xff);
}

std::string to_string(Address address) {
  return fmt::format("{}:{}", ip_to_string(address.ip), address.port);
}

}  // namespace tessera::config
