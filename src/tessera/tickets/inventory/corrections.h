#pragma once

#include "tessera/tickets/api/command.h"
#include "tessera/tickets/inventory/event.h"

namespace tessera::inventory {

// Why the event may not be archived, or kOk.
api::Status check_archive(const Event& event, const api::Archive& command, UnixMs now);

// The rules for one write of an operator to one event, as Write has a buyer's.
class Correction {
 public:
  Correction(Event& event, uint8_t format, UnixMs now)
      : event_(event), state_(event.state()), stock_(state_.stock()), format_(format), now_(now) {}

  api::Result run(api::Block& command);
  api::Result run(api::Unblock& command);
  api::Result run(api::Pause& command);
  api::Result run(api::Resume& command);
  api::Result run(api::Amend& command);
  api::Result run(api::AddSeats& command);
  api::Result run(api::SetAside& command);
  api::Result run(api::OpenChannel& command);
  api::Result run(api::ErasePayload& command);

 private:
  // Makes the seats canonical, and finds those of the areas.
  [[nodiscard]] api::Status select(api::SeatRuns& seats, const std::vector<api::Area>& areas,
                                   api::SeatRuns& in_areas) const;
  // Makes the list ascend.
  [[nodiscard]] api::Status select(std::vector<uint16_t>& pools) const;
  [[nodiscard]] api::Covered cover(const api::SeatRuns& seats) const;
  [[nodiscard]] bool may_revise(size_t times, size_t tiers) const;
  [[nodiscard]] bool may_change_channel() const;
  // For the records that show places in the feed.
  [[nodiscard]] std::optional<api::Revision> stated_revision() const;
  // Commits a record that changes the homes of these seats, or of standing places. Then tells the
  // feed what the general sale sees of that.
  template <class Record>
  void rehome(const api::SeatRuns& seats, const Record& record);
  api::Result set_paused(bool paused);

  Event& event_;
  const EventState& state_;
  const Stock& stock_;
  uint8_t format_;  // The request's.
  UnixMs now_;
};

}  // namespace tessera::inventory
