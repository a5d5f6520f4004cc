#include "tessera/tickets/service/key_check.h"

#include "tessera/base/codec.h"
#include "tessera/base/heritage.h"
#include "tessera/compat/service/format_1.h"

namespace tessera::service {
namespace {

// Global: the secret's fingerprint.
constexpr state::Table kKeyTable = 134;

}  // namespace

Checksum fingerprint_of(ByteView secret) { return heritage_of(secret).fingerprint; }

void check_key(state::Store& store, const tenants::Tenants& tenants, ByteView secret) {
  const state::Key key = state::Key::global(kKeyTable);
  const Bytes fingerprint = encode(fingerprint_of(secret));
  if (const std::optional<Bytes> recorded = store.durable_view()->get(key)) {
    if (*recorded != fingerprint) throw WrongKey();
    return;
  }
  if (!format_1::fits_secret(*store.durable_view(), tenants, secret)) throw WrongKey();
  store.put(key, fingerprint);
}

}  // namespace tessera::service
