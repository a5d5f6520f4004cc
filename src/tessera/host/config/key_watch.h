#pragma once

#include <mutex>

#include "tessera/host/config/cluster.h"
#include "tessera/host/config/keys.h"

namespace tessera::config {

// Keys as their files change during a rotation. Any thread may call it.
class KeyWatch {
 public:
  explicit KeyWatch(Keys keys) : keys_(std::move(keys)) {}

  // Reads the files that have changed, and says whether the keys have. A file that is missing or
  // malformed changes nothing. It may block. One thread at a time.
  bool refresh();

  [[nodiscard]] Keys keys() const;
  // Why a file as it now stands was not taken, or nothing.
  [[nodiscard]] std::string problem() const;

 private:
  mutable std::mutex mutex_;
  Keys keys_;
  std::string problem_;
  std::array<std::optional<FileStamp>, kSealingKeys.size()> taken_;
};

}  // namespace tessera::config
