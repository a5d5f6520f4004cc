#pragma once

#include <string_view>

namespace tessera::api {

// What a replica's refusal of ExportOrders says if the page's first payload is damaged there. It is
// no Result, and makes the client ask another replica.
constexpr std::string_view kDamagedPage = "!damaged";

}  // namespace tessera::api
