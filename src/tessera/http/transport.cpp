#include "tessera/http/transport.h"

#include <fmt/core.h>

#include <boost/asio/ssl.hpp>
#include <boost/asio/write.hpp>

namespace tessera::http {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;

template <class Stream>
class StreamTransport : public Transport {
 public:
  explicit StreamTransport(Stream stream) : stream_(std::move(stream)) {}

  void read_some(asio::mutable_buffer into, Listener listener) override {
    stream_.async_read_some(into, [listener = std::move(listener)](error_code error, size_t bytes) {
      listener->on_read(!error, bytes);
    });
  }

  void write_all(asio::const_buffer bytes, Listener listener) override {
    asio::async_write(stream_, bytes, [listener = std::move(listener)](error_code error, size_t) {
      listener->on_written(!error);
    });
  }

 protected:
  Stream stream_;
};

class PlainTransport final : public StreamTransport<Socket> {
 public:
  using StreamTransport::StreamTransport;
  void start(Listener listener) override { listener->on_started(true); }
  Socket& socket() override { return stream_; }
};

class TlsTransport final : public StreamTransport<asio::ssl::stream<Socket>> {
 public:
  using StreamTransport::StreamTransport;
  void start(Listener listener) override {
    stream_.async_handshake(
        asio::ssl::stream_base::server,
        [listener = std::move(listener)](error_code error) { listener->on_started(!error); });
  }
  Socket& socket() override { return stream_.next_layer(); }
};

}  // namespace

TransportFactory plain_transports() {
  return [](Socket socket) { return std::make_unique<PlainTransport>(std::move(socket)); };
}

TransportFactory tls_transports(const std::string& certificate_file, const std::string& key_file) {
  auto context = std::make_shared<asio::ssl::context>(asio::ssl::context::tls_server);
  SSL_CTX_set_min_proto_version(context->native_handle(), TLS1_2_VERSION);
  error_code error;
  context->use_certificate_chain_file(certificate_file, error);
  if (error) {
    throw std::runtime_error(
        fmt::format("cannot use the TLS certificate '{}': {}", certificate_file, error.message()));
  }
  context->use_private_key_file(key_file, asio::ssl::context::pem, error);
  if (error || SSL_CTX_check_private_key(context->native_handle()) != 1) {
    throw std::runtime_error(fmt::format("cannot use the TLS key '{}': {}", key_file,
                                         error ? error.message() : "it is not the certificate's"));
  }
  return [context](Socket socket) {
    return std::make_unique<TlsTransport>(asio::ssl::stream<Socket>(std::move(socket), *context));
  };
}

}  // namespace tessera::http
