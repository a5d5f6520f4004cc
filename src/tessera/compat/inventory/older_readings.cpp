// Release 0.2.0 finds other runs in some files: see compat/manifest/older_reading.h.
#include "tessera/tickets/inventory/catalogue.h"
#include "tessera/tickets/inventory/tables.h"

namespace tessera::inventory {
namespace {

state::Key older_reading_key(const std::string& name, const Digest& older) {
  return state::Key::global(kPlacingTable).add(checksum_of(encode(name, older)).value);
}

}  // namespace

void Catalogue::note_older_reading(const api::ReserveEvent& command) {
  if (command.older_reading && command.older_reading != command.digest)
    store_.put(older_reading_key(command.name, *command.older_reading), encode(command.digest));
}

bool Catalogue::is_older_reading(const api::ReserveEvent& command) const {
  const Entry* bearer = bearer_of(command.name);
  return bearer != nullptr && bearer->digest != command.digest &&
         store_.view()->get(older_reading_key(command.name, command.digest)).has_value();
}

}  // namespace tessera::inventory
