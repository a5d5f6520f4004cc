#pragma once

#include "tessera/base/for_each.h"

namespace tessera::server {

// A ForEach that uses the caller's thread and, for the length of the call, a few more.
void side_by_side(size_t count, const std::function<void(size_t)>& task);

}  // namespace tessera::server
