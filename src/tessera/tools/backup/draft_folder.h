#pragma once

#include <filesystem>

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

 private:
  std::filesystem::path final_;
  std::filesystem::path draft_;
};

}  // namespace tessera::backup
