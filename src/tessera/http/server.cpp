#include "tessera/http/server.h"

#include <fmt/core.h>
#include <sys/resource.h>

#include <atomic>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>
#include <future>
#include <thread>

#include "tessera/http/connection.h"
#include "tessera/http/event_loop.h"
#include "tessera/os/clock.h"

namespace tessera::http {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;

// Past the limit, this many more peers at a time are told so. The rest wait in the kernel.
constexpr size_t kSurplusConnections = 64;
constexpr Duration kAcceptPause = 20ms;
constexpr size_t kBackgroundThreads = 4;

// Most systems start a process with room for only 1,024 descriptors.
void raise_descriptor_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

// An I/O thread with its handler and its connections.
class Worker {
 public:
  Worker(asio::thread_pool& background, const Limits& limits, std::atomic<size_t>& open,
         const HandlerFactory& make_handler)
      : loop_(background), site_{loop_, limits}, handler_(make_handler(loop_)) {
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
      for (Drainable* connection : std::unordered_set(site_.connections)) connection->drain();
      stop_if_drained();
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
        make_transport(uses_tls() ? tls_transports(options.certificate_file, options.key_file)
                                  : plain_transports()) {
    for (size_t i = 0; i < options.threads; ++i) {
      workers.push_back(std::make_unique<Worker>(background, options.limits, open, make_handler));
    }
    listen();
    pause = workers.front()->loop().make_alarm([this] { accept(); });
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
    if (open >= options.limits.max_connections + kSurplusConnections) {
      return pause->ring_by(os::now() + kAcceptPause);
    }
    Worker& worker = *workers[accepted++ % workers.size()];
    acceptor->async_accept(worker.loop().context(), [this, &worker](error_code error, Socket peer) {
      if (error || !acceptor->is_open()) return pause->ring_by(os::now() + kAcceptPause);
      peer.set_option(asio::ip::tcp::no_delay(true), error);
      const bool surplus = ++open > options.limits.max_connections;
      asio::post(worker.loop().context(),
                 [this, &worker, surplus, peer = std::move(peer)]() mutable {
                   serve_connection(worker.site(), make_transport(std::move(peer)), surplus);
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
  const TransportFactory make_transport;
  asio::thread_pool background{kBackgroundThreads};
  std::atomic<size_t> open = 0;
  std::vector<std::unique_ptr<Worker>> workers;
  std::optional<asio::ip::tcp::acceptor> acceptor;
  asio::ip::tcp::endpoint endpoint;
  std::unique_ptr<Alarm> pause;
  size_t accepted = 0;
};

Server::Server(const ServerOptions& options, const HandlerFactory& make_handler) {
  raise_descriptor_limit();
  parts_ = std::make_unique<Parts>(options, make_handler);
  parts_->accept();
  for (const auto& worker : parts_->workers) worker->start();
}

Server::~Server() {
  parts_->stop_accepting();
  for (const auto& worker : parts_->workers) worker->drain();
  for (const auto& worker : parts_->workers) worker->join();
  parts_->background.join();
}

uint16_t Server::port() const { return parts_->endpoint.port(); }

std::string Server::url() const {
  const auto address = parts_->endpoint.address();
  return fmt::format("{}://{}:{}", parts_->uses_tls() ? "https" : "http",
                     address.is_v6() ? "[" + address.to_string() + "]" : address.to_string(),
                     port());
}

}  // namespace tessera::http
