// Reads a request's command straight into its own type, and so without an api::Command.
#pragma once

#include <boost/mp11/algorithm.hpp>

#include "tessera/compat/tenants/quirks.h"
#include "tessera/tickets/api/command.h"

namespace tessera::tenants {

// The tag must be T's. Flattened, since the codec's layers of calls cost as much as its work.
template <class T>
[[gnu::flatten]] bool parse(const Request& request, T& command) {
  Reader reader(request.command);
  return reader.get_alternative(command) && reader.done() && !quirk::lacks_command(request);
}

// Returns use(command). If the request's bytes, which are untrusted, are no command that `use`
// accepts, it returns otherwise().
template <class Use, class Otherwise>
auto with_command(const Request& request, Use use, Otherwise otherwise) {
  constexpr size_t kCommands = std::variant_size_v<api::Command>;
  const uint8_t tag = api::tag_of(request.command);
  if (tag >= kCommands) return otherwise();
  return boost::mp11::mp_with_index<kCommands>(tag, [&](auto index) {
    using T = std::variant_alternative_t<index, api::Command>;
    if constexpr (std::invocable<Use&, T&>) {
      if (T command{}; parse(request, command)) return use(command);
    }
    return otherwise();
  });
}

}  // namespace tessera::tenants
