#include "tessera/compat/client/reservations.h"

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
  using SecondTry = std::pair<api::ReserveEvent, api::CreateEvent>;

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

  // What a second reservation may state, by this release or an earlier one.
  void list_second_tries() {
    const api::ReserveEvent refused = event_->reserve;
    while (take_older_reading()) {
      // The group has compared this reading's digest itself. So under the refused digest it now
      // matches only an entry of format 1, which has none.
      if (event_->reserve.digest == refused.origin.previous_reading)
        second_tries_.emplace_back(event_->reserve, event_->create).first.digest = refused.digest;
      second_tries_.emplace_back(event_->reserve, event_->create);
    }
    if (!event_->without_decimals) return;
    drop_decimals();
    second_tries_.emplace_back(event_->reserve, event_->create);
  }

  // A second reservation would take a name that has come free, so it follows a look at the bearer.
  // The name may change hands before a retry. So what the look finds is stored under the second ID,
  // even if it is no repeat.
  void on_bearer(Reply&& reply) {
    if (!reply.result) return finish(std::move(reply));
    const auto* entry = reply.get<api::EventEntry>();
    // An event of the very manifest that was refused has got the name since, or has another origin.
    const bool may_be_older =
        entry != nullptr && !entry->retired && entry->manifest != event_->reserve.manifest;
    list_second_tries();
    for (const auto& [reserve, create] : second_tries_) {
      if (may_be_older && reserve.manifest == entry->manifest) return try_second({reserve, create});
    }
    // With no group to choose from it is invalid, so it only uses the ID up.
    client_.submit({.command = api::ReserveEvent{.name = event_->reserve.name, .group_count = 0},
                    .id = second_id(),
                    .timeout = event_->timeout},
                   calling(&OlderReservations::on_second_answer));
  }

  void try_second(SecondTry next) {
    std::tie(event_->reserve, event_->create) = std::move(next);
    steps::reserve(client_, *event_, second_id(), calling(&OlderReservations::on_second_answer));
  }

  void on_second_answer(Reply&& reply) {
    // An earlier try has settled it. The ID is used, so none of these takes effect.
    if (reply.is(api::Status::kIdReused) && replayed_ < second_tries_.size())
      return try_second(second_tries_[replayed_++]);
    const bool stays_refused = reply.is(api::Status::kNameTaken) ||
                               reply.is(api::Status::kInvalid) || reply.is(api::Status::kIdReused);
    finish(std::move(stays_refused ? name_taken_ : reply));
  }

  [[nodiscard]] RequestId second_id() const { return id_in_catalogue(api::kCatalogue, id_); }

  void finish(Reply&& reply) {
    reply.id = id_;
    done_(std::move(reply));
  }

  Submitter& client_;
  std::shared_ptr<PackedEvent> event_;
  Callback done_;
  RequestId id_;
  Reply name_taken_;
  std::vector<SecondTry> second_tries_;
  size_t replayed_ = 0;
};

}  // namespace

Callback with_older_reservations(Submitter& client, std::shared_ptr<PackedEvent> event,
                                 Callback done) {
  return std::bind_front(
      &OlderReservations::on_answer,
      std::make_shared<OlderReservations>(client, std::move(event), std::move(done)));
}

OnCreated as_the_first_try(Submitter& client, const PackedEvent& event) {
  const api::Origin& origin = event.reserve.origin;
  if (!event.id || origin == api::Origin{} ||
      (origin.is_read_otherwise && event.older_readings.empty()))
    return
        [](api::EventId /*event*/, Reply&& reply, const Callback& done) { done(std::move(reply)); };
  const PackedEvent& previous = origin.is_read_otherwise ? event.older_readings.front() : event;
  // It shares an identity only with a reservation of that reading that stated no file. With no
  // group to choose from, it cannot take effect.
  api::ReserveEvent probe = event.reserve;
  probe.origin = {.source = previous.reserve.digest};
  probe.group_count = 0;
  return [&client, probe = Request{.command = probe, .id = event.id, .timeout = event.timeout},
          packed = previous.create.packed_manifest](api::EventId created, Reply&& reply,
                                                    const Callback& done) {
    if (!reply.is(api::Status::kEventExists)) return done(std::move(reply));
    reply.encoded = {};
    client.submit(probe, [&client, created, packed, timeout = probe.timeout, refusal = reply,
                          done](Reply&& probed) {
      if (!probed.result) return done(std::move(probed));
      std::optional<api::Manifest> manifest = api::unpack(packed, api::kMaxManifestBytes);
      if (probed.outcome != Outcome::kDone || !manifest) return done(Reply(refusal));
      manifest->currency.clear();
      client.submit(
          {.event = created, .command = api::CreateEvent{api::pack(*manifest)}, .timeout = timeout},
          done);
    });
  };
}

}  // namespace tessera::client
