#pragma once

#include "tessera/tickets/api/command.h"
#include "tessera/tickets/inventory/event.h"

namespace tessera::inventory {

// The rules of an event's waiting list at one moment, as docs/waiting-list.md gives them. Holds
// that are due must have expired already.
class ListRules {
 public:
  ListRules(Event& event, const HoldCipher& cipher, UnixMs now)
      : event_(event), state_(event.state()), cipher_(cipher), now_(now) {}

  api::Result run(const api::SetList& command);
  api::Result run(api::JoinList& command);
  api::Result run(const api::LeaveList& command);

  // The rest need a list.

  // Makes the draw final, if its time has come. It must come before `opens_at` or the time can
  // change again, since reads have shown the secret from that time on.
  void draw_if_due();
  // Comes before an operator's write, which may put the opening off or free any places.
  void expect_correction();
  // The round of this millisecond. It takes at most so many entries, and returns how many it took.
  uint32_t make_offers(uint32_t most);
  // No later round has anything to do before this, unless a request comes first.
  [[nodiscard]] std::optional<UnixMs> next_round() const;
  // Whether one will have something to do even if no request comes and no hold expires. Unlike
  // next_round, it is the same on every replica.
  [[nodiscard]] bool awaits_round();

 private:
  [[nodiscard]] WaitingList& list() const { return *event_.list(); }
  [[nodiscard]] api::Status check_places(const api::Wanted& wanted) const;
  [[nodiscard]] bool may_offer() const;
  [[nodiscard]] bool awaits_opening() const;

  Event& event_;
  const EventState& state_;
  const HoldCipher& cipher_;
  UnixMs now_;
};

}  // namespace tessera::inventory
