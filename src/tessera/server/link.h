#pragma once

#include "tessera/net/endpoint.h"
#include "tessera/server/fault_filter.h"
#include "tessera/server/server.h"

namespace tessera::server {

// A replica's two sockets. Control messages arrive on one of their own, so that a queue of bodies
// cannot delay them. Everything leaves by the data socket, so a replica has one source address.
class Link final : public Network {
 public:
  using Handler = absl::FunctionRef<void(const Datagram&)>;
  enum class Port : uint8_t { kData, kControl };

  // Both throw std::system_error if a port is in use.
  static void check_ports(const Options& options);
  explicit Link(const Options& options);

  void send(std::span<const Address> to, KeyKind key, ByteView head, ByteView tail) override;
  // `leading` says whether what was queued since the last flush counts as a leader's.
  void flush(bool leading);
  // Takes a bounded batch. Returns whether more may be waiting.
  bool receive(Port port, Handler handle);
  // Whether the data socket can hold some milliseconds of bodies.
  [[nodiscard]] bool has_deep_buffer() const { return deep_buffer_; }

  // Operator messages pass through it.
  void set_faults(const admin::Faults& faults, std::vector<Address> peers);

  [[nodiscard]] int fd(Port port) const;
  [[nodiscard]] Run run() const { return data_.run(); }
  // Fills in the counts of bytes and datagrams.
  void count(admin::HostCounters& counters) const;

 private:
  GroupId group_;
  net::Endpoint data_;
  net::Endpoint control_;
  bool deep_buffer_;
  std::optional<FaultFilter> faults_;
  uint64_t faulted_ = 0;
  uint64_t flushed_bytes_ = 0;
  uint64_t leader_bytes_ = 0;
};

}  // namespace tessera::server
