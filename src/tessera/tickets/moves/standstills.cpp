#include "tessera/tickets/moves/standstills.h"

#include "tessera/tickets/moves/standing.h"
#include "tessera/tickets/moves/stored.h"

namespace tessera::moves {

Standstills::Standstills(state::Store& store) : store_(store) {
  if (const auto saved = store.view()->get(state::Key::global(kStandstillCountTable)))
    count_ = decode_stored<uint64_t>(*saved);
}

void Standstills::add(const api::Standstill& standstill) {
  api::Standstill numbered = standstill;
  numbered.number = ++count_;
  store_.put(state::Key::global(kStandstillCountTable), encode(count_));
  put_numbered(store_, kStandstillsTable, numbered, kKept);
}

std::vector<api::Standstill> Standstills::read(const state::View& view, uint64_t after) {
  return read_numbered<api::Standstill>(view, kStandstillsTable, after);
}

}  // namespace tessera::moves
