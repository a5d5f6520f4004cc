#include "tessera/http/server.h"

#include <fmt/core.h>
#include <netinet/tcp.h>
#include <sys/resource.h>

#include <atomic>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>
#include <future>
#include <thread>

#include "tessera/http/connection.h"
#include "tessera/http/event_loop.h"
#include "tessera/os/clock.h"
#include "tessera/os/memory.h"

namespace tessera::http {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;

constexpr size_t kSparePlaces = 256;
// Connections that have been evicted and not closed yet. Past this, new ones wait in the kernel.
constexpr size_t kMaxLeaving = 64;
constexpr Duration kAcceptPause = 5ms;
// The kernel would otherwise take megabytes for a peer that has stopped reading. Bytes that are on
// their way don't count, so a long path stays full.
constexpr int kMaxUnsentBytes = 64 * kKiB;

// How many connections may be open, in a quarter of the memory. Most systems start a process with
// room for only 1,024 descriptors, so this raises that as far as it may.
size_t count_places(const ServerOptions& options) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  // For the loops, and the handlers' own sockets and files.
  const size_t others = std::min(kMaxLeaving + 64 + 16 * options.threads, limit.rlim_max / 2);
  const size_t bytes_each = options.key_file.empty() ? kConnectionBytes : kTlsConnectionBytes;
  return std::min({options.limits.max_connections + kSparePlaces, limit.rlim_max - others,
                   os::usable_memory_bytes() / 4 / bytes_each});
}

// An I/O thread with its handler and its connections.
class Worker {
 public:
  Worker(Background& background, const Limits& limits, Places& places, std::atomic<size_t>& open,
         const HandlerFactory& make_handler)
      : loop_(background), site_{loop_, limits, places}, handler_(make_handler(loop_)) {
    site_.handler = handler_.get();
    site_.on_closed = [this, &open] {
      --open;
      stop_if_drained();
    };
  }

  EventLoop& loop() { return loop_; }
  Site& site() { return site_; }

  void start() {
    thread_ = std::thread([this] {
      const auto busy = asio::make_work_guard(loop_.context());
      loop_.context().run();
    });
  }

  void drain() {
    loop_.post([this] {
      draining_ = true;
      for (const auto& [ticket, connection] : std::unordered_map(site_.connections)) {
        connection->drain();
      }
      stop_if_drained();
    });
  }

  void evict(Places::Ticket ticket) {
    loop_.post([this, ticket] {
      const auto found = site_.connections.find(ticket);
      if (found != site_.connections.end()) found->second->close();
    });
  }

  void join() { thread_.join(); }

 private:
  void stop_if_drained() {
    if (draining_ && site_.connections.empty()) loop_.context().stop();
  }

  EventLoop loop_;
  Site site_;
  std::unique_ptr<Handler> handler_;
  bool draining_ = false;
  std::thread thread_;
};

}  // namespace

struct Server::Parts {
  Parts(const ServerOptions& options, const HandlerFactory& make_handler)
      : options(options),
        make_handler(make_handler),
        make_transport(uses_tls() ? tls_transports(options.certificate_file, options.key_file)
                                  : plain_transports()),
        place_count(count_places(options)),
        places(max_known(), place_count - max_known()) {
    for (size_t i = 0; i < options.threads; ++i) {
      workers.push_back(
          std::make_unique<Worker>(background, options.limits, places, open, make_handler));
    }
    listen();
    pause = workers.front()->loop().make_alarm([this] { accept(); });
  }

  [[nodiscard]] size_t max_known() const {
    return std::min(options.limits.max_connections,
                    place_count - std::min(kSparePlaces, place_count / 4));
  }

  [[nodiscard]] bool uses_tls() const {
    return !options.certificate_file.empty() || !options.key_file.empty();
  }

  void listen() {
    try {
      const asio::ip::tcp::endpoint wanted(asio::ip::make_address(options.address), options.port);
      if (!wanted.address().is_loopback() && !uses_tls() && !options.allow_plain_http) {
        throw std::runtime_error(fmt::format(
            "{} is not loopback, so it needs TLS, or plain HTTP must be allowed", options.address));
      }
      acceptor.emplace(workers.front()->loop().context(), wanted);
      endpoint = acceptor->local_endpoint();
    } catch (const boost::system::system_error& error) {
      throw std::runtime_error(fmt::format("cannot listen on {}:{}: {}", options.address,
                                           options.port, error.code().message()));
    }
  }

  // Deals connections out in turn, which spreads them more evenly than SO_REUSEPORT's hash.
  void accept() {
    if (!acceptor->is_open()) return;
    if (open >= place_count + kMaxLeaving) {
      return pause->ring_by(os::now() + kAcceptPause);
    }
    Worker& worker = *workers[accepted++ % workers.size()];
    acceptor->async_accept(worker.loop().context(), [this, &worker](error_code error, Socket peer) {
      if (error || !acceptor->is_open()) return pause->ring_by(os::now() + kAcceptPause);
      peer.set_option(asio::ip::tcp::no_delay(true), error);
      setsockopt(peer.native_handle(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kMaxUnsentBytes,
                 sizeof kMaxUnsentBytes);
      ++open;
      const auto ticket = places.enter([&worker](Places::Ticket own) { worker.evict(own); });
      asio::post(worker.loop().context(),
                 [this, &worker, ticket, peer = std::move(peer)]() mutable {
                   serve_connection(worker.site(), make_transport(std::move(peer)), ticket);
                 });
      accept();
    });
  }

  void stop_accepting() {
    std::promise<void> stopped;
    EventLoop& loop = workers.front()->loop();
    loop.post([&] {
      acceptor->close();
      // The cancelled accept holds another worker's socket, so it must end first.
      loop.post([&] { stopped.set_value(); });
    });
    stopped.get_future().wait();
  }

  const ServerOptions options;
  const HandlerFactory make_handler;
  const TransportFactory make_transport;
  const size_t place_count;
  Places places;
  Background background;
  std::atomic<size_t> open = 0;
  std::vector<std::unique_ptr<Worker>> workers;
  std::optional<asio::ip::tcp::acceptor> acceptor;
  asio::ip::tcp::endpoint endpoint;
  std::unique_ptr<Alarm> pause;
  size_t accepted = 0;
};

Server::Server(const ServerOptions& options, const HandlerFactory& make_handler) {
  parts_ = std::make_unique<Parts>(options, make_handler);
  parts_->accept();
  for (const auto& worker : parts_->workers) worker->start();
}

Server::~Server() {
  parts_->stop_accepting();
  for (const auto& worker : parts_->workers) worker->drain();
  for (const auto& worker : parts_->workers) worker->join();
  parts_->background.wide.join();
  parts_->background.single_file.join();
}

uint16_t Server::port() const { return parts_->endpoint.port(); }

size_t Server::max_connections() const { return parts_->max_known(); }

std::string Server::url() const {
  const auto address = parts_->endpoint.address();
  return fmt::format("{}://{}:{}", parts_->uses_tls() ? "https" : "http",
                     address.is_v6() ? "[" + address.to_string() + "]" : address.to_string(),
                     port());
}

}  // namespace tessera::http
