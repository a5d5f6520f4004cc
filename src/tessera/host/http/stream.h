// A TCP connection, plain or with TLS, that never blocks.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>

#include "tessera/host/http/event_loop.h"
#include "tessera/host/os/descriptor.h"

struct ssl_st;
struct ssl_ctx_st;

namespace tessera::http {

// The time in which every certificate of a chain is valid.
struct Validity {
  UnixMs from = 0;
  UnixMs until = UINT64_MAX;
};

// TLS 1.2 or later. Any threads may share it. Both ways to make it throw std::runtime_error.
class Tls {
 public:
  static Tls for_server(const std::string& certificate_file, const std::string& key_file);
  // Trusts the certificates in that file, or without one the system's.
  static Tls for_client(const std::string& trusted_file, bool http2);

  // Only for a server's.
  [[nodiscard]] Validity validity() const;

 private:
  friend class Stream;
  Tls();
  std::shared_ptr<ssl_ctx_st> context_;
};

// It remembers what edge-triggered events have said, so it makes no system call in vain.
class Stream {
 public:
  // With a `server_name` it is the client of the handshake, and checks that name or address.
  Stream(os::Descriptor socket, const Tls* tls, const std::string& server_name = {});
  Stream(const Stream&) = delete;
  ~Stream();

  [[nodiscard]] int fd() const { return socket_.get(); }
  // The watcher must pass what it hears to `note`.
  void watch(EventLoop& loop, EventLoop::Watcher& watcher) { watch_ = loop.add(fd(), watcher); }
  void note(Readiness readiness);
  // Lets `hung_up` show a reset without a read.
  void look_for_reset();

  // Each of these does what it can now. If that is not all, call it again after the next event.

  // Whether the handshake, if there is one, is complete.
  bool start();
  // How many bytes it got.
  size_t read(std::span<char> into);
  // Drops what it has sent from the front of the two. The next call must begin with the rest.
  // If `more` is written straight after them, all can leave in one packet.
  void write(std::string_view& first, std::string_view& second, bool more = false);
  // Whether the peer has been told that nothing more comes. Later reads are only to be thrown away.
  bool finish();

  [[nodiscard]] bool may_have_input() const;
  // A client's hello has announced its length, and more of its records are to come. A hello in one
  // record never shows so, however slowly it arrives.
  [[nodiscard]] bool within_hello() const;
  // The peer has closed its side, though there may be input left.
  [[nodiscard]] bool hung_up() const { return hung_up_; }
  // Nothing more can be read.
  [[nodiscard]] bool ended() const { return ended_ || broken_; }
  // Nothing more can be written either.
  [[nodiscard]] bool broken() const { return broken_; }
  // Why, for a person.
  [[nodiscard]] std::string trouble() const;

 private:
  struct Bio;

  void begin_tls();
  size_t receive(std::span<char> into);
  size_t receive_for_tls(std::span<char> into);
  size_t send(std::string_view first, std::string_view second);
  // Makes an OpenSSL call, and notes how it failed.
  template <class... Arguments>
  bool succeeds(int (*call)(ssl_st*, Arguments...), std::type_identity_t<Arguments>... arguments);

  os::Descriptor socket_;
  EventLoop::Event watch_;
  int error_ = 0;
  bool more_ = false;                           // During a write.
  std::optional<size_t> handshake_bytes_left_;  // Only during a server's handshake.
  // All that a client has sent, while that is too little for its hello to begin. OpenSSL's state is
  // dropped in each pause, and gets this again.
  std::string opening_;
  size_t replayed_ = 0;
  bool readable_ = false;
  bool hung_up_ = false;
  bool ended_ = false;
  bool broken_ = false;
  const Tls* tls_;
  ssl_st* ssl_ = nullptr;
  const char* tls_error_ = nullptr;
};

}  // namespace tessera::http
