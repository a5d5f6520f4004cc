#pragma once

#include <algorithm>
#include <filesystem>

namespace tessera::os {

// Absolute, normal, and without a trailing slash, so that it has a name and a parent.
inline std::filesystem::path plain(const std::filesystem::path& folder) {
  return (std::filesystem::absolute(folder) / "").lexically_normal().parent_path();
}

// By their names, which are plain.
inline bool is_within(const std::filesystem::path& inner, const std::filesystem::path& outer) {
  return std::mismatch(outer.begin(), outer.end(), inner.begin(), inner.end()).first == outer.end();
}

}  // namespace tessera::os
