#pragma once

#include <boost/mp11/algorithm.hpp>
#include <cstdint>

namespace tessera::inventory {

// This tag followed by a T encodes as Variant{T} does, without the copy that building one takes.
template <class Variant, class T>
requires boost::mp11::mp_contains<Variant, T>::value constexpr uint8_t kTagOf =
    boost::mp11::mp_find<Variant, T>::value;

}  // namespace tessera::inventory
