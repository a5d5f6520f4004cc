#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "tessera/replication/wire/ids.h"

namespace tessera::config {

constexpr uint32_t kLoopback = 0x7f000001;

// A replica takes this many ports in a row: bulk (UDP), control (UDP), and HTTP (TCP).
constexpr uint16_t kPortsPerReplica = 3;
constexpr uint16_t http_port_of(Address data) { return data.port + 2; }

// A "HOST:PORT".
struct Name {
  std::string host;
  uint16_t port = 0;
  std::optional<uint32_t> ip;  // If the host is written as one.
};

// Resolves nothing. Throws Error.
Name parse_name(std::string_view text);
// Resolves it now, which may wait for DNS. Throws Error.
Address parse_address(std::string_view text);
std::string to_string(Address address);
std::string ip_to_string(uint32_t ip);

}  // namespace tessera::config
