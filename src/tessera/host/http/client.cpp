#include "tessera/host/http/client.h"

#include <fmt/core.h>
#include <netinet/in.h>
#include <sys/epoll.h>

#include <boost/url/parse.hpp>
#include <deque>

#include "tessera/host/http/event_loop.h"
#include "tessera/host/http/parser.h"
#include "tessera/host/http/stream.h"
#include "tessera/host/os/resolve.h"

namespace tessera::http {
namespace {

using End = Answer::End;

constexpr size_t kAnswerReadBytes = 16 * kKiB;
constexpr Duration kSweepInterval = 20ms;
constexpr Duration kConnectTimeout = 5s;
constexpr Duration kDownTime = 1s;
// After a stall, thousands of handshakes at once would only prolong it.
constexpr size_t kMaxOpening = 32;

class AnswerParser final : public Parser<false> {
 public:
  AnswerParser(std::string& body, const std::vector<std::string>& names,
               std::vector<std::string>& values)
      : Parser(body), names_(names), values_(values) {
    values_.resize(names_.size());
    for (std::string& value : values_) value.clear();
  }

  [[nodiscard]] unsigned status() const { return status_; }

 private:
  void on_response_impl(int status, Text, int, Error&) override { status_ = status; }
  void on_field(Field /*field*/, Text name, Text value) override {
    for (size_t i = 0; i < names_.size(); ++i) {
      if (boost::beast::iequals(name, names_[i])) values_[i] = value;
    }
  }

  const std::vector<std::string>& names_;
  std::vector<std::string>& values_;
  unsigned status_ = 0;
};

// One server's connections, and the calls that wait for them.
class Pool {
 public:
  Pool(EventLoop& loop, const ClientOptions& options, const std::string& url)
      : loop_(loop), options_(options), url_(url) {
    using boost::urls::scheme;
    const auto parts = boost::urls::parse_absolute_uri(url);
    if (!parts || (parts->scheme_id() != scheme::http && parts->scheme_id() != scheme::https) ||
        parts->encoded_host().empty() || parts->encoded_path().size() > 1) {
      throw std::runtime_error(fmt::format("'{}' is not a URL such as http://HOST:PORT", url));
    }
    if (parts->scheme_id() == scheme::https) tls_ = Tls::for_client(options.trusted_file);
    name_ = parts->host();
    host_ = parts->encoded_host_and_port();
    const uint16_t port = parts->has_port() ? parts->port_number() : tls_ ? 443 : 80;
    address_ = {AF_INET, htons(port), {htonl(os::resolve(name_))}};
  }

  [[nodiscard]] const std::string& host() const { return host_; }
  [[nodiscard]] size_t open_calls() const {
    return waiting_.size() + alive() - opening_ - idle_.size();
  }
  [[nodiscard]] bool is_down() const {
    return failed_ != Instant{} && os::now() < failed_ + kDownTime;
  }
  [[nodiscard]] uint64_t held_up() const { return held_up_; }

  void connect(size_t count, Instant deadline) {
    count = std::min(count, options_.max_connections);
    for (failed_ = {}; idle_.size() < count; loop_.turn(os::now() + kSweepInterval)) {
      if (failed_ != Instant{} || os::now() > deadline) {
        throw std::runtime_error(
            fmt::format("cannot connect to {}: {}", url_,
                        failed_ != Instant{} ? trouble_ : "it takes too long"));
      }
      while (alive() < count && opening_ < kMaxOpening && failed_ == Instant{}) open();
    }
  }

  void send(Client::Call call) {
    if (idle_.empty() && alive() == options_.max_connections) ++held_up_;
    next_deadline_ = std::min(next_deadline_, call.deadline);
    waiting_.push_back(std::move(call));
    dispatch();
  }

