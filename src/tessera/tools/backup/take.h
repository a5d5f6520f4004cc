#pragma once

#include "tessera/host/client/options.h"
#include "tessera/tools/backup/cipher.h"

namespace tessera::backup {

// Copies a running cluster into a new folder, and verifies the copy. It covers everything that was
// confirmed before the call. `options` has the operator's key. If a replica fails, it tells `warn`
// and tries another. It throws std::runtime_error, and leaves nothing, if a group has none to
// offer, or the cluster has a group that `options` lacks.
// With a key the folder becomes a trail of one point, and the plain copy is made under `scratch`.
Contents take(const client::Options& options, const Path& folder,
              const std::function<void(const std::string&)>& warn, const Cipher& cipher = {},
              const Path& scratch = {});

}  // namespace tessera::backup
