#include "tessera/host/server/link.h"

#include <absl/container/inlined_vector.h>
#include <spdlog/spdlog.h>

#include "tessera/host/admin/responder.h"
#include "tessera/host/config/address.h"
#include "tessera/host/os/cores.h"
#include "tessera/host/os/priority.h"
#include "tessera/host/os/thread_time.h"

namespace tessera::server {
namespace {

// Covers a stall of 60 ms at 500 MB/s.
constexpr size_t kDataBufferBytes = 32 * kMiB;
// Repairs and relays' bodies come here too.
constexpr size_t kControlBufferBytes = 16 * kMiB;
// Below this, one burst from a few clients overflows it.
constexpr size_t kAdvisedBufferBytes = 4 * kMiB;
// At most 4 MiB, which keeps a turn to a few milliseconds.
constexpr size_t kReadsPerTurn = 4;
// Empties a buffer that is full of the smallest datagrams, and still ends under a flood.
constexpr size_t kReadsToDiscard = 8192;
constexpr Duration kWarningGap = 10s;
// In cores. A second thread reads once the replica's own is nearly full. Sharing costs a quarter of
// a core and shortens no wait before then, so it ends when one thread could do the work of both.
constexpr double kSharedAbove = 0.9;
constexpr double kAloneBelow = 1.1;
constexpr Duration kWeighingGap = 20ms;
// A hiccup of a few milliseconds fills one weighing. A thread that starts often waits for a core
// while the socket fills, so to start it for a hiccup would stall the replica for much longer.
constexpr int kWeighingsToChange = 3;
// With fewer, it would only take turns with the threads that it feeds.
constexpr unsigned kLeastCoresToShare = 4;

void ignore(const net::Arrival& /*from*/, std::span<uint8_t> /*datagram*/) {}

}  // namespace

net::Endpoint Link::open_endpoint(const Options& options, Address local, size_t buffer_bytes) {
  return {
      {options.cluster.id, options.keys},
      {.local = local,
       .buffer_bytes = buffer_bytes,
       .max_datagram_bytes = options.cluster.settings.max_datagram_bytes,
       // Founders ask each other as operators do.
       .accepts = {KeyKind::kSale, KeyKind::kOperator, KeyKind::kReplica, KeyKind::kOperatorReply},
       .only_group = options.group,
       .on_stranger = std::bind_front(&Link::warn_of, this),
       .on_generation = [this](GroupId /*group*/, Generation generation, Address from) {
         if (!later_ || generation > later_->generation) later_ = {generation, from};
       }}};
}

Link::Link(const Options& options, Binding binding)
    : group_(options.group),
      local_{binding.listen_ip, options.port},
      data_(open_endpoint(options, local_, kDataBufferBytes)),
      control_(open_endpoint(options, control_of(local_), kControlBufferBytes)),
      reader_(data_, [steps = options.cluster.settings.priority] { os::raise_priority(steps); }),
      may_share_(os::usable_cores() >= kLeastCoresToShare),
      deep_buffer_(data_.socket().receive_buffer_bytes() >= kAdvisedBufferBytes) {
  data_.socket().time_arrivals();
  control_.socket().time_arrivals();
  follow(binding);
}

void Link::warn_of_shallow_buffer() const {
  if (deep_buffer_) return;
  spdlog::warn(
      "the receive buffer is only {} bytes, so bursts will be lost and repaired; for full speed "
      "set net.core.rmem_max and net.core.wmem_max to {}",
      data_.socket().receive_buffer_bytes(), kDataBufferBytes);
}

void Link::send(std::span<const Address> to, KeyKind key, ByteView head, ByteView tail) {
  if (!bound_) return;
  if (admin::Responder::claims(head)) {
    return (key == KeyKind::kOperatorReply ? control_ : data_).send(group_, to, key, head, tail);
  }
  if (!faults_) return data_.send(group_, to, key, head, tail);
  absl::InlinedVector<Address, kMaxReplicas> reached;
  for (const Address receiver : to) {
    if (faults_->lets_out(receiver, key)) reached.push_back(receiver);
  }
  faulted_ += to.size() - reached.size();
  data_.send(group_, reached, key, head, tail);
}

void Link::flush(bool leading) {
  data_.flush();
  control_.flush();
  if (leading) leader_bytes_ += data_.sent().bytes - flushed_bytes_;
  flushed_bytes_ = data_.sent().bytes;
  if (path_changes_ != data_.path_changes()) fit_to_paths();
}

void Link::start_salting() {
  for (net::Endpoint* endpoint : {&data_, &control_}) endpoint->start_salting(group_);
}

void Link::set_keys(const config::Keys& keys) {
  if (keys == data_.keys()) return;
  reader_.stop_and_discard();  // A key that it has accepted may be retired now.
  for (net::Endpoint* endpoint : {&data_, &control_}) endpoint->set_keys(keys);
}

void Link::raise_generation(Generation generation) {
  for (net::Endpoint* endpoint : {&data_, &control_})
    endpoint->raise_generation(group_, generation);
}

std::vector<admin::KeyStatus> Link::key_statuses() const {
  std::vector<admin::KeyStatus> statuses;
  for (const KeyKind kind : config::kSealingKeys) {
    const auto [in_use, second, is_next] = data_.key_use().fingerprints(kind);
    const auto [when, from] =
        std::ranges::max(data_.key_use().second_heard(kind), control_.key_use().second_heard(kind),
                         {}, &net::KeyUse::Heard::when);
    statuses.push_back(
        {in_use, second, is_next, static_cast<uint64_t>((net::now() - when) / 1ms), from});
  }
  return statuses;
}

bool Link::receive(Port port, Handler handle) {
  net::Endpoint& endpoint = port == Port::kData ? data_ : control_;
  if (!bound_) return endpoint.socket().receive(kReadsPerTurn, ignore);
  return endpoint.receive(kReadsPerTurn, [&](GroupId /*group*/, const Datagram& datagram) {
    if (lets_in(port, datagram)) handle(datagram);
  });
}

bool Link::receive_data(reader::Thread::Handler handle) {
  if (!bound_) return data_.socket().receive(kReadsPerTurn, ignore);
  return reader_.receive(kReadsPerTurn, [&](const Datagram& datagram, bodies::Bundle* bundle) {
    if (lets_in(Port::kData, datagram)) handle(datagram, bundle);
  });
}

bool Link::lets_in(Port port, const Datagram& datagram) {
  // An ask on the data port would be answered from the other.
  if (admin::Responder::claims(datagram.message))
    return port == Port::kControl || datagram.key != KeyKind::kOperator;
  if (faults_ && !faults_->lets_in(datagram.from, datagram.key)) {
    ++faulted_;
    return false;
  }
  if (datagram.key != KeyKind::kReplica)
    clients_.note({datagram.run, datagram.key == KeyKind::kOperator}, datagram.from);
  return true;
}

void Link::share_reading(Instant now) {
  if (now < weighed_ + kWeighingGap) return;
  const Duration worked = os::thread_time(pthread_self()) + reader_.processor_time();
  const double cores =
      1.0 * (worked - std::exchange(had_worked_, worked)) / (now - std::exchange(weighed_, now));
  // An injected loss is of single datagrams, which a bundle would hide.
  const bool may = may_share_ && bound_ && !(faults_ && faults_->loses_arrivals());
  const bool shares = reader_.fd() >= 0;
  const bool should = may && cores > (shares ? kAloneBelow : kSharedAbove);
  weighings_against_ = should == shares ? 0 : weighings_against_ + 1;
  if (may && weighings_against_ < kWeighingsToChange) return;
  weighings_against_ = 0;
  should ? reader_.start() : reader_.stop();
}

void Link::warn_of(const net::Stranger& stranger) {
  if (net::now() < warning_due_) return;
  warning_due_ = net::now() + kWarningGap;
  spdlog::warn("{}, so its datagrams are dropped", net::describe(stranger));
}

void Link::discard_waiting() {
  reader_.stop_and_discard();
  for (net::Endpoint* endpoint : {&data_, &control_}) {
    endpoint->socket().receive(kReadsToDiscard, ignore);
  }
  overflow_offset_ -= overflows();
}

void Link::set_peers(std::vector<Address> peers) {
  if (peers == peers_) return;
  peers_ = std::move(peers);
  fit_to_paths();
}

void Link::fit_to_paths() {
  const size_t bytes = std::max(data_.datagram_bytes(peers_, KeyKind::kReplica), kMinDatagramBytes);
  path_changes_ = data_.path_changes();
  if (std::exchange(datagram_bytes_, bytes) == bytes) return;
  spdlog::info("the paths to its peers carry datagrams of up to {} bytes", bytes);
}

void Link::follow(std::optional<Binding> binding) {
  warn_of_failed_sends();
  if (!std::exchange(bound_, binding.has_value()) && bound_) {
    spdlog::info("its name leads to this machine again");
  }
  if (!binding) return reader_.stop_and_discard();
  const bool stays = binding->may_stay_on_all && local_.ip == 0;
  if (binding->listen_ip != local_.ip && !stays) listen_on(binding->listen_ip);
  for (net::Endpoint* endpoint : {&data_, &control_}) {
    endpoint->sources().set_usual(local_.ip == 0 ? binding->source_ip : 0);
  }
}

void Link::listen_on(uint32_t ip) {
  const Address home{ip, local_.port};
  try {
    net::Socket data(home, kDataBufferBytes, &data_.socket());
    net::Socket control(control_of(home), kControlBufferBytes, &control_.socket());
    overflow_offset_ = overflows();
    data.time_arrivals();
    data.keep_errors(keeps_errors_);
    control.time_arrivals();
    reader_.stop_and_discard();
    data_.socket() = std::move(data);
    control_.socket() = std::move(control);
    data_.sources() = control_.sources() = {};
    local_ = home;
    spdlog::info("its name has moved, so it now listens on {}", config::to_string(home));
  } catch (const std::system_error& error) {
    if (std::exchange(refused_ip_, ip) != ip) spdlog::warn("its name has moved: {}", error.what());
  }
}

void Link::warn_of_failed_sends() {
  const net::Sent& sent = data_.sent();
  if (sent.failed == failed_sends_ || net::now() < failure_warning_due_) return;
  failure_warning_due_ = net::now() + kWarningGap;
  spdlog::warn("the kernel has refused to send {} datagrams, the last to {}: {}",
               sent.failed - std::exchange(failed_sends_, sent.failed),
               config::to_string(sent.failed_to),
               std::generic_category().message(sent.failed_errno));
}

void Link::set_faults(const admin::Faults& faults, std::vector<Address> peers) {
  faults_.emplace(faults, std::move(peers), run().low);
}

const net::Socket& Link::socket(Port port) const {
  return (port == Port::kData ? data_ : control_).socket();
}

uint64_t Link::overflows() const {
  return overflow_offset_ + data_.socket().overflows() + control_.socket().overflows();
}

void Link::count(admin::HostCounters& counters) const {
  for (const net::Endpoint* endpoint : {&data_, &control_}) {
    counters.bytes_in += endpoint->received().bytes;
    counters.bytes_out += endpoint->sent().bytes;
    counters.datagrams_in += endpoint->received().datagrams;
    counters.datagrams_out += endpoint->sent().datagrams;
    counters.datagrams_rejected += endpoint->received().rejected;
    counters.datagrams_of_other_versions += endpoint->received().other_version;
    counters.datagrams_unsent += endpoint->sent().unsent;
    counters.datagrams_sliced += endpoint->messages_sliced();
    counters.send_buffer_fills += endpoint->sent().detours;
  }
  counters.bytes_out_as_leader = leader_bytes_;
  counters.datagrams_overflowed = overflows();
  counters.datagrams_faulted = faulted_;
}

}  // namespace tessera::server
