#include "tessera/tools/check/exchange.h"

#include <fmt/core.h>

#include <algorithm>
#include <limits>

#include "tessera/host/os/clock.h"
#include "tessera/host/os/resolve.h"
#include "tessera/tools/check/link.h"
#include "tessera/tools/check/parallel.h"

namespace tessera::check {
namespace {

// Covers the record's format too, since chunks cross these links.
constexpr uint32_t kExchangeVersion = 2;
constexpr size_t kMaxHelloBytes = 64;
// The tightest of these round trips bounds a clock.
constexpr int kClockProbes = 8;
constexpr size_t kShuffleMessageBytes = 256 * kKiB;

struct Hello {
  uint32_t version = kExchangeVersion;
  uint32_t rank = 0;
  uint32_t count = 0;
  uint64_t plan = 0;
};

struct KeyAnd {
  uint64_t key = 0;
  uint64_t value = 0;
};

struct Parcel {
  uint64_t key = 0;
  std::optional<uint64_t> first;
  ByteView bytes;
};

// Takes connections from all higher ranks.
void admit(const Link& listener, const Hello& mine, Instant deadline,
           std::vector<std::unique_ptr<Link>>& links) {
  for (uint32_t left = mine.count - mine.rank - 1; left > 0; --left) {
    std::unique_ptr<Link> link = listener.accept(deadline);
    const auto hello = understand<Hello>(link->receive(deadline, kMaxHelloBytes));
    if (hello.version != mine.version || hello.count != mine.count || hello.plan != mine.plan) {
      throw std::runtime_error(fmt::format(
          "bench process {} was started with another version, workload or count", hello.rank));
    }
    if (hello.rank <= mine.rank || hello.rank >= mine.count || links[hello.rank]) {
      throw std::runtime_error(fmt::format("two bench processes have the number {}", hello.rank));
    }
    links[hello.rank] = std::move(link);
  }
}

int64_t clock_us(Duration shift) { return (os::now() + shift).time_since_epoch().count(); }

// The peer read its clock between our send and our receive, whatever the path's asymmetry. The
// extra microsecond covers rounding.
ClockOffset probe_clock(const Link& link, Duration shift) {
  ClockOffset best;
  for (int probe = 0; probe < kClockProbes; ++probe) {
    const int64_t before = clock_us(shift);
    link.send({});
    const auto theirs = understand<int64_t>(link.receive());
    const ClockOffset bounds{before - theirs - 1, clock_us(shift) - theirs + 1};
    if (probe == 0 || bounds.error() < best.error()) best = bounds;
  }
  return best;
}

void send_keys(const Link& link, Spool& spool, const std::vector<uint64_t>& keys) {
  Bytes message;
  for (const uint64_t key : keys) {
    for (Chunk& chunk : spool.take(key)) {
      const std::optional<uint64_t> first = chunk.first;
      Writer(message).put(Parcel{key, first, spool.read(std::move(chunk))});
      if (message.size() >= kShuffleMessageBytes) link.send(std::exchange(message, {}));
    }
  }
  if (!message.empty()) link.send(message);
  link.send({});
}

void receive_keys(const Link& link, uint32_t origin, Spool& spool) {
  for (Bytes message = link.receive(); !message.empty(); message = link.receive()) {
    for (Reader reader(message); !reader.done();) {
      Parcel parcel;
      if (!reader.get(parcel)) throw std::runtime_error("a bench process sent a damaged record");
      spool.add(parcel.key, {origin, parcel.first, copy_of(parcel.bytes)});
    }
  }
}

}  // namespace

Exchange::Exchange(const ExchangeOptions& options)
    : rank_(options.rank), clock_shift_(options.clock_shift) {
  if (options.rank >= options.count ||
      options.port + uint64_t{options.count} - 1 > std::numeric_limits<uint16_t>::max()) {
    throw std::runtime_error(fmt::format("there is no bench process {} of {} from port {}",
                                         options.rank, options.count, options.port));
  }
  links_.resize(options.count);
  if (options.count > 1) join(options);
}

Exchange::~Exchange() = default;

// Everyone connects to rank 0, learns the others' addresses from it, then connects to lower ranks.
void Exchange::join(const ExchangeOptions& options) {
  constexpr uint32_t kLoopback = 0x7f000001;
  const Instant deadline = os::now() + options.join_timeout;
  const Hello hello{.rank = rank_, .count = count(), .plan = options.plan};
  const auto port_of = [&](uint32_t rank) { return static_cast<uint16_t>(options.port + rank); };
  const auto greet = [&](uint32_t rank, uint32_t ip) {
    links_[rank] = Link::connect({ip, port_of(rank)}, deadline);
    links_[rank]->send(encode(hello));
  };

  const uint32_t first_ip = os::resolve(options.first_host);
  const auto listener = Link::listen({first_ip == kLoopback ? kLoopback : 0, port_of(rank_)});
  if (rank_ == 0) {
    admit(*listener, hello, deadline, links_);
    std::vector<uint32_t> ips(count());
    for (uint32_t rank = 1; rank < count(); ++rank) ips[rank] = links_[rank]->peer_ip();
    broadcast(encode(ips));
  } else {
    greet(0, first_ip);
    const auto ips = understand<std::vector<uint32_t>>(links_[0]->receive(deadline));
    for (uint32_t rank = 1; rank < rank_; ++rank) {
      // That process shares rank 0's machine.
      const bool beside_first = ips.at(rank) >> 24 == kLoopback >> 24;
      greet(rank, beside_first ? first_ip : ips[rank]);
    }
    admit(*listener, hello, deadline, links_);
  }
  barrier();
}

void Exchange::barrier() {
  gather({});
  broadcast({});
}

Bytes Exchange::broadcast(ByteView blob) {
  if (rank_ != 0) return links_[0]->receive();
  for (uint32_t rank = 1; rank < count(); ++rank) links_[rank]->send(blob);
  return copy_of(blob);
}

std::vector<Bytes> Exchange::gather(ByteView blob) {
  if (rank_ != 0) {
    links_[0]->send(blob);
    return {};
  }
  std::vector<Bytes> blobs{copy_of(blob)};
  for (uint32_t rank = 1; rank < count(); ++rank) blobs.push_back(links_[rank]->receive());
  return blobs;
}

ClockOffset Exchange::measure_clocks() {
  barrier();
  std::vector<ClockOffset> measured(count());
  if (rank_ == 0) {
    for (uint32_t rank = 1; rank < count(); ++rank)
      measured[rank] = probe_clock(*links_[rank], clock_shift_);
  } else {
    for (int probe = 0; probe < kClockProbes; ++probe) {
      (void)links_[0]->receive();
      links_[0]->send(encode(clock_us(clock_shift_)));
    }
  }
  measured = understand<std::vector<ClockOffset>>(broadcast(encode(measured)));
  if (clocks_.empty()) clocks_ = measured;
  for (uint32_t rank = 0; rank < count(); ++rank) {
    ClockOffset& known = clocks_.at(rank);
    known = {std::min(known.least_us, measured.at(rank).least_us),
             std::max(known.most_us, measured.at(rank).most_us)};
  }
  return measured.at(rank_);
}

// Rank 0 deals out the keys, largest first, each to the process that has least so far.
std::map<uint64_t, uint32_t> Exchange::agree_on_owners(const std::map<uint64_t, uint64_t>& sizes) {
  std::vector<KeyAnd> mine;
  mine.reserve(sizes.size());
  for (const auto& [key, size] : sizes) mine.push_back({key, size});
  std::map<uint64_t, uint64_t> totals;
  for (const Bytes& blob : gather(encode(mine))) {
    for (const auto& [key, size] : understand<std::vector<KeyAnd>>(blob)) totals[key] += size;
  }

  std::vector<KeyAnd> plan;
  plan.reserve(totals.size());
  for (const auto& [key, size] : totals) plan.push_back({key, size});
  std::ranges::sort(plan, std::greater(), &KeyAnd::value);
  std::vector<uint64_t> loads(count());
  for (KeyAnd& dealt : plan) {
    const auto lightest = std::ranges::min_element(loads);
    *lightest += std::exchange(dealt.value, lightest - loads.begin());
  }

  std::map<uint64_t, uint32_t> owners;
  for (const auto& [key, owner] : understand<std::vector<KeyAnd>>(broadcast(encode(plan)))) {
    owners[key] = owner;
  }
  return owners;
}

void Exchange::shuffle(Spool& spool) {
  if (count() == 1) return;
  const auto sizes = spool.sizes();
  const auto owners = agree_on_owners(sizes);
  std::vector<std::vector<uint64_t>> outgoing(count());
  for (const auto& [key, size] : sizes) outgoing.at(owners.at(key)).push_back(key);

  // All links work at once, both ways: one pair of machines carries far less than one machine can.
  in_parallel(2 * size_t{count()}, [&](size_t task) {
    const Link* link = links_[task / 2].get();
    if (link == nullptr) return;
    try {
      task % 2 == 0 ? send_keys(*link, spool, outgoing[task / 2])
                    : receive_keys(*link, task / 2, spool);
    } catch (...) {
      link->abort();
      throw;
    }
  });
}

}  // namespace tessera::check
