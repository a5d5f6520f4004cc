#include "tessera/frontends/gateway/waiting.h"

#include "tessera/frontends/gateway/routes.h"
#include "tessera/tickets/api/placement.h"

namespace tessera::gateway {

std::optional<WaitingRoom::Place> place_to_wait_for(api::EventId event, const Call& call) {
  const Services& services = call.services;
  const http::Request& request = call.exchange->request();
  const GroupId home = services.homes.of(event);
  const bool underway = services.homes.is_underway(event);
  const bool group_is_silent =
      !underway && services.silences.is_silent(api::group_scope(home), request.arrived);
  const bool silent = group_is_silent || services.silences.is_silent(event, request.arrived);
  // Batches and HTTP/2 can fill the gateway before a silence shows, so their sales always count.
  if (!silent && !(request.shares_connection && call.route.role == Role::kSale))
    return WaitingRoom::Place{};

  Rooms& rooms = services.rooms;
  const size_t share = request.shares_connection ? rooms.call_share : rooms.connection_share.load();
  const WaitingRoom::Reach reach = call.route.role == Role::kAnyone   ? WaitingRoom::kStranger
                                   : !silent && is_urgent(call.route) ? WaitingRoom::kUrgent
                                                                      : WaitingRoom::kUsual;
  const bool only_the_event = underway || (silent && !group_is_silent);
  return rooms.waiting.admit(only_the_event ? WaitingRoom::kElsewhere : home,
                             std::max(2 * request.body.size(), share), reach);
}

client::Reply no_place_to_wait() {
  return {.outcome = client::Outcome::kNotDone,
          .cause = client::Cause::kShed,
          .detail = "the group is not answering, or too slowly, and too many calls wait for it"};
}

bool may_wait_for(api::EventId event, Call& call) {
  call.waiting = {};
  if (std::optional<WaitingRoom::Place> place = place_to_wait_for(event, call)) {
    call.waiting = std::move(*place);
    return true;
  }
  call.exchange->respond(to_response(problem_of(call.operation.after_look_up(no_place_to_wait()))));
  return false;
}

}  // namespace tessera::gateway
