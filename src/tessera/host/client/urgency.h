#pragma once

#include "tessera/host/client/options.h"
#include "tessera/tickets/api/command.h"

namespace tessera::client {

// Whether the call goes first under overload. An operator relieves an overload by moving events, so
// the small calls around a move must get through. A buyer's FindEvent does not, since anyone can
// make a gateway ask for a name.
inline bool goes_first(const api::Command& command, KeyKind role) {
  const auto serves_a_move = []<class T>(const T&) {
    return api::OneOf<T, api::FindEvent, api::PinEvent, api::ReadPlacement, api::ReadGroup,
                      api::SetGroupState>;
  };
  return api::is_urgent(command) ||
         (role == KeyKind::kOperator && std::visit(serves_a_move, command));
}

}  // namespace tessera::client
