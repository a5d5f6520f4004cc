#include "tessera/tickets/api/result.h"

#include <algorithm>

namespace tessera::api {

Revision revision_of(const Result& result) {
  const auto newest = [](const auto& items) {
    Revision revision = 0;
    for (const auto& item : items) revision = std::max(revision, item.revision);
    return revision;
  };
  return std::visit(
      [&]<class T>(const T& held) -> Revision {
        // Amended has a revision, but no labels that need it.
        if constexpr (!std::same_as<T, Amended> && requires { held.revision; })
          return held.revision;
        else if constexpr (std::same_as<T, PackedManifest>)
          return revision_after(held.past_prices);
        else if constexpr (std::same_as<T, BuyerInfo>)
          return newest(held.holds);
        else if constexpr (std::same_as<T, OrderPage>)
          return newest(held.orders);
        else if constexpr (std::same_as<T, ChangePage>)
          return newest(held.changes);
        else if constexpr (std::same_as<T, OfferPage>)
          return newest(held.offers);
        else if constexpr (std::same_as<T, EntryPage>)
          return newest(held.entries);
        else
          return 0;
      },
      result);
}

}  // namespace tessera::api

template tessera::Bytes tessera::encode(const tessera::api::Result&);
template std::optional<tessera::api::Result> tessera::decode(tessera::ByteView);
