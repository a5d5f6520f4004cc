// What attached and detached local clusters have in common.
#pragma once

#include <functional>

#include "tessera/host/admin/client.h"
#include "tessera/tools/cluster/process.h"

namespace tessera::cluster {

std::filesystem::path log_file_in(const std::filesystem::path& folder, const std::string& name);

// `tessera serve`, for a replica of the cluster in `folder`.
Launch serve_launch(const std::filesystem::path& folder, admin::Target target);

// Throws std::runtime_error, with the end of a replica's log, if it exits or is not ready in time.
void wait_until_ready(admin::Client& admin, const std::filesystem::path& folder,
                      const std::vector<admin::Target>& targets, Duration timeout,
                      const std::function<bool(admin::Target)>& running);

}  // namespace tessera::cluster
