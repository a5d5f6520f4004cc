#include "tessera/server/link.h"

#include <absl/container/inlined_vector.h>
#include <spdlog/spdlog.h>

#include "tessera/admin/responder.h"

namespace tessera::server {
namespace {

// Covers a stall of 60 ms at 500 MB/s.
constexpr size_t kDataBufferBytes = 32 * kMiB;
constexpr size_t kControlBufferBytes = 4 * kMiB;
// Below this, one burst from a few clients overflows it.
constexpr size_t kAdvisedBufferBytes = 4 * kMiB;
// At most 4 MiB, which keeps a turn to a few milliseconds.
constexpr size_t kReadsPerTurn = 4;

net::Endpoint open_endpoint(const Options& options, Address local, size_t buffer_bytes) {
  return {{options.cluster.id, options.keys},
          {.local = local,
           .buffer_bytes = buffer_bytes,
           .accepts = {KeyKind::kSale, KeyKind::kOperator, KeyKind::kReplica},
           .only_group = options.group}};
}

}  // namespace

void Link::check_ports(const Options& options) {
  const Link link(options);
  if (link.has_deep_buffer()) return;
  spdlog::warn(
      "the receive buffer is only {} bytes, so bursts will be lost and repaired; for full speed "
      "set net.core.rmem_max and net.core.wmem_max to {}",
      link.data_.socket().receive_buffer_bytes(), kDataBufferBytes);
}

Link::Link(const Options& options)
    : group_(options.group),
      data_(open_endpoint(options, options.listen, kDataBufferBytes)),
      control_(open_endpoint(options, control_of(options.listen), kControlBufferBytes)),
      deep_buffer_(data_.socket().receive_buffer_bytes() >= kAdvisedBufferBytes) {}

void Link::send(std::span<const Address> to, KeyKind key, ByteView head, ByteView tail) {
  if (!faults_ || admin::Responder::claims(head)) return data_.send(group_, to, key, head, tail);
  absl::InlinedVector<Address, kMaxReplicas> reached;
  for (const Address receiver : to) {
    if (faults_->lets_out(receiver, key)) reached.push_back(receiver);
  }
  faulted_ += to.size() - reached.size();
  data_.send(group_, reached, key, head, tail);
}

void Link::flush(bool leading) {
  data_.flush();
  if (leading) leader_bytes_ += data_.sent().bytes - flushed_bytes_;
  flushed_bytes_ = data_.sent().bytes;
}

bool Link::receive(Port port, Handler handle) {
  net::Endpoint& endpoint = port == Port::kData ? data_ : control_;
  return endpoint.receive(kReadsPerTurn, [&](GroupId /*group*/, const Datagram& datagram) {
    if (!faults_ || admin::Responder::claims(datagram.message) ||
        faults_->lets_in(datagram.from, datagram.key)) {
      handle(datagram);
    } else {
      ++faulted_;
    }
  });
}

void Link::set_faults(const admin::Faults& faults, std::vector<Address> peers) {
  faults_.emplace(faults, std::move(peers), run().low);
}

int Link::fd(Port port) const { return (port == Port::kData ? data_ : control_).socket().fd(); }

void Link::count(admin::HostCounters& counters) const {
  for (const net::Endpoint* endpoint : {&data_, &control_}) {
    counters.bytes_in += endpoint->received().bytes;
    counters.datagrams_in += endpoint->received().datagrams;
    counters.datagrams_rejected += endpoint->received().rejected;
    counters.datagrams_overflowed += endpoint->socket().overflows();
  }
  counters.bytes_out = data_.sent().bytes;
  counters.bytes_out_as_leader = leader_bytes_;
  counters.datagrams_out = data_.sent().datagrams;
  counters.datagrams_unsent = data_.sent().unsent;
  counters.datagrams_faulted = faulted_;
}

}  // namespace tessera::server
