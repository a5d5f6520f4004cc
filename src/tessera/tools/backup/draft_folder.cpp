#include "tessera/tools/backup/draft_folder.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <csignal>
#include <cstdlib>
#include <mutex>
#include <set>
#include <thread>

#include "tessera/host/os/path.h"
#include "tessera/host/rocks/files.h"

namespace tessera::backup {

namespace fs = std::filesystem;

namespace {

constexpr const char* kUnfinished = ".unfinished-";

struct Drafts {
  std::mutex mutex;
  std::set<fs::path> paths;
};

// It is never destroyed, since a signal may come while the process exits.
Drafts& drafts() {
  static Drafts& all = *new Drafts;
  return all;
}

void remove_drafts_at(sigset_t signals) {
  int caught = 0;
  sigwait(&signals, &caught);
  // It is held to the end, so the command cannot exit first, nor begin or publish a draft.
  const std::lock_guard lock(drafts().mutex);
  for (const fs::path& path : drafts().paths) {
    // Other threads may still be adding files.
    constexpr int kMostTries = 100;
    std::error_code ignored;
    for (int tries = 0; tries < kMostTries && fs::exists(path, ignored); ++tries)
      fs::remove_all(path, ignored);
  }
  pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
  std::raise(caught);
  std::_Exit(128 + caught);  // The first process of a container survives its own signal.
}

}  // namespace

void DraftFolder::remove_all_on_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGINT, SIGTERM, SIGHUP}) {
    struct sigaction action {};
    sigaction(number, nullptr, &action);
    if (action.sa_handler != SIG_IGN) sigaddset(&signals, number);  // As under nohup.
  }
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  std::thread(remove_drafts_at, signals).detach();
}

void DraftFolder::remove_abandoned(const fs::path& final_path) {
  const std::string prefix = final_path.filename().string() + kUnfinished;
  std::error_code ignored;
  for (const fs::path& path : fs::directory_iterator(final_path.parent_path(), ignored)) {
    struct stat found {};
    if (!path.filename().string().starts_with(prefix) || lstat(path.c_str(), &found) != 0 ||
        !S_ISDIR(found.st_mode) || found.st_uid != geteuid())
      continue;
    // An empty one may be new, and not yet locked.
    if (fs::is_empty(path, ignored)) continue;
    const int opened = open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
    if (opened < 0) continue;
    const os::Descriptor folder(opened, "cannot open a draft");
    if (flock(folder.get(), LOCK_EX | LOCK_NB) == 0) fs::remove_all(path, ignored);
  }
}

DraftFolder::DraftFolder(const fs::path& final_path) : final_(os::plain(final_path)) {
  if (fs::exists(final_)) {
    throw std::runtime_error(final_path.string() + " exists, and is never overwritten");
  }
  std::string name = final_.string() + kUnfinished + "XXXXXX";
  const std::lock_guard lock(drafts().mutex);
  if (mkdtemp(name.data()) == nullptr) {
    throw std::system_error(errno, std::generic_category(),
                            "cannot create a folder in " + final_.parent_path().string());
  }
  draft_ = name;
  drafts().paths.insert(draft_);
  lock_ =
      os::Descriptor(open(name.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), "cannot open a draft");
  // Where folders cannot be locked, none is taken for abandoned either.
  flock(lock_.get(), LOCK_EX | LOCK_NB);
}

DraftFolder::~DraftFolder() {
  const std::lock_guard lock(drafts().mutex);
  std::error_code ignored;
  fs::remove_all(draft_, ignored);
  drafts().paths.erase(draft_);
}

void DraftFolder::publish() {
  const std::lock_guard lock(drafts().mutex);
  // A draft inside this one could not report that it was not removed. It may hold erased payloads.
  for (const fs::path& entry : fs::directory_iterator(draft_)) {
    if (entry.filename().string().find(kUnfinished) != std::string::npos) fs::remove_all(entry);
  }
  state::sync_path(draft_);
  fs::rename(draft_, final_);
  state::sync_path(final_.parent_path());
}

}  // namespace tessera::backup
