#pragma once

#include "tessera/frontends/gateway/events.h"
#include "tessera/tickets/json/neighbours.h"

namespace tessera::gateway {

// One call's neighbours. Reading a body and writing an answer cannot wait, so they get only what
// the cache has. If they fail for lack of an event, `mend` fetches it, and they begin again.
class Neighbours final : public json::Neighbours {
 public:
  // Gets null, or the reply that says why the event cannot be had.
  using Mended = std::function<void(const client::Reply* failure)>;

  explicit Neighbours(EventFinder& events) : events_(&events) {}

  // Comes before each reading of the body.
  void begin(bool needs_ids) { needs_ids_ = needs_ids; }
  // It is for an order's number, which means something in one event only.
  api::EventId id_of(std::string_view reference) override { return resolve(reference, {}); }
  Found find(std::string_view reference) override;
  const api::SeatIndex& labels(api::EventId event, api::Revision least) override;

  // After a reading has failed. A label may have been added since its event was cached.
  bool may_mend(bool label_unknown);
  bool can_show(const api::Result& result);
  // Follows one of those two. `then` must keep this alive. It is never called if `may_wait_for`
  // refuses the catalogue or the event.
  void mend(const std::function<bool(api::EventId)>& may_wait_for, Mended then);

 private:
  struct Wanted {
    std::string reference;
    std::optional<api::Revision> least;  // Empty if its ID will do.
  };

  // `least` is for `mend`, if the name must be looked up.
  api::EventId resolve(std::string_view reference, std::optional<api::Revision> least);
  // Null unless this or the cache has it.
  const Event* at_hand(api::EventId event, api::Revision least);

  EventFinder* events_;
  bool needs_ids_ = false;
  // Whatever the cache has dropped since. Later ones replace earlier ones.
  std::vector<std::pair<std::string, Named>> names_;
  std::vector<SharedEvent> kept_;
  std::vector<api::EventId> renewed_;  // Read after the call came.
  std::optional<api::EventId> last_found_;
  std::optional<Wanted> wanted_;
};

}  // namespace tessera::gateway
