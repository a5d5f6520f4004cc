// One peer's connection, from its handshake to its close. A Protocol does what lies between.
#pragma once

#include <unordered_map>

#include "tessera/host/http/backlog.h"
#include "tessera/host/http/places.h"
#include "tessera/host/http/server.h"
#include "tessera/host/http/stream.h"

namespace tessera::http {

class Connection;

// What the connections of one thread share. It outlives them.
struct Site {
  EventLoop& loop;
  Limits limits;
  Places& places;
  Places& sessions;  // A connection needs one of these too, for HTTP/2.
  std::optional<Tls> tls;
  Room& split_hellos;
  // These run once a connection has closed, and once its handler has let go of it too.
  std::function<void()> on_closed;
  std::function<void()> on_gone;
  Handler* handler = nullptr;
  std::unordered_map<Places::Ticket, std::shared_ptr<Connection>> open;
  Backlog backlog;
  // Most requests are read, and most answers written, in one go. Only what is left over is copied
  // to its connection, so these stay in the cache.
  std::string input = std::string(kBodyReadBytes, 0);
  std::string output;

  void serve(os::Descriptor socket, Places::Ticket ticket);
  // Any thread may call it.
  void evict(Places::Ticket ticket);
  // For a body or an answer of this size to get across.
  [[nodiscard]] Duration time_for(size_t bytes) const {
    return limits.request_timeout + 1s * (bytes / kBodyBytesPerExtraSecond);
  }
};

// A version of HTTP. It lasts as long as its connection.
class Protocol {
 public:
  virtual ~Protocol() = default;
  // Does what it was waiting for, if the socket allows it now.
  virtual void go_on() = 0;
  virtual void on_deadline() = 0;
  // Finishes the connection: now, or after the answers to the requests in hand.
  virtual void drain() = 0;
  // The connection is no longer open. It lets go of all that holds the connection.
  virtual void on_end() = 0;
};

// `input` has been read already.
std::unique_ptr<Protocol> make_http1(Connection& connection, std::string input);
std::unique_ptr<Protocol> make_http2(Connection& connection, std::string input);

// What a request's head says of its body.
struct Framing {
  std::optional<uint64_t> length;
  bool open_ended = false;  // There is one, of unknown length.

  [[nodiscard]] size_t most_bytes(const Admission& terms) const {
    return open_ended ? terms.max_body_bytes : length.value_or(0);
  }
};

class Connection final : public EventLoop::Watcher,
                         public Backlog::Member,
                         public std::enable_shared_from_this<Connection> {
 public:
  // Closing with input unread resets the connection, which can destroy a refusal on its way. So it
  // first waits this long, and longer for a peer that is still sending.
  static constexpr Duration kLingerTime = 1s;

  Connection(Site& site, os::Descriptor socket, Places::Ticket ticket);
  ~Connection() override;

  void start();
  void drain();
  void close();

  // The rest is for its protocol.

  [[nodiscard]] Site& site() const { return site_; }
  [[nodiscard]] Stream& stream() { return *stream_; }
  [[nodiscard]] bool is_open() const { return state_ == State::kServing; }
  [[nodiscard]] bool is_draining() const { return draining_; }
  [[nodiscard]] bool peer_has_closed() const { return peer_has_closed_; }

  // The view lasts until the thread's next read.
  std::string_view receive(size_t bytes);
  // Asks the handler, and finds a place and room. Returns the refusal, if there is one. A request
  // is `alone` if the connection has no other in hand.
  std::optional<Response> admit(Request& head, const Framing& framing, bool alone,
                                Admission& terms);
  // Raises its rank to at least this. False if there is no place for it.
  [[nodiscard]] bool take_place(Rank rank);
  // Gives a large answer its room, and honours Admission::try_later.
  void prepare(Response& answer, const Admission& terms) const;
  // Not at once, since a handler may be on the stack, and other connections may be waiting.
  void go_on_soon() { site_.backlog.join(shared_from_this()); }
  [[nodiscard]] Instant deadline() const { return deadline_; }
  void set_deadline(Instant deadline);
  // Closes in good order.
  void finish();
  // The same, but it drops the rest of a request that began at `arrived`, if that is still coming.
  void finish_and_linger(Instant arrived);

 private:
  enum class State : uint8_t { kStarting, kGreeting, kServing, kFinishing, kLingering, kClosed };

  void on_ready(Readiness readiness) override;
  void take_turn() override;
  void prefetch_rest() const override;
  void on_alarm();
  void enter(State state, Duration limit);
  void shake_hands();
  void choose_protocol();
  bool set_rank(Rank rank);
  void end_output();
  void discard();
  void leave();

  Site& site_;
  State state_ = State::kStarting;
  bool put_off_ = false;  // Its handshake.
  bool draining_ = false;
  std::atomic<bool> peer_has_closed_ = false;
  Instant deadline_ = kNever;
  Instant alarm_rings_ = kNever;        // Kept here too, since the alarm is seldom in the cache.
  std::optional<Instant> lingers_for_;  // When the request began whose rest it drops.
  size_t discarded_bytes_ = 0;
  std::optional<Stream> stream_;
  std::unique_ptr<Protocol> protocol_;
  std::unique_ptr<Alarm> alarm_;
  std::string greeting_;
  Claim hello_claim_;
  Places::Place place_;
  std::optional<Places::Place> session_;
};

}  // namespace tessera::http
