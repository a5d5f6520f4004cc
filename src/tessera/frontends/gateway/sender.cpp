#include "tessera/frontends/gateway/sender.h"

#include <algorithm>

#include "tessera/host/os/clock.h"

namespace tessera::gateway {

Sender::Sender(client::Options options) : client_(std::move(options)) {
  client_.on_move([this](api::EventId event, api::Elsewhere place) {
    for (Origin* origin : origins_) origin->on_move(event, place);
  });
}

Instant Sender::work(Errands& errands) {
  std::unique_lock lock(mutex_);
  std::ranges::move(errands, std::back_inserter(waiting_));
  errands.clear();
  called_meanwhile_ = busy_;
  // Its alarm may be what has just rung.
  if (promiser_ == std::this_thread::get_id()) promised_ = kNever;
  if (std::exchange(busy_, true)) return kNever;
  starting_.swap(waiting_);
  lock.unlock();

  const Instant next = take_turn();

  const Instant now = os::now();
  lock.lock();
  traffic_ = client_.traffic();
  busy_ = false;
  // Not here and now, or the others could keep this thread from its own connections for good.
  if (called_meanwhile_ || next <= now) return now;
  if (now < promised_ && promised_ <= next) return kNever;
  promiser_ = std::this_thread::get_id();
  return promised_ = next;
}

channel::Traffic Sender::traffic() const {
  const std::lock_guard lock(mutex_);
  return traffic_;
}

Instant Sender::take_turn() {
  for (std::unique_ptr<Errand>& errand : starting_) start(std::move(errand));
  starting_.clear();
  // It always reads, so that answers don't wait for the one thread that watches the socket.
  const Instant next = client_.poll(true);
  for (auto& [origin, errands] : finished_) {
    if (!errands.empty()) origin->take_back(errands);
  }
  return next;
}

void Sender::start(std::unique_ptr<Errand> errand) {
  Errand& started = *errand.release();  // The client calls back exactly once.
  client::Callback finish = [this, &started](client::Reply&& reply) {
    started.reply = std::move(reply);
    started.reply.encoded = {};
    auto place =
        std::ranges::find(finished_, started.origin, &decltype(finished_)::value_type::first);
    if (place == finished_.end()) place = finished_.emplace(place, started.origin, Errands());
    place->second.emplace_back(&started);
  };
  if (started.steps) return started.steps(client_, std::move(finish));
  client_.submit(std::move(started.request), std::move(finish));
}

}  // namespace tessera::gateway
