#include "tessera/host/http/client.h"

#include <fmt/core.h>
#include <netinet/in.h>

#include <boost/url/parse.hpp>
#include <deque>

#include "tessera/host/http/dialogue.h"
#include "tessera/host/http/server.h"
#include "tessera/host/os/resolve.h"

namespace tessera::http {
namespace {

using End = Answer::End;

constexpr size_t kAnswerReadBytes = 64 * kKiB;
constexpr Duration kSweepInterval = 20ms;
constexpr Duration kConnectTimeout = 5s;
constexpr Duration kDownTime = 1s;
// After a stall, thousands of handshakes at once would only prolong it.
constexpr size_t kMaxOpening = 32;

// One server's connections, and the calls that wait for them.
class Pool {
 public:
  Pool(EventLoop& loop, const ClientOptions& options, const std::string& url)
      : loop_(loop), options_(options), url_(url), server_{options} {
    using boost::urls::scheme;
    const auto parts = boost::urls::parse_absolute_uri(url);
    if (!parts || (parts->scheme_id() != scheme::http && parts->scheme_id() != scheme::https) ||
        parts->encoded_host().empty() || parts->encoded_path().size() > 1) {
      throw std::runtime_error(fmt::format("'{}' is not a URL such as http://HOST:PORT", url));
    }
    if (parts->scheme_id() == scheme::https)
      tls_ = Tls::for_client(options.trusted_file, options.http2);
    name_ = parts->host();
    server_.scheme = tls_ ? "https" : "http";
    server_.host = parts->encoded_host_and_port();
    const uint16_t port = parts->has_port() ? parts->port_number() : tls_ ? 443 : 80;
    address_ = {AF_INET, htons(port), {htonl(os::resolve(name_))}};
  }

  [[nodiscard]] size_t open_calls() const { return server_.open_calls; }
  [[nodiscard]] bool is_down() const {
    return failed_ != Instant{} && os::now() < failed_ + kDownTime;
  }
  [[nodiscard]] uint64_t held_up() const { return held_up_; }

  void connect(size_t count, Instant deadline) {
    count = std::min(count, options_.max_connections);
    for (failed_ = {}; idle_.size() < count; loop_.run_tasks()) {
      if (failed_ != Instant{} || os::now() > deadline) {
        throw std::runtime_error(
            fmt::format("cannot connect to {}: {}", url_,
                        failed_ != Instant{} ? trouble_ : "it takes too long"));
      }
      while (alive() < count && opening_ < kMaxOpening && failed_ == Instant{}) open();
      loop_.wait(os::now() + kSweepInterval);
    }
  }

  void send(Client::Call call) {
    const size_t each = options_.http2 ? kMaxStreams : 1;
    if (server_.open_calls++ >= options_.max_connections * each) ++held_up_;
    next_deadline_ = std::min(next_deadline_, call.deadline);
    waiting_.push_back(std::move(call));
  }

  // The connection that was used last goes first, so that a light load keeps few of them warm.
  void dispatch() {
    while (!waiting_.empty() && !idle_.empty()) {
      Line& line = *idle_.back();
      for (; !waiting_.empty() && line.dialogue->has_room(); waiting_.pop_front())
        line.dialogue->start(std::move(waiting_.front()));
      line.dialogue->write(*line.stream);
      line.listed = line.dialogue->has_room();
      if (!line.listed) idle_.pop_back();
      if (line.stream->broken()) fail(line, line.stream->trouble());
    }
    while (opening_ < std::min(waiting_.size(), options_.http2 ? 1 : kMaxOpening) &&
           alive() < options_.max_connections) {
      open();
    }
  }

