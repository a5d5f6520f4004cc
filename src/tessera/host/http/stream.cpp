#include "tessera/host/http/stream.h"

#include <fmt/core.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <openssl/err.h>
#include <openssl/rand.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

#include <array>
#include <ctime>

#include "tessera/base/bytes.h"
#include "tessera/base/check.h"
#include "tessera/host/config/text_file.h"

namespace tessera::http {
namespace {

// What a client may send in its handshake. OpenSSL keeps up to seven times a hello's size for as
// long as the connection lasts. A hello with a post-quantum key has about 2 KiB, and may come
// twice.
constexpr size_t kMaxHandshakeBytes = 8 * kKiB;

// Also clears this thread's errors, which would otherwise be blamed on its next connection.
const char* take_tls_error() {
  const unsigned long error = ERR_get_error();
  ERR_clear_error();
  const char* reason = ERR_SYSTEM_ERROR(error) ? strerrordesc_np(ERR_GET_REASON(error))
                                               : ERR_reason_error_string(error);
  return reason != nullptr ? reason : "TLS failed";
}

void require(int result, std::string_view what, const std::string& file) {
  if (result == 1) return;
  throw std::runtime_error(
      fmt::format("cannot use the TLS {} '{}': {}", what, file, take_tls_error()));
}

UnixMs unix_ms_of(const ASN1_TIME* time) {
  std::tm parts{};
  ASN1_TIME_to_tm(time, &parts);
  return 1000 * static_cast<UnixMs>(std::max<std::time_t>(0, timegm(&parts)));
}

// Each name follows its length. The first is preferred.
constexpr std::string_view kProtocols = "\2h2\10http/1.1";

int pick_protocol(SSL* /*ssl*/, const uint8_t** chosen, uint8_t* size, const uint8_t* offered,
                  unsigned offered_size, void* /*argument*/) {
  const int found =
      SSL_select_next_proto(const_cast<uint8_t**>(chosen), size, bytes_of(kProtocols).data(),
                            kProtocols.size(), offered, offered_size);
  return found == OPENSSL_NPN_NEGOTIATED ? SSL_TLSEXT_ERR_OK : SSL_TLSEXT_ERR_NOACK;
}

}  // namespace

Tls::Tls() : context_(SSL_CTX_new(TLS_method()), SSL_CTX_free) {
  TESSERA_CHECK(context_);
  SSL_CTX_set_min_proto_version(context_.get(), TLS1_2_VERSION);
  // Buffers that go back between requests are few, and so stay in the cache.
  SSL_CTX_set_mode(context_.get(), SSL_MODE_RELEASE_BUFFERS | SSL_MODE_ENABLE_PARTIAL_WRITE |
                                       SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER);
  // HTTP frames its own messages, so a cut is seen without close_notify.
  SSL_CTX_set_options(context_.get(), SSL_OP_IGNORE_UNEXPECTED_EOF);
  // A record's header and its content then take one system call.
  SSL_CTX_set_read_ahead(context_.get(), 1);
}

Tls Tls::for_server(const std::string& certificate_file, const std::string& key_file) {
  Tls tls;
  SSL_CTX* context = tls.context_.get();
  require(SSL_CTX_use_certificate_chain_file(context, certificate_file.c_str()), "certificate",
          certificate_file);
  require(SSL_CTX_use_PrivateKey_file(context, key_file.c_str(), SSL_FILETYPE_PEM), "key",
          key_file);
  config::check_is_private(key_file);
  if (SSL_CTX_check_private_key(context) != 1) {
    throw std::runtime_error(
        fmt::format("cannot use the TLS key '{}': it is not the certificate's", key_file));
  }
  SSL_CTX_set_alpn_select_cb(context, pick_protocol, nullptr);
  return tls;
}

Validity Tls::validity() const {
  Validity validity;
  const auto narrow_to = [&validity](const X509* certificate) {
    validity.from = std::max(validity.from, unix_ms_of(X509_get0_notBefore(certificate)));
    validity.until = std::min(validity.until, unix_ms_of(X509_get0_notAfter(certificate)));
  };
  narrow_to(SSL_CTX_get0_certificate(context_.get()));
  STACK_OF(X509)* issuers = nullptr;
  SSL_CTX_get0_chain_certs(context_.get(), &issuers);
  for (int i = 0; i < sk_X509_num(issuers); ++i) narrow_to(sk_X509_value(issuers, i));
  return validity;
}

Tls Tls::for_client(const std::string& trusted_file, bool http2) {
  Tls tls;
  SSL_CTX* context = tls.context_.get();
  require(trusted_file.empty() ? SSL_CTX_set_default_verify_paths(context)
                               : SSL_CTX_load_verify_file(context, trusted_file.c_str()),
          "certificate", trusted_file);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER, nullptr);
  if (http2) SSL_CTX_set_alpn_protos(context, bytes_of(kProtocols).data(), 1 + kProtocols[0]);
  return tls;
}