  // Ends the calls for which `is_over` holds.
  void end_calls(End end, absl::FunctionRef<bool(const Client::Call&)> is_over) {
    std::vector<std::pair<Client::Call, bool>> over;
    std::erase_if(waiting_, [&](Client::Call& call) {
      return is_over(call) && (over.emplace_back(std::move(call), false), true);
    });
    for (Line& line : lines_) {
      if (!line.call.done || !is_over(line.call)) continue;
      over.emplace_back(std::exchange(line.call, {}), true);
      close(line);
    }
    for (auto& [call, sent] : over) call.done({.end = end, .sent = sent});
    dispatch();
  }

  void sweep(Instant now) {
    for (size_t i = 0; opening_ > 0 && i < lines_.size(); ++i) {
      if (lines_[i].opened_by < now) fail(lines_[i], "it takes too long");
    }
    if (now < next_deadline_) return;
    next_deadline_ = kNever;
    end_calls(End::kTimedOut, [&](const Client::Call& call) {
      if (call.deadline > now) next_deadline_ = std::min(next_deadline_, call.deadline);
      return call.deadline <= now;
    });
  }

 private:
  struct Line final : Watcher {
    explicit Line(Pool& pool) : pool(pool) {}
    void on_ready(uint32_t events) override { pool.on_ready(*this, events); }

    Pool& pool;
    std::optional<Stream> stream;
    Instant opened_by = kNever;  // Only while it opens.
    Client::Call call;
    size_t written = 0;
    std::optional<AnswerParser> parser;  // Once the answer has begun.
    std::string input;
    std::string body;
    std::vector<std::string> headers;
  };

  [[nodiscard]] size_t alive() const { return lines_.size() - closed_.size() - closing_; }

