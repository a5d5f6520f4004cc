#include "tessera/tickets/service/key_check.h"

#include "tessera/base/codec.h"
#include "tessera/base/heritage.h"
#include "tessera/tickets/api/result.h"
#include "tessera/tickets/results/saved.h"

namespace tessera::service {
namespace {

// Global: the secret's fingerprint.
constexpr state::Table kKeyTable = 134;

}  // namespace

Checksum fingerprint_of(ByteView secret) { return heritage_of(secret).fingerprint; }

void check_key(state::Store& store, const inventory::Inventory& inventory, ByteView secret) {
  const state::Key key = state::Key::global(kKeyTable);
  const Bytes fingerprint = encode(fingerprint_of(secret));
  if (const std::optional<Bytes> recorded = store.durable_view()->get(key)) {
    if (*recorded != fingerprint) throw WrongKey();
    return;
  }
  // Format 1 has no record, but any one of its stored holds has an ID that only the secret
  // explains.
  results::scan_results(*store.durable_view(), [&](api::EventId event, ByteView stored) {
    const api::Result result = decode<api::Result>(stored).value_or(api::Result{});
    const auto* held = std::get_if<api::Held>(&result);
    if (held != nullptr && !inventory.has_issued(event, held->hold)) throw WrongKey();
    return held == nullptr;
  });
  store.put(key, fingerprint);
}

}  // namespace tessera::service
