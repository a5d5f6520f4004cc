// Blocking TCP connections that carry whole messages. Every failure is a std::runtime_error.
#pragma once

#include <memory>
#include <stdexcept>
#include <string>

#include "tessera/base/codec.h"
#include "tessera/replication/wire/ids.h"

namespace tessera::check {

// One thread may send while another receives.
class Link {
 public:
  static constexpr size_t kMaxMessageBytes = 1024 * kMiB;

  // Keeps trying until the deadline, since the other side may not have started yet.
  static std::unique_ptr<Link> connect(Address address, Instant deadline);
  static std::unique_ptr<Link> listen(Address address);

  explicit Link(int socket);
  Link(const Link&) = delete;
  ~Link();

  [[nodiscard]] std::unique_ptr<Link> accept(Instant deadline) const;
  [[nodiscard]] uint32_t peer_ip() const;

  void send(ByteView message) const;
  [[nodiscard]] Bytes receive(Instant deadline = kNever, size_t max_bytes = kMaxMessageBytes) const;
  // Fails the calls that are blocked on this link, at both ends.
  void abort() const;

 private:
  [[nodiscard]] bool wait(short events, Instant deadline) const;
  void write(ByteView bytes, int flags) const;
  void read(std::span<uint8_t> bytes, Instant deadline) const;

  int socket_;
};

// Decodes a peer's message.
template <class T>
T understand(ByteView message) {
  std::optional<T> value = decode<T>(message);
  if (!value) throw std::runtime_error("another bench process sent a message that makes no sense");
  return std::move(*value);
}

}  // namespace tessera::check