  void open() {
    os::Descriptor peer(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket");
    const bool begun =
        ::connect(peer.get(), reinterpret_cast<const sockaddr*>(&address_), sizeof address_) == 0 ||
        errno == EINPROGRESS;
    const int error = errno;
    if (closed_.empty()) closed_.push_back(&lines_.emplace_back(*this));
    Line& line = *closed_.back();
    closed_.pop_back();
    ++opening_;
    line.opened_by = os::now() + kConnectTimeout;
    if (!begun) {
      return loop_.post(
          [this, &line, error] { fail(line, std::generic_category().message(error)); });
    }
    line.stream.emplace(std::move(peer), tls_ ? &*tls_ : nullptr, name_);
    loop_.add(line.stream->fd(), line);
  }

  void close(Line& line) {
    if (std::exchange(line.opened_by, kNever) != kNever) --opening_;
    line.stream.reset();
    line.parser.reset();
    line.input.clear();
    // This turn may still have an event for its old socket.
    ++closing_;
    loop_.post([this, &line] {
      --closing_;
      closed_.push_back(&line);
    });
  }

  void fail(Line& line, const std::string& why) {
    Client::Call call = std::exchange(line.call, {});
    const bool opening = line.opened_by != kNever;
    if (!opening && !call.done) std::erase(idle_, &line);
    close(line);
    if (opening) {
      failed_ = os::now();
      trouble_ = why;
      // Or they would keep the connections coming, to a server that is not there.
      for (Client::Call& unsent : std::exchange(waiting_, {})) {
        unsent.done({.end = End::kFailed, .sent = false, .body = why});
      }
    }
    if (call.done) call.done({.end = End::kFailed, .body = why});
    dispatch();
  }

  // The connection that was used last goes first, so that a light load keeps few of them warm.
  void dispatch() {
    for (; !waiting_.empty() && !idle_.empty(); waiting_.pop_front(), idle_.pop_back()) {
      Line& line = *idle_.back();
      line.call = std::move(waiting_.front());
      line.written = 0;
      write(line);
    }
    while (opening_ < std::min(waiting_.size(), kMaxOpening) &&
           alive() < options_.max_connections) {
      open();
    }
  }

  // A failure shows in the next event.
  static void write(Line& line) {
    std::string_view rest = std::string_view(line.call.request).substr(line.written);
    std::string_view none;
    line.stream->write(rest, none);
    line.written = rest.empty() ? 0 : line.call.request.size() - rest.size();
    if (rest.empty()) std::string().swap(line.call.request);
  }

  void on_ready(Line& line, uint32_t events) {
    if (!line.stream) return;
    Stream& stream = *line.stream;
    stream.note(events);
    if (line.opened_by != kNever && !stream.hung_up() && stream.start()) {
      line.opened_by = kNever;
      --opening_;
      idle_.push_back(&line);
    }
    if (!line.call.request.empty()) write(line);
    if (line.opened_by == kNever || stream.hung_up()) read(line);
    if (line.stream && stream.ended()) return fail(line, stream.trouble());
    dispatch();
  }

  void read(Line& line) {
    thread_local std::array<char, kAnswerReadBytes> scratch;
    while (const size_t got = line.stream ? line.stream->read(scratch) : 0) {
      if (!line.call.done) return fail(line, "an answer to nothing");
      if (!line.parser) line.parser.emplace(line.body, options_.kept_headers, line.headers);
      std::string_view rest(scratch.data(), got);
      if (!line.input.empty()) rest = line.input += rest;
      AnswerParser::Error error;
      while (!error && !line.parser->is_done()) error = line.parser->take(rest);
      if (error == boost::beast::http::error::need_more) {
        std::string(rest).swap(line.input);
      } else if (error || !rest.empty()) {
        return fail(line, error ? error.message() : "more than an answer");
      } else {
        finish(line);
      }
    }
  }

  void finish(Line& line) {
    Client::Call call = std::exchange(line.call, {});
    const Answer answer{
        .status = line.parser->status(), .body = line.body, .headers = line.headers};
    if (line.parser->keep_alive() && call.request.empty()) {
      line.parser.reset();
      line.input.clear();
      idle_.push_back(&line);
    } else {
      close(line);
    }
    call.done(answer);
  }

  EventLoop& loop_;
  const ClientOptions& options_;
  std::string url_;
  std::string name_;
  std::string host_;
  sockaddr_in address_{};
  std::optional<Tls> tls_;

  std::deque<Line> lines_;
  std::vector<Line*> idle_;
  std::vector<Line*> closed_;
  size_t opening_ = 0;
  size_t closing_ = 0;
  std::deque<Client::Call> waiting_;  // Bounded by the callers' deadlines.
  Instant next_deadline_ = kNever;
  Instant failed_;
  std::string trouble_;
  uint64_t held_up_ = 0;
};

}  // namespace

struct Client::Parts {
  ClientOptions options;
  EventLoop loop;
  std::deque<Pool> pools;
  Instant next_sweep;
};

Client::Client(const ClientOptions& options) : parts_(std::make_unique<Parts>()) {
  parts_->options = options;
  for (const std::string& url : options.urls) {
    parts_->pools.emplace_back(parts_->loop, parts_->options, url);
  }
}

Client::~Client() = default;

void Client::connect(size_t server, size_t count, Instant deadline) {
  parts_->pools[server].connect(count, deadline);
}

void Client::send(size_t server, Call call) { parts_->pools[server].send(std::move(call)); }

void Client::abandon(uint32_t owner) {
  for (Pool& pool : parts_->pools) {
    pool.end_calls(End::kAbandoned, [owner](const Call& call) { return call.owner == owner; });
  }
}

void Client::turn(Instant until) {
  parts_->loop.turn(std::min(until, parts_->next_sweep));
  const Instant now = os::now();
  if (now < parts_->next_sweep) return;
  parts_->next_sweep = now + kSweepInterval;
  for (Pool& pool : parts_->pools) pool.sweep(now);
}

const std::string& Client::host_of(size_t server) const { return parts_->pools[server].host(); }

size_t Client::open_calls(size_t server) const { return parts_->pools[server].open_calls(); }

bool Client::is_down(size_t server) const { return parts_->pools[server].is_down(); }

uint64_t Client::calls_held_up() const {
  uint64_t count = 0;
  for (const Pool& pool : parts_->pools) count += pool.held_up();
  return count;
}

}  // namespace tessera::http
