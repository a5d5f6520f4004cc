#include "tessera/host/client/offers.h"

#include <condition_variable>
#include <mutex>

namespace tessera::client {
namespace {

// After a read that brought no offer. An offer is heard of so much later at most.
constexpr Duration kOffersPollGap = 100ms;

// The client's thread may deliver a reply after the follower has stopped, so they share this.
class AwaitedPage {
 public:
  void deliver(Reply&& reply) {
    reply.encoded = {};
    const std::lock_guard lock(mutex_);
    reply_ = std::move(reply);
    delivered_.notify_one();
  }
  Reply take(const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    delivered_.wait(lock, stop, [this] { return reply_.has_value(); });
    return std::exchange(reply_, {}).value_or(Reply{.cause = Cause::kClosed});
  }
  void pause(const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    delivered_.wait_for(lock, stop, kOffersPollGap, [] { return false; });
  }

 private:
  std::mutex mutex_;
  std::condition_variable_any delivered_;
  std::optional<Reply> reply_;
};

}  // namespace

Reply follow_offers(Client& client, api::EventId event, uint64_t after, const OnOffer& on_offer,
                    const std::stop_token& stop) {
  return follow_offers(std::bind_front(&Client::submit, &client), event, after, on_offer, stop);
}

Reply follow_offers(const std::function<void(Request, Callback)>& submit, api::EventId event,
                    uint64_t after, const OnOffer& on_offer, const std::stop_token& stop) {
  const auto awaited = std::make_shared<AwaitedPage>();
  while (!stop.stop_requested()) {
    submit({.event = event, .command = api::ReadOffers{after}},
           [awaited](Reply&& reply) { awaited->deliver(std::move(reply)); });
    Reply reply = awaited->take(stop);
    const auto* page = reply.get<api::OfferPage>();
    if (page == nullptr && reply.cause != Cause::kShed && reply.cause != Cause::kTimedOut)
      return reply;
    if (page == nullptr || page->offers.empty()) {
      awaited->pause(stop);
      continue;
    }
    for (const api::Offer& offer : page->offers) {
      if (!stop.stop_requested()) on_offer(offer);
    }
    after = page->next;
  }
  return {.cause = Cause::kClosed};
}

}  // namespace tessera::client
