#pragma once

#include <boost/mp11/algorithm.hpp>

#include "tessera/base/codec.h"

namespace tessera::inventory {

// Encodes as Variant{value} does, without the copy that building one takes.
template <class Variant, class T>
requires boost::mp11::mp_contains<Variant, T>::value codec::Alternative<T> tagged(const T& value) {
  return {boost::mp11::mp_find<Variant, T>::value, value};
}

}  // namespace tessera::inventory
