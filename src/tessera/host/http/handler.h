// What the server asks of an application, and what it offers in return.
#pragma once

#include <functional>
#include <memory>
#include <variant>

#include "tessera/base/check.h"
#include "tessera/base/time.h"
#include "tessera/host/http/message.h"

namespace tessera::http {

// Whose connection gives way to whose when places are short. A stranger has not shown who it is,
// and a viewer follows a stream. What a viewer or a reader asks for is safe to ask again.
enum class Rank : uint8_t { kStranger, kViewer, kReader, kWriter };

// As much of an exchange or a protocol as each request touches.
constexpr size_t kExchangeBytes = 640;

// One request that awaits its answer. Use it on its own thread only.
class Exchange {
 public:
  virtual ~Exchange() = default;

  virtual Request& request() = 0;
  // Call either this or `open_stream`, once.
  virtual void respond(Response response) = 0;
  [[nodiscard]] virtual bool is_open() const = 0;
  // The peer has gone, or has closed only its own side: TCP does not say which. Any thread may ask.
  [[nodiscard]] virtual bool peer_has_closed() const = 0;

  // Starts to load into the cache what `respond` will touch beside the exchange itself.
  virtual void prefetch_rest() const {}

  // The rest is only for an exchange that the server has made.

  // For an item of a batch: gets the connection the place that the item would have got it alone.
  // If that fails, refuse the item with Fault::kTooManyConnections.
  [[nodiscard]] virtual bool take_place(Rank /*rank*/) { return true; }

  // Sends a `shared_rest` ahead of the one that `respond` will end with. The first gives the head.
  virtual void respond_in_part(const Response& /*part*/) { TESSERA_CHECK(false); }

  // Starts an answer that lasts until `end_stream`. `written` runs once the kernel has the bytes,
  // and never if the peer has gone. A peer that closes its own side ends it. One step at a time.
  using Written = std::function<void()>;
  virtual void open_stream(const Response& /*head*/, Written&& /*written*/) {
    TESSERA_CHECK(false);
  }
  virtual void write_stream(const SharedText& /*text*/, Written&& /*written*/) {
    TESSERA_CHECK(false);
  }
  virtual void end_stream() { TESSERA_CHECK(false); }
};

// An alarm on a loop. Destroying it cancels it.
class Alarm {
 public:
  virtual ~Alarm() = default;
  // Rings at `when` or sooner: an earlier setting that has not rung yet stays.
  virtual void ring_by(Instant when) = 0;
};

// Where work runs in the background. Work that needs over some 30 MB goes in single file. What
// is urgent has threads of its own, and so never waits behind the rest.
enum class Lane { kUrgent, kWide, kSingleFile };

// One I/O thread. Every callback but `work` runs on it.
class Loop {
 public:
  virtual ~Loop() = default;

  // Runs `task` after the work that is ready now. Any thread may call it.
  virtual void post(std::function<void()> task) = 0;
  virtual std::unique_ptr<Alarm> make_alarm(std::function<void()> ring) = 0;
  // Calls `ready` each time that `fd` gets more input, for the life of the loop.
  virtual void watch(int fd, std::function<void()> ready) = 0;
  // Runs `work` on a background thread, so that it delays no other request, and then `then`.
  virtual void offload(std::function<void()> work, std::function<void()> then, Lane lane) = 0;
  void offload(std::function<void()> work, std::function<void()> then) {
    offload(std::move(work), std::move(then), Lane::kWide);
  }
};

// What a request takes beside its head, with a small body or a small answer.
constexpr size_t kCallBytes = 8 * kKiB;

// The terms on which a request may go on.
struct Admission {
  size_t max_body_bytes = 0;
  Rank rank = Rank::kStranger;  // A connection keeps the highest that it has had, until it streams.
  Room* room = nullptr;         // For its body and its answer, unless they are small.
  size_t operation = 0;         // For Handler::count.
  // Its body decides what it does. Without a length or chunks, HTTP would give it none.
  bool needs_length = false;
  // Sent in place of a 429 or a 504, for a caller that would take those as final.
  const Response* try_later = nullptr;
  Room* calls = nullptr;  // For the rest of it, if it shares its connection with other requests.
  // It carries other requests, and only they say whether it reads or writes. So `rank` gets its
  // connection no place, and the handler calls Exchange::take_place for each of them.
  bool is_batch = false;

  // Each rank leaves a quarter of `calls` to the next.
  [[nodiscard]] bool make_room_for_call(Claim& claim, size_t head_bytes) const {
    claim = Claim(calls);
    return claim.grow_to(kCallBytes + head_bytes, 1 + static_cast<size_t>(rank));
  }
};

// Each I/O thread has its own.
class Handler {
 public:
  virtual ~Handler() = default;

  // Sees the head alone, and may refuse the request.
  virtual std::variant<Admission, Response> admit(const Request& head) = 0;
  virtual void handle(std::shared_ptr<Exchange> exchange) = 0;
  // `handle` may put a request off, so that all others can be read first. `work` then goes on with
  // some, in turn with the thread's reading, for as long as it has any. It hears how many
  // connections the reading has not got round to.
  [[nodiscard]] virtual bool has_work() const { return false; }
  virtual void work(size_t /*unread*/) {}
  // It refuses requests for want of processor time.
  [[nodiscard]] virtual bool is_pressed() const { return false; }
  virtual Response describe(Fault fault) = 0;
  // Sees each answer as it is written. The operation is 0 for a request that was not admitted.
  virtual void count(size_t /*operation*/, const Response& /*answer*/, Duration /*wait*/) {}
};

}  // namespace tessera::http