  // Ends the calls for which `is_over` holds.
  void end_calls(End end, Dialogue::Choice is_over) {
    std::vector<std::pair<Client::Call, bool>> over;
    std::erase_if(waiting_, [&](Client::Call& call) {
      return is_over(call) && (over.emplace_back(std::move(call), false), true);
    });
    for (Line& line : lines_) {
      if (!line.dialogue) continue;
      for (Client::Call& call : line.dialogue->give_up(is_over))
        over.emplace_back(std::move(call), true);
      if (line.dialogue->is_spent()) close(line);
    }
    for (auto& [call, sent] : over) server_.end(std::move(call), {.end = end, .sent = sent});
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
  struct Line final : EventLoop::Watcher {
    explicit Line(Pool& pool) : pool(pool) {}
    void on_ready(Readiness readiness) override {
      stream->note(readiness);
      pool.go_on(*this);
    }

    Pool& pool;
    std::optional<Stream> stream;
    Instant opened_by = kNever;          // Only while it opens.
    std::unique_ptr<Dialogue> dialogue;  // Once it is open.
    bool listed = false;                 // In `idle_`.
  };

  [[nodiscard]] size_t alive() const { return lines_.size() - closed_.size(); }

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
    line.stream->watch(loop_, line);
  }

  void close(Line& line) {
    if (std::exchange(line.opened_by, kNever) != kNever) --opening_;
    if (std::exchange(line.listed, false)) std::erase(idle_, &line);
    line.stream.reset();
    line.dialogue.reset();
    closed_.push_back(&line);
  }

  void fail(Line& line, const std::string& why) {
    const std::unique_ptr<Dialogue> dialogue = std::move(line.dialogue);
    close(line);
    if (dialogue) {
      for (Client::Call& call : dialogue->give_up([](const Client::Call&) { return true; }))
        server_.end(std::move(call), {.end = End::kFailed, .body = why});
      return;
    }
    failed_ = os::now();
    trouble_ = why;
    // Or they would keep the connections coming, to a server that is not there.
    for (Client::Call& call : std::exchange(waiting_, {}))
      server_.end(std::move(call), {.end = End::kFailed, .sent = false, .body = why});
  }

  void go_on(Line& line) {
    if (!line.stream) return;
    Stream& stream = *line.stream;
    if (!line.dialogue) {
      stream.look_for_reset();
      if (stream.hung_up()) stream.read(scratch_);  // For the reason.
      if (stream.hung_up() || !stream.start())
        return stream.hung_up() || stream.ended() ? fail(line, stream.trouble()) : void();
      line.opened_by = kNever;
      --opening_;
      line.dialogue = make_dialogue(server_);
    }
    while (const size_t got = line.dialogue->is_spent() ? 0 : stream.read(scratch_)) {
      const std::string wrong = line.dialogue->take({scratch_.data(), got});
      if (!wrong.empty()) return fail(line, wrong);
    }
    line.dialogue->write(stream);
    if (stream.ended() || line.dialogue->is_spent()) return fail(line, stream.trouble());
    if (line.dialogue->has_room() && !std::exchange(line.listed, true)) idle_.push_back(&line);
  }

  EventLoop& loop_;
  const ClientOptions& options_;
  std::string url_;
  std::string name_;
  Addressee server_;
  std::string scratch_ = std::string(kAnswerReadBytes, 0);
  sockaddr_in address_{};
  std::optional<Tls> tls_;

  std::deque<Line> lines_;
  std::vector<Line*> idle_;  // Those that had room for a call when they were last seen.
  std::vector<Line*> closed_;
  size_t opening_ = 0;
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
  for (Pool& pool : parts_->pools) pool.dispatch();
  parts_->loop.wait(std::min(until, parts_->next_sweep));
  parts_->loop.run_tasks();
  const Instant now = os::now();
  if (now < parts_->next_sweep) return;
  parts_->next_sweep = now + kSweepInterval;
  for (Pool& pool : parts_->pools) pool.sweep(now);
}

size_t Client::open_calls(size_t server) const { return parts_->pools[server].open_calls(); }

bool Client::is_down(size_t server) const { return parts_->pools[server].is_down(); }

uint64_t Client::calls_held_up() const {
  uint64_t count = 0;
  for (const Pool& pool : parts_->pools) count += pool.held_up();
  return count;
}

}  // namespace tessera::http
