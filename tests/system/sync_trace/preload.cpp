// Has a process print the inode of each file that it syncs. A test without root cannot cut a disk's
// power, but it can see what would have survived.
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdio>

namespace {

int sync_and_tell(int call, int fd) {
  if (syscall(call, fd) != 0) return -1;
  struct stat status {};
  if (fstat(fd, &status) == 0) dprintf(STDERR_FILENO, "synced inode %lu\n", status.st_ino);
  return 0;
}

}  // namespace

extern "C" int fsync(int fd) { return sync_and_tell(SYS_fsync, fd); }
extern "C" int fdatasync(int fildes) { return sync_and_tell(SYS_fdatasync, fildes); }
