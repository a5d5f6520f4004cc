#pragma once

#include <filesystem>

#include "tessera/host/os/descriptor.h"

namespace tessera::backup {

// A private folder that appears under its final name whole or not at all.
class DraftFolder {
 public:
  // Throws if `final_path` exists.
  explicit DraftFolder(const std::filesystem::path& final_path);
  // Removes it unless it was published.
  ~DraftFolder();
  DraftFolder(const DraftFolder&) = delete;
  DraftFolder& operator=(const DraftFolder&) = delete;

  [[nodiscard]] const std::filesystem::path& path() const { return draft_; }
  // What is in it must be synced. Throws if it cannot remove what an inner draft has left.
  void publish();

  // From now on SIGINT, SIGTERM and SIGHUP remove every draft before they end the process. Call it
  // before any thread is started.
  static void remove_all_on_signals();
  // Removes this user's drafts of `final_path` whose processes were killed.
  static void remove_abandoned(const std::filesystem::path& final_path);

 private:
  std::filesystem::path final_;
  std::filesystem::path draft_;
  os::Descriptor lock_;
};

}  // namespace tessera::backup
