#include "tessera/compat/service/format_1.h"

namespace tessera::service::format_1 {

void recover_time(ByteView meta, tenants::Group& group) {
  Index index{};
  Term term{};
  UnixMs time = 0;
  if (Reader(meta).get(index, term, time)) group.assume_time(time);
}

bool fits_secret(const state::View& view, const tenants::Tenants& tenants, ByteView secret) {
  bool fits = true;
  results::scan_results(view, [&](api::EventId id, ByteView stored) {
    const api::Result result = decode<api::Result>(stored).value_or(api::Result{});
    const auto* held = std::get_if<api::Held>(&result);
    if (held == nullptr) return true;
    const inventory::Event* event = tenants.seats_of(id);
    fits = event != nullptr && event->hold_of(held->hold, inventory::HoldCipher(secret)) - 1 <
                                   event->state().holds().issued();
    return false;
  });
  return fits;
}

}  // namespace tessera::service::format_1