// OpenSSL's way to the socket.
struct Stream::Bio {
  static Stream& stream_of(BIO* bio) {
    BIO_clear_retry_flags(bio);
    return *static_cast<Stream*>(BIO_get_data(bio));
  }

  static int read(BIO* bio, char* into, size_t size, size_t* got) {
    Stream& stream = stream_of(bio);
    *got = stream.receive_for_tls({into, size});
    if (*got == 0 && !stream.ended()) BIO_set_retry_read(bio);
    return *got > 0 ? 1 : 0;
  }

  static int write(BIO* bio, const char* from, size_t size, size_t* sent) {
    Stream& stream = stream_of(bio);
    *sent = stream.send({from, size}, {});
    if (*sent == 0 && !stream.broken()) BIO_set_retry_write(bio);
    return *sent > 0 ? 1 : 0;
  }

  static long control(BIO* bio, int command, long /*number*/, void* /*pointer*/) {
    const bool ended = command == BIO_CTRL_EOF && static_cast<Stream*>(BIO_get_data(bio))->ended_;
    return ended || command == BIO_CTRL_FLUSH ? 1 : 0;
  }

  static BIO* make(Stream& stream) {
    static BIO_METHOD* const method = [] {
      BIO_METHOD* made = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "stream");
      BIO_meth_set_read_ex(made, read);
      BIO_meth_set_write_ex(made, write);
      BIO_meth_set_ctrl(made, control);
      return made;
    }();
    BIO* bio = BIO_new(method);
    TESSERA_CHECK(bio != nullptr);
    BIO_set_data(bio, &stream);
    BIO_set_init(bio, 1);
    return bio;
  }
};

