#pragma once

#include "tessera/host/client/options.h"
#include "tessera/tickets/api/command.h"

namespace tessera::client {

// Whether the call goes first under overload. An operator relieves an overload by moving events, so
// the small calls around a move must get through. A buyer's FindEvent does not, since anyone can
// make a gateway ask for a name. A backup fails if it cannot renew its lease.
inline bool goes_first(const api::Command& command, KeyKind role) {
  const auto is_small_and_vital = []<class T>(const T&) {
    return api::OneOf<T, api::FindEvent, api::PinEvent, api::ReadPlacement, api::ReadGroup,
                      api::SetGroupState, api::KeepForBackup, api::RenewForBackup>;
  };
  return api::is_urgent(command) ||
         (role == KeyKind::kOperator && std::visit(is_small_and_vital, command));
}

}  // namespace tessera::client
