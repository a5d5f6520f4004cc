// Creating an event: the catalogue reserves its name, and then its group takes its seats.
#include "tessera/host/client/outcome.h"
#include "tessera/host/client/steps.h"

namespace tessera::client::steps {
namespace {

class Creation : public std::enable_shared_from_this<Creation> {
 public:
  Creation(EmbeddedClient& client, PackedEvent event, Callback done)
      : client_(client), event_(std::move(event)), done_(std::move(done)) {}

  void start() { reserve(event_.id, &Creation::on_first_answer); }

 private:
  using Next = void (Creation::*)(Reply&&);

  void submit(Request request, Next next) {
    request.timeout = event_.timeout;
    client_.submit(std::move(request), [self = shared_from_this(), next](Reply&& reply) {
      reply.encoded = {};
      ((*self).*next)(std::move(reply));
    });
  }

  void reserve(std::optional<RequestId> id, Next next) {
    submit({.command = event_.reserve, .id = id}, next);
  }

  void on_first_answer(Reply&& reply) {
    id_ = reply.id;
    if (!reply.is(api::Status::kIdReused) || !event_.id) return on_reserved(std::move(reply));
    submit({.command = api::ReadGroup{}}, &Creation::on_roster);
  }

  // A reservation's content has its sender's count of the groups, and the first try may have come
  // from a host with any older or newer cluster file. The ID is used, so no guess takes effect.
  void on_roster(Reply&& reply) {
    const auto* info = reply.get<api::GroupInfo>();
    if (info == nullptr) return finish(operation_.after_look_up(std::move(reply)));
    most_groups_ = std::max(info->roster.count, event_.reserve.group_count);
    event_.reserve.group_count = most_groups_;
    reserve(id_, &Creation::on_guess);
  }

  void on_guess(Reply&& reply) {
    if (!reply.is(api::Status::kIdReused)) return on_reserved(std::move(reply));
    if (--event_.reserve.group_count == 0) {
      if (!take_older_reading()) {
        // Format 1 sent no digest.
        if (std::exchange(event_.reserve.digest, {}) == Digest{}) return finish(std::move(reply));
        drop_decimals();
      }
      event_.reserve.group_count = most_groups_;
    }
    reserve(id_, &Creation::on_guess);
  }

  bool take_older_reading() {
    const auto older = std::exchange(event_.older_reading, nullptr);
    if (!older) return false;
    event_.reserve.manifest = older->reserve.manifest;
    event_.reserve.digest = older->reserve.digest;
    event_.create = older->create;
    event_.without_decimals = older->without_decimals;
    return true;
  }

  void drop_decimals() {
    if (!event_.without_decimals) return;
    std::tie(event_.reserve.manifest, event_.create) = std::move(*event_.without_decimals);
    event_.without_decimals.reset();
  }

  // A second reservation would take a name that has come free, so it follows a look at the bearer.
  void on_bearer(Reply&& reply) {
    if (!reply.result) return finish(operation_.after_look_up(std::move(reply)));
    const auto* entry = reply.get<api::EventEntry>();
    take_older_reading();
    if (entry != nullptr && entry->manifest != event_.reserve.manifest) drop_decimals();
    event_.without_decimals.reset();
    if (entry == nullptr || entry->retired || entry->manifest != event_.reserve.manifest)
      return finish(std::move(name_taken_));
    reserve(id_in_catalogue(api::kCatalogue, id_), &Creation::on_second_answer);
  }

  // If that is refused too, the first refusal is the answer.
  void on_second_answer(Reply&& reply) {
    on_reserved(std::move(reply.is(api::Status::kNameTaken) ? name_taken_ : reply));
  }

  void on_reserved(Reply&& reply) {
    if (reply.is(api::Status::kNameTaken) && (event_.without_decimals || event_.older_reading)) {
      name_taken_ = std::move(reply);
      return submit({.command = api::FindEvent{event_.reserve.name}}, &Creation::on_bearer);
    }
    const auto* entry = reply.get<api::EventEntry>();
    if (entry == nullptr) return finish(std::move(reply));
    const api::EventId event = entry->event;
    reserved_ = std::move(reply);
    submit({event, std::move(event_.create)}, &Creation::on_created);
  }

  void on_created(Reply&& reply) {
    reply = operation_.after_write(std::move(reply));
    finish(std::move(reply.outcome == Outcome::kDone ? reserved_ : reply));
  }

  void finish(Reply&& reply) {
    reply.id = id_;
    done_(std::move(reply));
  }

  EmbeddedClient& client_;
  PackedEvent event_;
  Callback done_;
  // Past the first answer, the name or the ID is on record, as after an earlier try.
  Operation operation_{Operation::Tries::kKeyed};
  RequestId id_;
  GroupId most_groups_ = 0;
  Reply name_taken_;
  Reply reserved_;
};

}  // namespace

void create(EmbeddedClient& client, PackedEvent event, Callback done) {
  std::make_shared<Creation>(client, std::move(event), std::move(done))->start();
}

}  // namespace tessera::client::steps
