#include "tessera/host/config/key_watch.h"

#include <utility>

namespace tessera::config {

bool KeyWatch::refresh() {
  Keys fresh = keys();
  if (fresh.folder.empty()) return false;
  std::string problem;
  for (const KeyKind kind : kSealingKeys) {
    if (!fresh.in_use(kind)) continue;
    std::optional<FileStamp>& taken = taken_[place_of(kind)];
    const FileStamp stamp = stamp_of(key_file(fresh.folder, kind));
    try {
      if (taken != stamp) load_key(fresh, kind);
      taken = stamp;
    } catch (const std::runtime_error& error) {
      problem = error.what();
    }
  }
  const std::lock_guard lock(mutex_);
  problem_ = std::move(problem);
  return std::exchange(keys_, fresh) != fresh;
}

Keys KeyWatch::keys() const {
  const std::lock_guard lock(mutex_);
  return keys_;
}

std::string KeyWatch::problem() const {
  const std::lock_guard lock(mutex_);
  return problem_;
}

}  // namespace tessera::config