Stream::Stream(os::Descriptor socket, const Tls* tls, const std::string& server_name)
    : socket_(std::move(socket)), tls_(tls) {
  const int on = 1;
  setsockopt(fd(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  if (tls_ == nullptr || server_name.empty()) return;
  begin_tls();
  SSL_set_connect_state(ssl_);
  if (X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(ssl_), server_name.c_str()) != 1) {
    SSL_set1_host(ssl_, server_name.c_str());
    SSL_set_tlsext_host_name(ssl_, server_name.c_str());
  }
}

Stream::~Stream() { SSL_free(ssl_); }

void Stream::begin_tls() {
  // Or copies of this process would draw the same secrets from OpenSSL's generator.
  TESSERA_CHECK(RAND_poll() == 1);
  ssl_ = SSL_new(tls_->context_.get());
  TESSERA_CHECK(ssl_ != nullptr);
  BIO* bio = Bio::make(*this);
  SSL_set_bio(ssl_, bio, bio);
}

void Stream::note(Readiness readiness) {
  hung_up_ |= readiness.hung_up;
  readable_ |= hung_up_ || readiness.readable;
}

void Stream::look_for_reset() {
  pollfd peer{.fd = fd(), .events = POLLRDHUP};
  if (readable_ && !hung_up_) hung_up_ = poll(&peer, 1, 0) > 0;
}

size_t Stream::receive(std::span<char> into) {
  if (!readable_ || ended()) return 0;
  const ssize_t got = recv(fd(), into.data(), into.size(), 0);
  // A short read has emptied the socket. But the end of the input has had its event already.
  readable_ = got == std::ssize(into) || hung_up_;
  ended_ = got == 0;
  if (got < 0 && errno != EAGAIN) broken_ = true, error_ = errno;
  return std::max<ssize_t>(got, 0);
}

size_t Stream::receive_for_tls(std::span<char> into) {
  if (!handshake_bytes_left_) return receive(into);
  if (replayed_ < opening_.size()) {
    const size_t size = opening_.copy(into.data(), into.size(), replayed_);
    replayed_ += size;
    return size;
  }
  if (*handshake_bytes_left_ == 0) return broken_ = true, 0;
  const size_t got = receive(into.first(std::min(into.size(), *handshake_bytes_left_)));
  *handshake_bytes_left_ -= got;
  if (SSL_get_state(ssl_) == TLS_ST_BEFORE) replayed_ = opening_.append(into.data(), got).size();
  return got;
}

size_t Stream::send(std::string_view first, std::string_view second) {
  if (broken_) return 0;
  std::array<iovec, 2> pieces{{{const_cast<char*>(first.data()), first.size()},
                               {const_cast<char*>(second.data()), second.size()}}};
  const msghdr both{.msg_iov = pieces.data(), .msg_iovlen = pieces.size()};
  const int flags = MSG_NOSIGNAL | (more_ ? MSG_MORE : 0);
  const ssize_t sent = second.empty() ? ::send(fd(), first.data(), first.size(), flags)
                                      : sendmsg(fd(), &both, flags);
  if (sent < 0 && errno != EAGAIN) broken_ = true, error_ = errno;
  return std::max<ssize_t>(sent, 0);
}

template <class... Arguments>
bool Stream::succeeds(int (*call)(SSL*, Arguments...),
                      std::type_identity_t<Arguments>... arguments) {
  ERR_clear_error();  // Or an error that other code left on this thread would be taken for its own.
  const int result = call(ssl_, arguments...);
  if (result > 0) return true;
  const int error = SSL_get_error(ssl_, result);
  if (error == SSL_ERROR_ZERO_RETURN) {
    ended_ = true;
  } else if (error != SSL_ERROR_WANT_READ && error != SSL_ERROR_WANT_WRITE) {
    broken_ = true;
    tls_error_ = take_tls_error();
  }
  return false;
}

bool Stream::start() {
  if (tls_ == nullptr) return true;
  if (ssl_ == nullptr) {
    if (!readable_) return false;
    begin_tls();
    SSL_set_accept_state(ssl_);
    handshake_bytes_left_ = kMaxHandshakeBytes - opening_.size();
    replayed_ = 0;
  }
  const bool is_done = succeeds(SSL_do_handshake);
  if (handshake_bytes_left_ && SSL_get_state(ssl_) == TLS_ST_BEFORE) {
    SSL_free(std::exchange(ssl_, nullptr));
  } else {
    std::string().swap(opening_);
  }
  if (is_done) handshake_bytes_left_.reset();
  return is_done;
}

bool Stream::within_hello() const {
  return ssl_ != nullptr && SSL_get_state(ssl_) == TLS_ST_SR_CLNT_HELLO;
}

bool Stream::may_have_input() const {
  return readable_ || (ssl_ != nullptr && SSL_has_pending(ssl_) == 1);
}

size_t Stream::read(std::span<char> into) {
  if (ssl_ == nullptr) return receive(into);
  size_t got = 0;
  if (may_have_input() && succeeds(SSL_read_ex, into.data(), into.size(), &got)) return got;
  // OpenSSL refuses to renegotiate, but only once it has kept the whole of the new hello.
  if (within_hello()) broken_ = true;
  return 0;
}

void Stream::write(std::string_view& first, std::string_view& second, bool more) {
  more_ = more;
  while (!first.empty() || !second.empty()) {
    size_t sent = 0;
    if (ssl_ == nullptr) {
      sent = send(first, second);
    } else if (const std::string_view next = first.empty() ? second : first;
               !succeeds(SSL_write_ex, next.data(), next.size(), &sent)) {
      sent = 0;
    }
    if (sent == 0) break;
    second.remove_prefix(sent - std::min(sent, first.size()));
    first.remove_prefix(std::min(sent, first.size()));
  }
  more_ = false;
}

bool Stream::finish() {
  if (ssl_ != nullptr) {
    // Without close_notify, the peer can't tell the end of a stream from a cut. Its own is not
    // worth waiting for, so it is taken as received.
    SSL_set_shutdown(ssl_, SSL_get_shutdown(ssl_) | SSL_RECEIVED_SHUTDOWN);
    if (!succeeds(SSL_shutdown)) return false;
    SSL_free(std::exchange(ssl_, nullptr));
  }
  shutdown(fd(), SHUT_WR);
  return true;
}

std::string Stream::trouble() const {
  if (error_ != 0) return std::generic_category().message(error_);
  return tls_error_ != nullptr ? tls_error_ : "the peer closed the connection";
}

}  // namespace tessera::http
