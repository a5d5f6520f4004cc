// A byte stream, plain or TLS. One interface keeps the HTTP code from being compiled twice.
#pragma once

#include <array>
#include <boost/asio/buffer.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <memory>
#include <string>

namespace tessera::http {

using Executor = boost::asio::io_context::executor_type;
using Socket = boost::asio::basic_stream_socket<boost::asio::ip::tcp, Executor>;

// Hears how each operation ended. An operation keeps its listener alive.
class TransportListener {
 public:
  virtual ~TransportListener() = default;
  virtual void on_started(bool ok) = 0;
  virtual void on_read(bool ok, size_t bytes) = 0;
  virtual void on_written(bool ok) = 0;
  virtual void on_finished() = 0;
};

class Transport {
 public:
  using Listener = std::shared_ptr<TransportListener>;
  using Pieces = std::array<boost::asio::const_buffer, 2>;
  virtual ~Transport() = default;

  virtual void start(Listener listener) = 0;
  virtual void read_some(boost::asio::mutable_buffer into, Listener listener) = 0;
  virtual void write_all(const Pieces& pieces, Listener listener) = 0;
  // Tells the peer that nothing more will be written. No write may be under way. From here on
  // reads give only bytes to throw away.
  virtual void finish(Listener listener) = 0;
  virtual Socket& socket() = 0;
};

using TransportFactory = std::function<std::unique_ptr<Transport>(Socket)>;

TransportFactory plain_transports();
// TLS 1.2 or later. Throws std::runtime_error if the files can't be used.
TransportFactory tls_transports(const std::string& certificate_file, const std::string& key_file);

}  // namespace tessera::http
