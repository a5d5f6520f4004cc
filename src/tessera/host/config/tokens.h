// The gateway's bearer tokens: sale.token and operator.token in the key folder. Each file has one
// token a line, so that an old and a new one can overlap. Both functions throw Error.
#pragma once

#include <string>
#include <vector>

#include "tessera/host/config/keys.h"

namespace tessera::config {

// For Holder::kSale or Holder::kOperator.
std::vector<std::string> load_tokens(const std::filesystem::path& key_folder, Holder holder);
// Writes a random token for each. It never overwrites a file.
void create_tokens(const std::filesystem::path& key_folder);

}  // namespace tessera::config
