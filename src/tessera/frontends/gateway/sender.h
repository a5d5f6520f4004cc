// One client that all of a gateway's threads share, so that a group sees one sender.
#pragma once

#include <absl/functional/any_invocable.h>

#include <deque>
#include <mutex>
#include <thread>

#include "tessera/host/client/embedded_client.h"
#include "tessera/host/http/recycled.h"

namespace tessera::gateway {

struct Call;
struct Errand;
using Errands = std::vector<std::unique_ptr<Errand>>;

// Where errands go when they have their replies.
class Origin {
 public:
  virtual ~Origin() = default;
  // Any thread may call it. It leaves `errands` empty.
  virtual void take_back(Errands& errands) = 0;
  // Any thread may call it, when a sender has learnt that an event has moved.
  virtual void on_move(api::EventId event, api::Elsewhere place) = 0;
};

// It holds a shared pointer without allocating, which a client::Callback cannot.
using OnReply = absl::AnyInvocable<void(client::Reply&&)>;

// One call, on its way to a sender and back.
struct Errand final {
  static void* operator new(size_t /*bytes*/) { return http::Recycled<Errand>::allocate(1); }
  static void operator delete(void* memory) {
    http::Recycled<Errand>::deallocate(static_cast<Errand*>(memory), 1);
  }

  Origin* origin = nullptr;
  api::EventId event = 0;
  GroupId group = 0;           // Where its origin expected the event.
  const Call* call = nullptr;  // If `done` keeps one that has its event, and will answer it.
  client::Request request;
  // For what takes the client several requests. If it is set, it is done in place of `request`.
  std::function<void(client::EmbeddedClient&, client::Callback)> steps;
  OnReply done;         // For the origin's thread.
  client::Reply reply;  // Without `encoded`.
};

// It has no thread. Whichever thread has something for it does its work, unless another is at it,
// and then leaves its part to that one. So nobody waits for a lock, or for a thread to wake.
class Sender {
 public:
  explicit Sender(client::Options options);

  // Before any thread works. The origin hears of every move from then on.
  void introduce(Origin& origin) { origins_.push_back(&origin); }

  // Some thread must call `work` whenever this gets input.
  [[nodiscard]] int fd() const { return client_.fd(); }
  // Takes the errands, and returns when this thread must call again.
  Instant work(Errands& errands);
  // What it had sent by the end of its last turn.
  [[nodiscard]] channel::Traffic traffic() const;

 private:
  Instant take_turn();
  void start(std::unique_ptr<Errand> errand);

  std::vector<Origin*> origins_;
  mutable std::mutex mutex_;
  channel::Traffic traffic_;
  Errands waiting_;
  bool busy_ = false;
  bool called_meanwhile_ = false;
  std::thread::id promiser_;
  Instant promised_ = kNever;  // That thread will call by then, so no other needs to wake.

  // These belong to the thread that has made it busy.
  Errands starting_;
  std::vector<std::pair<Origin*, Errands>> finished_;
  client::EmbeddedClient client_;  // Last, because its destructor runs callbacks.
};

// A group's calls all go through one of them, so several groups can keep several threads busy.
using Senders = std::deque<Sender>;

}  // namespace tessera::gateway
