#include "tessera/net/endpoint.h"

#include "tessera/wire/limits.h"

namespace tessera::net {

Endpoint::Endpoint(const Keyring& keyring, const EndpointOptions& options)
    : socket_(options.local, options.buffer_bytes),
      sealer_(keyring),
      opener_(keyring, options.accepts, options.only_group),
      outbox_(socket_),
      loss_(options.loss) {}

void Endpoint::send(GroupId group, std::span<const Address> to, KeyKind key, ByteView head,
                    ByteView tail) {
  if (to.empty() || loss_.lost_for_all()) return;
  sealer_.seal(group, key, head, tail, outbox_.compose(head.size() + tail.size() + kSealBytes));
  for (const Address receiver : to) {
    for (int copies = loss_.copies_for(receiver); copies > 0; --copies) {
      outbox_.address_to(receiver);
    }
  }
}

bool Endpoint::receive(size_t max_reads, Handler handle) {
  return socket_.receive(max_reads, [&](Address from, std::span<uint8_t> sealed) {
    ++received_.datagrams;
    received_.bytes += sealed.size();
    if (const std::optional<Opened> opened = opener_.open(from, sealed)) {
      handle(opened->group, opened->datagram);
    } else {
      ++received_.rejected;
    }
  });
}

}  // namespace tessera::net
