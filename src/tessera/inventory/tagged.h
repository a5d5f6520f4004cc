#pragma once

#include <boost/mp11/algorithm.hpp>

#include "tessera/base/codec.h"

namespace tessera::inventory {

// Appends the encoding of Variant{value}, without the copy that building one would take.
template <class Variant, class T>
void put_as(Bytes& out, const T& value) {
  constexpr size_t kTag = boost::mp11::mp_find<Variant, T>::value;
  static_assert(kTag < std::variant_size_v<Variant>);
  Writer(out).put(static_cast<uint8_t>(kTag), value);
}

}  // namespace tessera::inventory
