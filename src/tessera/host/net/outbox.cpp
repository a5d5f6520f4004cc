#include "tessera/host/net/outbox.h"

#include <netinet/udp.h>

#include <algorithm>
#include <cerrno>
#include <cstring>

#include "tessera/base/per_thread.h"
#include "tessera/replication/wire/limits.h"

namespace tessera::net {
namespace {

// Small enough to still be in the CPU's cache when the kernel copies it out.
constexpr size_t kMaxQueuedBytes = 256 * kKiB;
constexpr size_t kMaxQueuedStretches = 1024;
// UDP_MAX_SEGMENTS, in the oldest kernels that have GSO.
constexpr size_t kMaxSegments = 64;

// A thread's outboxes mostly take turns, so one arena serves them all and stays in the cache.
std::vector<Bytes>& spare_arenas() {
  return per_thread([] { return std::vector<Bytes>(); });
}

template <class T>
void add_control(msghdr& header, int level, int type, const T& value) {
  auto* item =
      reinterpret_cast<cmsghdr*>(static_cast<uint8_t*>(header.msg_control) + header.msg_controllen);
  item->cmsg_len = CMSG_LEN(sizeof value);
  item->cmsg_level = level;
  item->cmsg_type = type;
  std::memcpy(CMSG_DATA(item), &value, sizeof value);
  header.msg_controllen += CMSG_SPACE(sizeof value);
}

}  // namespace

bool Outbox::Train::takes(uint32_t size) const {
  return size <= segment && bytes == count * segment && count < kMaxSegments &&
         bytes + size <= kMaxDatagramBytes;
}

bool Outbox::has_room(size_t size) const {
  return used_ + size <= kMaxQueuedBytes && stretches_.size() < kMaxQueuedStretches;
}

std::span<uint8_t> Outbox::compose(size_t size) {
  if (std::vector<Bytes>& spares = spare_arenas(); arena_.empty() && !spares.empty()) {
    arena_ = std::move(spares.back());
    spares.pop_back();
  }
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
    trains_.push_back({.to = to_sockaddr(to), .source = sources_.toward(to), .segment = size});
  }
  Train& train = trains_[last->second];
  ++train.count;
  train.bytes += size;
  Stretch* const before = train.stretches > 0 ? &stretches_[train.last_stretch] : nullptr;
  if (before != nullptr && before->offset + before->size == newest_) {
    before->size += size;
  } else {
    ++train.stretches;
    train.last_stretch = stretches_.size();
    stretches_.push_back({last->second, newest_, size});
  }
  ++sent_.datagrams;
  sent_.bytes += size;
}

void Outbox::address_alone_to(Address to) {
  last_train_.erase(key_of(to));
  address_to(to);
  last_train_.erase(key_of(to));
}

void Outbox::lay_out() {
  vectors_.resize(stretches_.size());
  headers_.clear();
  iovec* free_vector = vectors_.data();
  for (Train& train : trains_) {
    msghdr header{.msg_name = &train.to,
                  .msg_namelen = sizeof train.to,
                  .msg_iov = free_vector,
                  .msg_control = train.control.data()};
    free_vector += train.stretches;
    if (train.source != 0) {
      add_control(header, IPPROTO_IP, IP_PKTINFO,
                  in_pktinfo{.ipi_spec_dst = {htonl(train.source)}});
    }
    if (train.count > 1) {
      add_control(header, SOL_UDP, UDP_SEGMENT, static_cast<uint16_t>(train.segment));
    }
    headers_.push_back({.msg_hdr = header});
  }
  for (const Stretch& stretch : stretches_) {
    msghdr& header = headers_[stretch.train].msg_hdr;
    header.msg_iov[header.msg_iovlen++] = {arena_.data() + stretch.offset, stretch.size};
  }
}

// By errno.
void Outbox::count_refusal(const msghdr& refused, size_t datagrams) {
  sent_.unsent += datagrams;
  const auto* name = static_cast<const sockaddr_in*>(refused.msg_name);
  const Address to{ntohl(name->sin_addr.s_addr), ntohs(name->sin_port)};
  if (errno == EMSGSIZE) {
    if (std::ranges::count(narrow_routes_, to) == 0) narrow_routes_.push_back(to);
  } else if (errno != EAGAIN && errno != ENOBUFS && errno != ECONNREFUSED) {
    sent_.failed += datagrams;
    sent_.failed_to = to;
    sent_.failed_errno = errno;
    // Kernels differ in which of these they give for a source that the machine lacks.
    if (errno == ENETUNREACH || errno == EINVAL) sources_.forget(to);
  }
}

// The kernel refuses GSO on a device without checksum offload, and on a route whose MTU shrank.
void Outbox::send_singly(int fd, msghdr train, size_t segment) {
  const std::span stretches(train.msg_iov, std::exchange(train.msg_iovlen, 1));
  train.msg_controllen -= kSegmentBytes;
  for (const iovec& stretch : stretches) {
    for (size_t at = 0; at < stretch.iov_len; at += segment) {
      iovec datagram{static_cast<uint8_t*>(stretch.iov_base) + at,
                     std::min(segment, stretch.iov_len - at)};
      train.msg_iov = &datagram;
      if (sendmsg(fd, &train, 0) < 0) count_refusal(train, 1);
    }
  }
}

void Outbox::flush() {
  if (!trains_.empty()) send_trains();
  used_ = 0;
  if (!arena_.empty()) spare_arenas().push_back(std::exchange(arena_, {}));
}

// Datagrams for a host that is off wait seconds for its link address, and count against the send
// buffer meanwhile. Two such hosts fill a buffer of the default size. So what a full buffer refuses
// goes through a twin socket. The kernel bounds each host's queue and each device's by itself.
void Outbox::send_trains() {
  lay_out();
  std::optional<Descriptor> twin;
  size_t twin_from = SIZE_MAX;
  size_t tried_again = SIZE_MAX;
  for (size_t next = 0; next < headers_.size();) {
    const int fd = twin ? twin->get() : socket_.fd();
    const int count = sendmmsg(fd, &headers_[next], headers_.size() - next, 0);
    if (count > 0) {
      next += count;
      continue;
    }
    const bool full = errno == EAGAIN;
    if (full && std::exchange(twin_from, next) != next) {
      twin = socket_.open_twin();
      ++sent_.detours;
      continue;
    }
    // The error may be an earlier datagram's, which is told once. See Socket::keep_errors.
    const bool dropped = full || errno == ENOBUFS;
    if (!dropped && std::exchange(tried_again, next) != next) continue;
    // Such errors come in bursts, and may be new again by the second try. A twin keeps none.
    if (!twin && (errno == EHOSTUNREACH || errno == ECONNREFUSED) &&
        std::exchange(twin_from, next) != next) {
      twin = socket_.open_twin();
      continue;
    }
    const Train& train = trains_[next];
    const msghdr& refused = headers_[next++].msg_hdr;
    if (!dropped && train.count > 1) {
      send_singly(fd, refused, train.segment);
    } else {
      count_refusal(refused, train.count);
    }
  }
  stretches_.clear();
  trains_.clear();
  last_train_.erase(last_train_.begin(), last_train_.end());  // clear() would free the table.
}

}  // namespace tessera::net
