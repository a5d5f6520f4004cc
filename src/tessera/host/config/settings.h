// The names and ranges of ports/settings.h in a cluster file.
#pragma once

#include <map>
#include <string>
#include <string_view>

#include "tessera/replication/ports/settings.h"

namespace tessera::config {

// Both throw Error for an unknown key or a value out of range.
void set(Settings& settings, std::string_view key, std::string_view value);
// Takes "KEY=VALUE".
void assign(Settings& settings, std::string_view assignment);

// The settings that differ from the defaults, as set() takes them.
std::map<std::string, std::string> changed_settings(const Settings& settings);

}  // namespace tessera::config
