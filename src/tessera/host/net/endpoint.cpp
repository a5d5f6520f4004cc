#include "tessera/host/net/endpoint.h"

#include <absl/container/inlined_vector.h>
#include <fmt/format.h>

#include "tessera/base/codec.h"
#include "tessera/host/config/address.h"

namespace tessera::net {
namespace {

// The first byte of a message between endpoints, which the protocol never sees.
constexpr uint8_t kSliceTag = 252;
constexpr uint8_t kProbeTag = 253;
constexpr uint8_t kEchoTag = 254;
// "I speak the version on this seal", or if that is the receiver's too, "I have retired its key."
// It must stay the same in every version.
constexpr uint8_t kNoticeTag = 255;

constexpr Duration kNoticeGap = 1ms;

// The kind that travels the other way.
KeyKind opposite_of(KeyKind key) {
  constexpr std::array kOpposites{KeyKind::kSaleReply, KeyKind::kOperatorReply, KeyKind::kReplica,
                                  KeyKind::kSale, KeyKind::kOperator};
  return kOpposites[static_cast<size_t>(key)];
}

bool ignores_generations(ByteView message) {
  return !message.empty() && message[0] >= kFirstAdminTag;
}

// Both ports of a replica's peer are on one machine.
Address path_to(Address to, KeyKind key) { return key == KeyKind::kReplica ? Address{to.ip} : to; }

}  // namespace

std::string describe(const Stranger& stranger) {
  if (const std::optional<KeyKind> key = stranger.retired) {
    const std::string who = config::to_string(stranger.address);
    const std::string file = config::key_file({}, *key);
    return is_callers(opposite_of(*key))
               ? fmt::format("{} has retired this key: get the cluster's current {}", who, file)
               : fmt::format("{} uses a retired {}", who, file);
  }
  if (stranger.version == kWireVersion) {
    return fmt::format("{} runs release 0.2.0, which this one does not serve",
                       config::to_string(stranger.address));
  }
  return fmt::format("{} speaks wire version {}, and this program speaks version {}",
                     config::to_string(stranger.address), stranger.version, kWireVersion);
}

Endpoint::Endpoint(const Keyring& keyring, const EndpointOptions& options)
    : socket_(options.local, options.buffer_bytes),
      keys_(keyring.keys),
      key_use_(keys_),
      sealer_(keyring),
      opener_(keyring, options.accepts, options.only_group),
      outbox_(socket_, sources_),
      loss_(options.loss),
      paths_([most = options.max_datagram_bytes](
                 uint32_t ip) { return std::min(most, route_datagram_bytes(ip)); },
             sealer_.run().low),
      on_stranger_(options.on_stranger),
      on_generation_(options.on_generation),
      is_caller_(std::ranges::none_of(options.accepts, is_callers)) {}

void Endpoint::raise_generation(GroupId group, Generation later) {
  if (later > generation(group)) generations_[group] = later;
}

Generation Endpoint::generation(GroupId group) const {
  if (generations_.empty()) return {};
  const auto found = generations_.find(group);
  return found == generations_.end() ? Generation{} : found->second;
}

Draft Endpoint::prepare(GroupId group, KeyKind key, Address to, size_t message_bytes) {
  if (!outbox_.has_room(message_bytes + kSealBytes + sizeof(Generation))) flush();
  return {group, key, salting_.applies(group), static_cast<uint32_t>(message_bytes),
          key_use_.secret_for(key, to)};
}

void Endpoint::compose(const Draft& draft, ByteView head, ByteView tail) {
  drafts_.push_back(draft);
  Draft::write(head, tail, outbox_.compose(draft.size()));
}

void Endpoint::answer(GroupId group, const Datagram& datagram, ByteView message, Which secret) {
  Draft draft = prepare(group, opposite_of(datagram.key), datagram.from, message.size());
  draft.secret = secret;
  compose(draft, message, {});
  outbox_.address_to(datagram.from);
}

void Endpoint::address_to(Address to) {
  for (int copies = loss_.copies_for(to); copies > 0; --copies) outbox_.address_to(to);
}

void Endpoint::send(GroupId group, std::span<const Address> to, KeyKind key, ByteView head,
                    ByteView tail) {
  if (to.empty() || loss_.lost_for_all()) return;
  Draft draft = prepare(group, key, to.front(), head.size() + tail.size());
  if (!ignores_generations(head)) draft.generation = generation(group);
  const size_t bytes = draft.message_bytes + draft.generation_bytes() + kSealBytes;
  const bool large = bytes > Paths::kFloorBytes;
  absl::InlinedVector<Address, kMaxReplicas> narrow;
  bool composed = false;
  for (const Address receiver : to) {
    if (large && bytes > paths_.limit(path_to(receiver, key))) {
      narrow.push_back(receiver);
      continue;
    }
    if (!std::exchange(composed, true)) compose(draft, head, tail);
    address_to(receiver);
  }
  if (!narrow.empty()) send_slices(draft, narrow, head, tail);
  if (!large) return;
  Instant time{};
  for (const Address receiver : to) {
    if (is_loopback(receiver.ip)) continue;
    if (time == Instant{}) time = now();
    paths_.on_sent(
        path_to(receiver, key), bytes, time,
        [&](const PathProbe& probe) { send_probe(group, receiver, key, probe); },
        key == KeyKind::kReplica);
  }
}

void Endpoint::start_new_run() {
  flush();
  sealer_.start_new_run();
}

void Endpoint::set_keys(const config::Keys& keys) {
  if (keys == keys_) return;
  flush();
  keys_ = keys;
  key_use_.set_keys(keys);
  sealer_.set_keys(keys);
  opener_.set_keys(keys);
}

void Endpoint::flush() {
  sealer_.seal(drafts_, outbox_.composed());
  drafts_.clear();
  outbox_.flush();
  for (const Address to : outbox_.take_narrow_routes()) paths_.on_refused(to);
}

void Endpoint::send_slices(Draft draft, std::span<const Address> to, ByteView head, ByteView tail) {
  Bytes whole = copy_of(head);
  append(whole, tail);
  Slice slice{static_cast<uint32_t>(++messages_sliced_), static_cast<uint16_t>(whole.size())};
  const size_t room = datagram_bytes(to, draft.kind) - kSealBytes - sizeof kSliceTag - sizeof slice;
  wire::for_each_piece({{0, slice.total}}, room, slice.total,
                       [&](wire::Range range, bool /*last*/) {
                         slice.offset = range.begin;
                         draft.message_bytes = sizeof kSliceTag + sizeof slice + range.size();
                         compose(draft, encode(kSliceTag, slice), wire::slice(whole, range));
                         for (const Address receiver : to) address_to(receiver);
                       });
}

void Endpoint::send_probe(GroupId group, Address to, KeyKind key, const PathProbe& probe) {
  static const Bytes padding(kMaxDatagramBytes);
  const Bytes head = encode(kProbeTag, probe);
  Draft draft = prepare(group, key, to, head.size());
  const ByteView tail = ByteView(padding).first(probe.bytes - draft.size());
  draft.message_bytes += tail.size();
  compose(draft, head, tail);
  // Virtual links pass a segmented send whatever their MTU.
  outbox_.address_alone_to(to);
}

size_t Endpoint::datagram_bytes(std::span<const Address> to, KeyKind key) {
  size_t bytes = kMaxDatagramBytes;
  for (const Address receiver : to) {
    if (receiver != Address{}) bytes = std::min(bytes, paths_.limit(path_to(receiver, key)));
  }
  return bytes - (generations_.empty() ? 0 : sizeof(Generation));
}

bool Endpoint::receive(size_t max_reads, Handler handle) {
  return socket_.receive(max_reads, [&](const Arrival& from, std::span<uint8_t> sealed) {
    std::optional<Opened> opened = open(from, sealed);
    take(from, {1, sealed.size()}, opened, handle);
  });
}

void Endpoint::take(const Arrival& from, Amount sealed, std::optional<Opened>& opened,
                    Handler handle) {
  received_.datagrams += sealed.datagrams;
  received_.bytes += sealed.bytes;
  if (!opened) {
    ++received_.rejected;
    return;
  }
  if (is_callers(opened->datagram.key)) sources_.note(from);
  salting_.hear(*opened);
  opened->datagram.waited = from.waited;
  const ByteView message = opened->datagram.message;
  if (opened->version != kWireVersion || opened->from_retired_caller ||
      opened->secret == Which::kRetired) [[unlikely]]
    return on_stranger(*opened);
  key_use_.hear(*opened);
  if (!message.empty() && message[0] >= kSliceTag) {
    on_own_message(*opened, handle);
  } else {
    deliver(*opened, opened->datagram, handle);
  }
}

// A message of no bytes only tells its sender's generation.
void Endpoint::deliver(const Opened& opened, const Datagram& datagram, Handler handle) {
  const Generation own = generation(opened.group);
  const bool is_notice = datagram.message.empty() && opened.generation != Generation{};
  if (opened.generation == own || ignores_generations(datagram.message)) [[likely]] {
    if (!is_notice) handle(opened.group, datagram);
    return;
  }
  if (opened.generation < own) {
    ++received_.rejected;
    if (is_caller_ || is_notice) return;
    Draft notice = prepare(opened.group, opposite_of(datagram.key), datagram.from, 0);
    notice.secret = opened.secret;
    notice.generation = own;
    compose(notice, {}, {});
    return outbox_.address_to(datagram.from);
  }
  // A caller's key must not be enough to stop a replica.
  if (!is_caller_ && datagram.key != KeyKind::kReplica) return;
  if (is_caller_) raise_generation(opened.group, opened.generation);
  if (on_generation_)
    on_generation_(opened.group, opened.generation, is_notice ? Address{} : datagram.from);
  if (is_caller_ && !is_notice) handle(opened.group, datagram);
}

void Endpoint::on_own_message(const Opened& opened, Handler handle) {
  const GroupId group = opened.group;
  const Datagram& datagram = opened.datagram;
  const uint8_t tag = datagram.message[0];
  const KeyKind back = opposite_of(datagram.key);
  Reader reader(datagram.message.subspan(1));
  Slice slice;
  PathProbe probe;
  if (tag == kSliceTag && reader.get(slice)) {
    if (const auto whole = joiner_.add(datagram.run, datagram.key, opened.salt.value_or(0), slice,
                                       reader.rest())) {
      deliver(opened, {datagram.from, datagram.key, datagram.run, *whole, datagram.waited}, handle);
    }
  } else if (tag == kProbeTag && reader.get(probe)) {
    answer(group, datagram, encode(kEchoTag, probe), opened.secret);
  } else if (tag == kEchoTag && reader.get(probe)) {
    paths_.on_echo(probe, now(),
                   [&](const PathProbe& next) { send_probe(group, datagram.from, back, next); });
  } else if (tag == kNoticeTag && is_callers(back) && on_stranger_) {
    on_stranger_({datagram.from, opened.version, datagram.key});
  } else {
    ++received_.rejected;
  }
}

// A caller is told. Replicas hear each other anyway, and nobody answers a reply.
void Endpoint::on_stranger(const Opened& opened) {
  const Datagram& datagram = opened.datagram;
  Stranger stranger{datagram.from, opened.version};
  if (opened.secret == Which::kRetired) stranger.retired = datagram.key;
  ++(stranger.retired ? received_.rejected : received_.other_version);
  if (stranger.retired && is_callers(opposite_of(datagram.key))) return;
  if (on_stranger_) on_stranger_(stranger);
  const bool reads_notices = opened.version != kWireVersion || stranger.retired;
  if (!is_callers(datagram.key) || !reads_notices || now() < notice_due_) return;
  notice_due_ = now() + kNoticeGap;
  flush();
  // Without a salt, which not every release opens.
  const Draft notice{opened.group, opposite_of(datagram.key), false, sizeof kNoticeTag,
                     opened.secret};
  Draft::write(encode(kNoticeTag), {}, outbox_.compose(notice.size()));
  outbox_.address_to(datagram.from);
  sealer_.seal({&notice, 1}, outbox_.composed());
  outbox_.flush();
}

}  // namespace tessera::net
