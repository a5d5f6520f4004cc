#include "tessera/host/config/address.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <arpa/inet.h>
#include <fmt/format.h>

#include <algorithm>

#include "tessera/host/config/error.h"
#include "tessera/host/os/resolve.h"

namespace tessera::config {

Name parse_name(std::string_view text) {
  constexpr uint32_t kHighestPort = 65536 - kPortsPerReplica;
  const size_t colon = text.rfind(':');
  uint32_t port = 0;
  if (colon == std::string_view::npos ||
      !absl::SimpleAtoi(std::string(text.substr(colon + 1)), &port) || port == 0 ||
      port > kHighestPort) {
    throw Error(fmt::format("'{}' is not HOST:PORT with a port from 1 to {}", text, kHighestPort));
  }
  Name name{std::string(text.substr(0, colon)), static_cast<uint16_t>(port)};
  const auto allowed = [](char c) {
    return absl::ascii_isalnum(c) || c == '.' || c == '-' || c == '_';
  };
  if (name.host.empty() || !std::ranges::all_of(name.host, allowed)) {
    throw Error(fmt::format("the host in '{}' is neither a host name nor an IPv4 address", text));
  }
  if (in_addr ip{}; inet_aton(name.host.c_str(), &ip) != 0) name.ip = ntohl(ip.s_addr);
  return name;
}

Address parse_address(std::string_view text) {
  const Name name = parse_name(text);
  try {
    return {name.ip ? *name.ip : os::resolve(name.host), name.port};
  } catch (const std::runtime_error& error) {
    throw Error(error.what());
  }
}

std::string ip_to_string(uint32_t ip) {
  return fmt::format("{}.{}.{}.{}", ip >> 24, ip >> 16 & 0xff, ip >> 8 & 0xff, ip & 0xff);
}

std::string to_string(Address address) {
  return fmt::format("{}:{}", ip_to_string(address.ip), address.port);
}

}  // namespace tessera::config
