#include "tessera/host/http/server.h"

#include <fmt/core.h>
#include <netinet/tcp.h>

#include <atomic>
#include <boost/asio/ip/tcp.hpp>
#include <future>
#include <thread>

#include "tessera/host/http/connection.h"
#include "tessera/host/os/clock.h"
#include "tessera/host/os/descriptor.h"
#include "tessera/host/os/memory.h"

namespace tessera::http {
namespace {

using Endpoint = boost::asio::ip::tcp::endpoint;

constexpr size_t kSparePlaces = 256;
// Connections that have been evicted and not closed yet. Past this, new ones wait in the kernel.
constexpr size_t kMaxLeaving = 64;
constexpr Duration kAcceptPause = 5ms;
constexpr int kAcceptsAtOnce = 64;
// The kernel would otherwise take megabytes for a peer that has stopped reading. Bytes that are on
// their way don't count, so a long path stays full.
constexpr int kMaxUnsentBytes = 64 * kKiB;

// How many connections may be open, in a quarter of the memory.
size_t count_places(const ServerOptions& options) {
  const size_t descriptors = os::raise_descriptor_limit();
  // For the loops, and the handlers' own sockets and files.
  const size_t others = std::min(kMaxLeaving + 64 + 16 * options.threads, descriptors / 2);
  const size_t bytes_each = options.key_file.empty() ? kConnectionBytes : kTlsConnectionBytes;
  // Until its request has come, a buyer looks like any viewer that was turned away and tries again.
  const size_t spare = kSparePlaces + options.limits.max_connections / 4;
  return std::min({options.limits.max_connections + spare, descriptors - others,
                   os::usable_memory_bytes() / 4 / bytes_each});
}

// At least some places are left to strangers.
Places make_places(size_t count, const Limits& limits) {
  const size_t known = std::min(limits.max_connections, count - std::min(kSparePlaces, count / 4));
  return {known, count - known};
}

// How many of them may speak HTTP/2, which gets a sixteenth of the memory beside that.
size_t count_sessions(size_t places) {
  return std::min(places, std::max<size_t>(4, os::usable_memory_bytes() / 16 / kSessionBytes));
}

std::optional<Tls> load_tls(const ServerOptions& options) {
  if (options.certificate_file.empty() && options.key_file.empty()) return std::nullopt;
  return Tls::for_server(options.certificate_file, options.key_file);
}

// Gives `at` the port that it got. Throws std::system_error.
os::Descriptor listen_at(Endpoint& at) {
  os::Descriptor listener(
      socket(at.protocol().family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket");
  const int fd = listener.get();
  const int on = 1;
  setsockopt(fd, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  socklen_t size = at.size();
  if (bind(fd, at.data(), size) != 0 || listen(fd, SOMAXCONN) != 0 ||
      getsockname(fd, at.data(), &size) != 0) {
    throw std::system_error(errno, std::generic_category());
  }
  return listener;
}

struct Counts {
  std::atomic<size_t> open = 0;
  std::atomic<size_t> alive = 0;  // Also those that are closed, and that a handler still holds.
};

// An I/O thread with its handler and its connections.
class Worker {
 public:
  Worker(Background& background, const ServerOptions& options, Places& places, Places& sessions,
         const std::optional<Tls>& tls, Room& split_hellos, Counts& counts,
         const HandlerFactory& make_handler)
      : loop_(&background),
        site_{loop_, options.limits, places, sessions, tls, split_hellos},
        handler_(make_handler(loop_)) {
    site_.handler = handler_.get();
    site_.on_closed = [&counts] { --counts.open; };
    site_.on_gone = [&counts] {
      if (--counts.alive == 0) counts.alive.notify_all();
    };
  }

  EventLoop& loop() { return loop_; }

  void start() {
    thread_ = std::thread([this] {
      pthread_setname_np(pthread_self(), "http");
      net::sharpen_timers();
      while (!stopping_) {
        loop_.wait(site_.backlog.empty() && !handler_->has_work() ? kNever : Instant());
        site_.backlog.run_slice();
        handler_->work(site_.backlog.size());
        // A call is sent, its reply is taken, and its answer is written, each by a task.
        for (int step = 0; step < 3; ++step) loop_.run_tasks();
      }
    });
  }

  void serve(int socket, Places::Ticket ticket) {
    loop_.post([this, socket, ticket] { site_.serve({socket, "accept"}, ticket); });
  }

  void drain() {
    loop_.post([this] {
      for (const auto& [ticket, connection] : std::unordered_map(site_.open)) connection->drain();
    });
  }

  void evict(Places::Ticket ticket) { site_.evict(ticket); }

  void update(const std::function<void(Handler&)>& change) {
    loop_.post([this, change] { change(*handler_); });
  }

  void reload(const std::optional<Tls>& tls, const std::function<void(Handler&)>& update) {
    loop_.post([this, tls, update] {
      site_.tls = tls;
      update(*handler_);
    });
  }

  void stop() {
    if (!thread_.joinable()) return;
    loop_.post([this] { stopping_ = true; });
    thread_.join();
  }

 private:
  EventLoop loop_;
  Site site_;
  std::unique_ptr<Handler> handler_;
  bool stopping_ = false;
  std::thread thread_;
};

}  // namespace

struct Server::Parts final : EventLoop::Watcher {
  Parts(const ServerOptions& options, const HandlerFactory& make_handler)
      : options(options),
        make_handler(make_handler),
        place_count(count_places(options)),
        places(make_places(place_count, options.limits)),
        sessions(make_places(count_sessions(place_count), options.limits)),
        tls(load_tls(options)) {
    listen();
    for (size_t i = 0; i < options.threads; ++i) {
      workers.push_back(std::make_unique<Worker>(background, options, places, sessions, tls,
                                                 split_hellos, counts, make_handler));
    }
    EventLoop& loop = workers.front()->loop();
    listening = loop.add(listener.get(), *this);
    pause = loop.make_alarm([this] { accept(); });
  }

  void listen() {
    boost::system::error_code error;
    endpoint = {boost::asio::ip::make_address(options.address, error), options.port};
    try {
      if (error) throw std::system_error(error);
      if (!endpoint.address().is_loopback() && !tls && !options.allow_plain_http) {
        throw std::runtime_error(fmt::format(
            "{} is not loopback, so it needs TLS, or plain HTTP must be allowed", options.address));
      }
      listener = listen_at(endpoint);
    } catch (const std::system_error& failure) {
      throw std::runtime_error(fmt::format("cannot listen on {}:{}: {}", options.address,
                                           options.port, failure.code().message()));
    }
  }

  void on_ready(Readiness /*readiness*/) override { accept(); }

  // Deals connections out in turn, which spreads them more evenly than SO_REUSEPORT's hash.
  void accept() {
    if (listener.get() < 0) return;
    for (int i = 0; i < kAcceptsAtOnce; ++i) {
      if (counts.open >= place_count + kMaxLeaving) return pause->ring_by(os::now() + kAcceptPause);
      const int peer = accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC);
      if (peer < 0) return pause->ring_by(errno == EAGAIN ? kNever : os::now() + kAcceptPause);
      setsockopt(peer, IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kMaxUnsentBytes, sizeof kMaxUnsentBytes);
      ++counts.open;
      ++counts.alive;
      Worker& worker = *workers[accepted++ % workers.size()];
      worker.serve(peer, places.enter([&worker](Places::Ticket own) { worker.evict(own); }));
    }
    pause->ring_by(os::now() + 1us);
  }

  void stop_accepting() {
    std::promise<void> stopped;
    workers.front()->loop().post([&] {
      listening.reset();
      listener = {};
      stopped.set_value();
    });
    stopped.get_future().wait();
  }

  const ServerOptions options;
  const HandlerFactory make_handler;
  const size_t place_count;
  Places places;
  Places sessions;
  std::optional<Tls> tls;
  Room split_hellos{kSplitHellosBytes};
  Counts counts;
  std::vector<std::unique_ptr<Worker>> workers;
  Background background;  // After the workers, because its last work posts to their loops.
  os::Descriptor listener;
  EventLoop::Event listening;
  Endpoint endpoint;
  std::unique_ptr<Alarm> pause;
  size_t accepted = 0;
};

Server::Server(const ServerOptions& options, const HandlerFactory& make_handler) {
  parts_ = std::make_unique<Parts>(options, make_handler);
  try {
    // The first accepts, so no connection is open unless all have started.
    for (size_t i = parts_->workers.size(); i-- > 0;) parts_->workers[i]->start();
  } catch (...) {
    for (const auto& worker : parts_->workers) worker->stop();
    throw;
  }
}

Server::~Server() {
  parts_->stop_accepting();
  for (const auto& worker : parts_->workers) worker->drain();
  // Every loop runs until all are done, since one thread's requests may need another's.
  while (const size_t alive = parts_->counts.alive) parts_->counts.alive.wait(alive);
  for (const auto& worker : parts_->workers) worker->stop();
}

void Server::update(const std::function<void(Handler&)>& change) {
  for (const auto& worker : parts_->workers) worker->update(change);
}

void Server::reload(const std::function<void(Handler&)>& update) {
  parts_->tls = load_tls(parts_->options);
  for (const auto& worker : parts_->workers) worker->reload(parts_->tls, update);
}

std::optional<Validity> Server::validity() const {
  return parts_->tls ? std::optional(parts_->tls->validity()) : std::nullopt;
}

uint16_t Server::port() const { return parts_->endpoint.port(); }

size_t Server::max_connections() const { return parts_->places.max_known(); }

std::string Server::url() const {
  const auto address = parts_->endpoint.address();
  return fmt::format("{}://{}:{}", parts_->tls ? "https" : "http",
                     address.is_v6() ? "[" + address.to_string() + "]" : address.to_string(),
                     port());
}

}  // namespace tessera::http
