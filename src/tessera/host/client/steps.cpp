// Amending, which goes to the event's group first, and then to the catalogue.
#include "tessera/host/client/steps.h"

#include "tessera/base/codec.h"
#include "tessera/compat/client/amendments.h"
#include "tessera/compat/client/origins.h"
#include "tessera/host/client/outcome.h"

namespace tessera::client::steps {
namespace {

// A key is unique within its event, so the event's log decides first what the key stands for. If
// there is a step in the catalogue, the first step logs that as its payload.
class Amending : public Sequence<Amending> {
 public:
  Amending(Submitter& client, Amendment amendment, Callback done)
      : client_(client),
        amendment_(std::move(amendment)),
        entry_{amendment_.event, amendment_.name, amendment_.expected_demand},
        done_(std::move(done)),
        operation_(amendment_.id && !amendment_.id_is_new ? Operation::Tries::kKeyed
                                                          : Operation::Tries::kFirst) {}

  void start() {
    // The second step's payload must not be refused after the first has taken effect.
    const bool logs_second = has_second_step() && amendment_.payload.size() <= kMaxPayloadBytes;
    to_event(logs_second ? encode(entry_.event, entry_.name, entry_.expected_demand,
                                  digest_of(amendment_.payload))
                         : amendment_.payload,
             &Amending::on_first_answer);
  }

 private:
  [[nodiscard]] bool has_second_step() const { return entry_.name || entry_.expected_demand; }

  void to_event(Bytes payload, Next next) {
    amendment_.id = client_.submit({.event = amendment_.event,
                                    .command = amendment_.amend,
                                    .payload = std::move(payload),
                                    .id = amendment_.id,
                                    .timeout = amendment_.timeout,
                                    .id_is_new = amendment_.id_is_new},
                                   calling(next));
  }

  void to_catalogue(const api::AmendEntry& entry, Next next) {
    client_.submit({api::kCatalogue, entry, amendment_.payload,
                    id_in_catalogue(amendment_.event, amendment_.id.value_or(RequestId{})),
                    amendment_.timeout},
                   calling(next));
  }

  void on_first_answer(Reply&& reply) {
    const bool is_bare = !has_second_step() && amendment_.payload.empty();
    if (!reply.is(api::Status::kIdReused) || is_bare || amendment_.name ||
        reply.outcome == Outcome::kUnknown)
      return on_amended(std::move(reply));
    repeat_bare_amendment(client_, amendment_, std::move(reply), calling(&Amending::finish));
  }

  void on_amended(Reply&& reply) {
    if (reply.outcome != Outcome::kDone || !has_second_step()) return finish(std::move(reply));
    // One that changes nothing has only claimed the key.
    const bool changes = encode(amendment_.amend) != encode(api::Amend{});
    amended_ = changes ? operation_.after_write(std::move(reply)) : std::move(reply);
    static_assert(api::kStampedRenameFormat == api::kOriginFormat);
    client_.submit({.command = asking_about_origins(), .timeout = amendment_.timeout},
                   calling(&Amending::on_format));
  }

  // The catalogue's position has no place among the event's. It stores the event's in its place, so
  // that a retry through any release gets the same, and a late retry undoes no later amendment.
  void on_format(Reply&& reply) {
    if (!reply.result) {
      reply.outcome = Outcome::kUnknown;
      return finish(std::move(reply));
    }
    if (reply.outcome == Outcome::kDone) entry_.stamp = amended_.stamp;
    to_catalogue(entry_, &Amending::on_noted);
  }

  void on_noted(Reply&& reply) {
    finish(std::move(reply.outcome == Outcome::kDone && !amendment_.name ? amended_ : reply));
  }

  void finish(Reply&& reply) {
    reply.id = amendment_.id.value_or(RequestId{});
    done_(operation_.after_write(std::move(reply)));
  }

  Submitter& client_;
  Amendment amendment_;
  api::AmendEntry entry_;
  Callback done_;
  Operation operation_;
  Reply amended_;
};

}  // namespace

void amend(Submitter& client, Amendment amendment, Callback done) {
  std::make_shared<Amending>(client, std::move(amendment), std::move(done))->start();
}

}  // namespace tessera::client::steps
