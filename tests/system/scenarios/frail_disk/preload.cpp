// Gives a process a disk that a test can fail without root. FRAIL_DISK names a folder, in which:
// - `unsynced/INODE` is a link to a file that a power cut would take. A sync deletes the link.
// - `hung`, while it exists, holds up every sync.
// FRAIL_DISK_SYNCS kills the process when it has that many behind it, and asks for another.
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstdlib>
#include <string>

namespace {

constexpr useconds_t kPollUs = 10'000;

void end_if_due() {
  static std::atomic<long> syncs = 0;
  const char* allowed = secure_getenv("FRAIL_DISK_SYNCS");
  if (allowed != nullptr && syncs++ >= std::stol(allowed)) kill(getpid(), SIGKILL);
}

int frail_sync(int call, int fd) {
  end_if_due();
  const std::string folder = secure_getenv("FRAIL_DISK");
  while (access((folder + "/hung").c_str(), F_OK) == 0) usleep(kPollUs);
  struct stat status {};
  if (syscall(call, fd) != 0 || fstat(fd, &status) != 0) return -1;
  unlink((folder + "/unsynced/" + std::to_string(status.st_ino)).c_str());
  return 0;
}

}  // namespace

extern "C" int fsync(int fd) { return frail_sync(SYS_fsync, fd); }
extern "C" int fdatasync(int fildes) { return frail_sync(SYS_fdatasync, fildes); }
