#pragma once

#include <sys/socket.h>

#include "tessera/host/config/address.h"
#include "tessera/host/net/socket.h"

namespace tessera {

// The whole response, head included. Empty if nothing listens.
inline std::string http_get(Address replica, const std::string& path) {
  const net::Descriptor connection(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket");
  const sockaddr_in to = net::to_sockaddr({replica.ip, config::http_port_of(replica)});
  if (connect(connection.get(), reinterpret_cast<const sockaddr*>(&to), sizeof to) != 0) return {};
  const std::string request = "GET " + path + " HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n";
  send(connection.get(), request.data(), request.size(), MSG_NOSIGNAL);
  std::string response(64 * kKiB, '\0');
  const ssize_t size = recv(connection.get(), response.data(), response.size(), MSG_WAITALL);
  return response.substr(0, std::max<ssize_t>(size, 0));
}

}  // namespace tessera
