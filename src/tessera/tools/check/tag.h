// Looks at an encoded command or result without decoding it.
#pragma once

#include <boost/mp11/algorithm.hpp>

#include "tessera/base/bytes.h"
#include "tessera/base/codec.h"
#include "tessera/tickets/api/result.h"

namespace tessera::check {

template <class T, class Variant>
bool holds(ByteView encoded) {
  return !encoded.empty() &&
         encoded[0] % codec::kExtendedTag == boost::mp11::mp_find<Variant, T>::value;
}

// Whether it is for Disclosure::learn.
inline bool discloses(ByteView result) {
  return holds<api::ListInfo, api::Result>(result) || holds<api::OfferPage, api::Result>(result);
}

inline bool is_status(ByteView result, api::Status status) {
  return result.size() == 2 && holds<api::Status, api::Result>(result) &&
         result[1] == static_cast<uint8_t>(status);
}

}  // namespace tessera::check
