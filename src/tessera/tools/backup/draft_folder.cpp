#include "tessera/tools/backup/draft_folder.h"

#include <cstdlib>

#include "tessera/host/os/path.h"
#include "tessera/host/rocks/files.h"

namespace tessera::backup {

namespace fs = std::filesystem;

constexpr const char* kUnfinished = ".unfinished-";

DraftFolder::DraftFolder(const fs::path& final_path) : final_(os::plain(final_path)) {
  if (fs::exists(final_)) {
    throw std::runtime_error(final_path.string() + " exists, and is never overwritten");
  }
  std::string name = final_.string() + kUnfinished + "XXXXXX";
  if (mkdtemp(name.data()) == nullptr) {
    throw std::system_error(errno, std::generic_category(),
                            "cannot create a folder in " + final_.parent_path().string());
  }
  draft_ = name;
}

DraftFolder::~DraftFolder() {
  std::error_code ignored;
  fs::remove_all(draft_, ignored);
}

void DraftFolder::publish() {
  // A draft inside this one could not report that it was not removed. It may hold erased payloads.
  for (const fs::path& entry : fs::directory_iterator(draft_)) {
    if (entry.filename().string().find(kUnfinished) != std::string::npos) fs::remove_all(entry);
  }
  state::sync_path(draft_);
  fs::rename(draft_, final_);
  state::sync_path(final_.parent_path());
}

}  // namespace tessera::backup
