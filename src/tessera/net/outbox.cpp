#include "tessera/net/outbox.h"

#include <netinet/udp.h>

#include <cerrno>
#include <cstring>

#include "tessera/wire/limits.h"

namespace tessera::net {
namespace {

// Small enough to still be in the CPU's cache when the kernel copies it out.
constexpr size_t kMaxQueuedBytes = 256 * kKiB;
constexpr size_t kMaxQueuedCopies = 1024;
// UDP_MAX_SEGMENTS, in the oldest kernels that have GSO.
constexpr size_t kMaxSegments = 64;

}  // namespace

bool Outbox::Train::takes(uint32_t size) const {
  return size <= segment && bytes == count * segment && count < kMaxSegments &&
         bytes + size <= kMaxDatagramBytes;
}

std::span<uint8_t> Outbox::compose(size_t size) {
  if (used_ + size > kMaxQueuedBytes || copies_.size() >= kMaxQueuedCopies) flush();
  newest_ = used_;
  used_ += size;
  if (arena_.size() < used_) arena_.resize(used_);
  return {arena_.data() + newest_, size};
}

void Outbox::address_to(Address to) {
  const uint32_t size = used_ - newest_;
  const auto [last, first] = last_train_.try_emplace(key_of(to));
  if (first || !trains_[last->second].takes(size)) {
    last->second = trains_.size();
    trains_.push_back({.to = to_sockaddr(to), .segment = size});
  }
  Train& train = trains_[last->second];
  ++train.count;
  train.bytes += size;
  copies_.push_back({last->second, newest_, size});
  ++sent_.datagrams;
  sent_.bytes += size;
}

void Outbox::lay_out() {
  vectors_.resize(copies_.size());
  headers_.clear();
  iovec* free_vector = vectors_.data();
  for (Train& train : trains_) {
    msghdr header{.msg_name = &train.to, .msg_namelen = sizeof train.to, .msg_iov = free_vector};
    free_vector += train.count;
    if (train.count > 1) {
      header.msg_control = train.control.data();
      header.msg_controllen = train.control.size();
      cmsghdr* control = CMSG_FIRSTHDR(&header);
      const auto segment = static_cast<uint16_t>(train.segment);
      control->cmsg_len = CMSG_LEN(sizeof segment);
      control->cmsg_level = SOL_UDP;
      control->cmsg_type = UDP_SEGMENT;
      std::memcpy(CMSG_DATA(control), &segment, sizeof segment);
    }
    headers_.push_back({.msg_hdr = header});
  }
  for (const Copy& copy : copies_) {
    msghdr& header = headers_[copy.train].msg_hdr;
    header.msg_iov[header.msg_iovlen++] = {arena_.data() + copy.offset, copy.size};
  }
}

// The kernel refuses GSO on a device without checksum offload, and on a route whose MTU shrank.
void Outbox::send_singly(const msghdr& train) {
  for (const iovec& datagram : std::span(train.msg_iov, train.msg_iovlen)) {
    const auto* to = static_cast<const sockaddr*>(train.msg_name);
    if (sendto(fd_, datagram.iov_base, datagram.iov_len, 0, to, train.msg_namelen) < 0) {
      ++sent_.unsent;
    }
  }
}

void Outbox::flush() {
  lay_out();
  for (size_t next = 0; next < headers_.size();) {
    const int count = sendmmsg(fd_, &headers_[next], headers_.size() - next, 0);
    if (count > 0) {
      next += count;
      continue;
    }
    const msghdr& refused = headers_[next++].msg_hdr;
    if (errno != EAGAIN && refused.msg_iovlen > 1) {
      send_singly(refused);
    } else {
      sent_.unsent += refused.msg_iovlen;
    }
  }
  used_ = 0;
  copies_.clear();
  trains_.clear();
  last_train_.erase(last_train_.begin(), last_train_.end());  // clear() would free the table.
}

}  // namespace tessera::net
