#include "tessera/http/transport.h"

#include <fmt/core.h>

#include <boost/asio/ssl.hpp>
#include <boost/asio/write.hpp>

namespace tessera::http {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;

template <class Stream>
void read_from(Stream& stream, asio::mutable_buffer into, Transport::Listener listener) {
  stream.async_read_some(into, [listener = std::move(listener)](error_code error, size_t bytes) {
    listener->on_read(!error, bytes);
  });
}

template <class Stream>
void write_to(Stream& stream, const Transport::Pieces& pieces, Transport::Listener listener) {
  asio::async_write(stream, pieces, [listener = std::move(listener)](error_code error, size_t) {
    listener->on_written(!error);
  });
}

void end_sending(Socket& socket, const Transport::Listener& listener) {
  error_code ignored;
  socket.shutdown(Socket::shutdown_send, ignored);
  listener->on_finished();
}

class PlainTransport final : public Transport {
 public:
  explicit PlainTransport(Socket socket) : socket_(std::move(socket)) {}

  void start(Listener listener) override { listener->on_started(true); }
  void read_some(asio::mutable_buffer into, Listener listener) override {
    read_from(socket_, into, std::move(listener));
  }
  void write_all(const Pieces& pieces, Listener listener) override {
    write_to(socket_, pieces, std::move(listener));
  }
  void finish(Listener listener) override { end_sending(socket_, listener); }
  Socket& socket() override { return socket_; }

 private:
  Socket socket_;
};

class TlsTransport final : public Transport {
 public:
  TlsTransport(Socket socket, asio::ssl::context& context)
      : socket_(std::move(socket)), context_(context) {}

  // A stream takes 80 KB, so a peer gets one only when it has sent something.
  void start(Listener listener) override {
    socket_.async_wait(Socket::wait_read, [this, listener = std::move(listener)](error_code error) {
      if (error) return listener->on_started(false);
      stream_ = std::make_unique<Stream>(socket_, context_);
      stream_->async_handshake(Stream::server,
                               [listener](error_code failure) { listener->on_started(!failure); });
    });
  }
  void read_some(asio::mutable_buffer into, Listener listener) override {
    if (finished_) return read_from(socket(), into, std::move(listener));
    read_from(*stream_, into, std::move(listener));
  }
  void write_all(const Pieces& pieces, Listener listener) override {
    write_to(*stream_, pieces, std::move(listener));
  }
  // Sends close_notify, without which the peer can't tell the end of a stream from a cut. The
  // peer's own is not worth waiting for, so it is taken as received.
  void finish(Listener listener) override {
    finished_ = true;
    SSL_set_shutdown(stream_->native_handle(), SSL_RECEIVED_SHUTDOWN);
    stream_->async_shutdown(
        [this, listener = std::move(listener)](error_code) { end_sending(socket(), listener); });
  }
  Socket& socket() override { return socket_; }

 private:
  using Stream = asio::ssl::stream<Socket&>;

  Socket socket_;
  asio::ssl::context& context_;
  std::unique_ptr<Stream> stream_;
  bool finished_ = false;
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
    return std::make_unique<TlsTransport>(std::move(socket), *context);
  };
}

}  // namespace tessera::http
