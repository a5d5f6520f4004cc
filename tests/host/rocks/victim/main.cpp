// rocks_victim DIRECTORY SOURCE STEP kill|fail
//
// Creates a backend, checkpoints, installs SOURCE and checkpoints again, printing each round once
// it is durable. At its STEPth sync, rename or unlink it is killed, or the disk fails for good.
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <iostream>

#include "host/rocks/rounds.h"
#include "tessera/host/rocks/rocks_backend.h"

namespace {

std::atomic<int> steps_left = INT32_MAX;
bool kills = false;

template <class... Arguments>
int step(long call, Arguments... arguments) {
  if (--steps_left > 0) return static_cast<int>(syscall(call, arguments...));
  if (kills) raise(SIGKILL);
  errno = ENOSPC;
  return -1;
}

// Gives the janitor a volume to wipe and one to delete, and waits for it.
void shred_a_volume(const std::shared_ptr<tessera::state::Backend>& backend, uint8_t round) {
  using namespace tessera::state;
  {
    Store store(backend);
    for (const auto& [number, value] : bulk_at(round)) {
      for (const uint64_t event : {3, 4})
        store.put(Key::of_event(event, kBulkTable).add(number), value);
    }
    store.freeze({round})();
    store.drop_event(3);
    store.erase(Key::of_event(4, kBulkTable).add(bulk_at(round).begin()->first));
    store.freeze({round})();
  }
  backend->purge();
}

}  // namespace

// These replace the C library's, for RocksDB too.
extern "C" {
int fsync(int file) { return step(SYS_fsync, file); }
int fdatasync(int file) { return step(SYS_fdatasync, file); }
int rename(const char* from, const char* to) noexcept {
  return step(SYS_renameat2, AT_FDCWD, from, AT_FDCWD, to, 0);
}
int unlink(const char* path) noexcept { return step(SYS_unlinkat, AT_FDCWD, path, 0); }
int unlinkat(int folder, const char* path, int flags) noexcept {
  return step(SYS_unlinkat, folder, path, flags);
}
}

int main(int count, char** arguments) {
  using namespace tessera::state;
  TESSERA_CHECK(count == 5);
  const auto source = open_rocks_backend(arguments[2]);
  kills = std::string_view(arguments[4]) == "kill";
  steps_left = std::stoi(arguments[3]);
  try {
    const auto backend = open_rocks_backend(arguments[1], {.hold_unsynced_writes = true});
    for (const int round : {1, 2, +kInstalledRound, kInstalledRound + 1}) {
      if (round == kInstalledRound) {
        TESSERA_CHECK(backend->install(stage_copy(*source, *backend)));
      } else {
        commit_round(backend, round);
        if (round == 1) shred_a_volume(backend, round);
      }
      std::cout << round << std::endl;
    }
  } catch (const DiskError&) {
    return 1;
  }
  return steps_left > 0 ? 0 : 1;
}
