#include "tessera/net/directory.h"

#include <algorithm>

#include "tessera/config/address.h"
#include "tessera/config/error.h"

namespace tessera::net {

Address GroupDirectory::resolve(const std::string& name) {
  const size_t at = std::ranges::find(group_.names, name) - group_.names.begin();
  if (at < group_.names.size()) return group_.replicas[at];
  try {
    group_.replicas.push_back(config::parse_address(name));
  } catch (const config::Error&) {
    return {};
  }
  group_.names.push_back(name);
  return group_.replicas.back();
}

}  // namespace tessera::net
