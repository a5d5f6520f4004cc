#include "tessera/compat/client/reservations.h"

#include "tessera/host/client/outcome.h"
#include "tessera/host/client/steps.h"

namespace tessera::client {
namespace {

class OlderReservations : public std::enable_shared_from_this<OlderReservations> {
 public:
  OlderReservations(Submitter& client, std::shared_ptr<PackedEvent> event, Callback done)
      : client_(client), event_(std::move(event)), done_(std::move(done)) {}

  void on_answer(Reply&& reply) {
    id_ = reply.id;
    // The ID is used, so none of these takes effect.
    if (reply.is(api::Status::kIdReused) && event_->id &&
        (drop_origin() || take_older_reading() || drop_digest())) {
      return steps::reserve(client_, *event_, id_, calling(&OlderReservations::on_answer));
    }
    if (!reply.is(api::Status::kNameTaken) ||
        (!event_->without_decimals && event_->older_readings.empty())) {
      return finish(std::move(reply));
    }
    name_taken_ = std::move(reply);
    client_.submit({.command = api::FindEvent{event_->reserve.name}, .timeout = event_->timeout},
                   calling(&OlderReservations::on_bearer));
  }

 private:
  Callback calling(void (OlderReservations::*next)(Reply&&)) {
    return std::bind_front(next, shared_from_this());
  }

  bool drop_origin() { return std::exchange(event_->reserve.origin, {}) != api::Origin{}; }

  bool take_older_reading() {
    if (event_->older_readings.empty()) return false;
    drop_origin();
    PackedEvent older = std::move(event_->older_readings.front());
    event_->older_readings.erase(event_->older_readings.begin());
    event_->reserve.manifest = older.reserve.manifest;
    event_->reserve.digest = older.reserve.digest;
    event_->create = std::move(older.create);
    event_->without_decimals = std::move(older.without_decimals);
    return true;
  }

  // Format 1 had neither digests nor decimals.
  bool drop_digest() {
    drop_decimals();
    return std::exchange(event_->reserve.digest, {}) != Digest{};
  }

  void drop_decimals() {
    if (auto older = std::exchange(event_->without_decimals, std::nullopt)) {
      std::tie(event_->reserve.manifest, event_->create) = std::move(*older);
    }
  }

  // A second reservation would take a name that has come free, so it follows a look at the bearer.
  void on_bearer(Reply&& reply) {
    if (!reply.result)
      return finish(Operation(Operation::Tries::kKeyed).after_look_up(std::move(reply)));
    const auto* entry = reply.get<api::EventEntry>();
    const auto differs = [&] {
      return entry != nullptr && entry->manifest != event_->reserve.manifest;
    };
    // An event of the very manifest that was refused has got the name since, or has another origin.
    if (!differs()) return finish(std::move(name_taken_));
    while (differs() && !event_->older_readings.empty()) take_older_reading();
    if (differs()) drop_decimals();
    if (entry == nullptr || entry->retired || entry->manifest != event_->reserve.manifest)
      return finish(std::move(name_taken_));
    steps::reserve(client_, *event_, id_in_catalogue(api::kCatalogue, id_),
                   calling(&OlderReservations::on_second_answer));
  }

  // If that is refused too, the first refusal is the answer.
  void on_second_answer(Reply&& reply) {
    finish(std::move(reply.is(api::Status::kNameTaken) ? name_taken_ : reply));
  }

  void finish(Reply&& reply) {
    reply.id = id_;
    done_(std::move(reply));
  }

  Submitter& client_;
  std::shared_ptr<PackedEvent> event_;
  Callback done_;
  RequestId id_;
  Reply name_taken_;
};

}  // namespace

Callback with_older_reservations(Submitter& client, std::shared_ptr<PackedEvent> event,
                                 Callback done) {
  return std::bind_front(
      &OlderReservations::on_answer,
      std::make_shared<OlderReservations>(client, std::move(event), std::move(done)));
}

}  // namespace tessera::client
