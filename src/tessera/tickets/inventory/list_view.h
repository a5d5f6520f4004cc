#pragma once

#include "tessera/tickets/api/command.h"
#include "tessera/tickets/inventory/event.h"
#include "tessera/tickets/inventory/list_entries.h"

namespace tessera::inventory {

// What callers see of an event's waiting list at one moment.
class ListView {
 public:
  ListView(const Event& event, const HoldCipher& cipher, UnixMs now)
      : event_(event), state_(event.state()), cipher_(cipher), now_(now) {}

  [[nodiscard]] api::Result run(const api::ReadListEntry& command) const;
  [[nodiscard]] api::Result run(const api::ReadList& command) const;
  [[nodiscard]] api::Result run(const api::ReadOffers& command) const;
  [[nodiscard]] api::Result run(const api::ExportList& command) const;

  // These need a list.
  [[nodiscard]] bool is_drawn() const;
  [[nodiscard]] api::ListInfo info() const;
  [[nodiscard]] api::ListEntry entry(EntryNumber number) const;

 private:
  [[nodiscard]] const WaitingList& list() const { return *event_.list(); }
  [[nodiscard]] api::EntryState state_of_offer(HoldNumber hold) const;
  [[nodiscard]] api::Offer offer(uint32_t place) const;

  const Event& event_;
  const EventState& state_;
  const HoldCipher& cipher_;
  UnixMs now_;
};

}  // namespace tessera::inventory
