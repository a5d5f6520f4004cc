// adopt_mark DATA MARKS: makes an unpacked mark an original, as on the machine that wrote it.
#include "tessera/host/storage/mark.h"
#include "tessera/host/storage/real_disk.h"

int main(int argc, char** argv) {
  using namespace tessera::storage;
  if (argc != 3) return 1;
  RealDisk disk;
  const Identity identity = read_identity(disk, argv[1]).value();
  const Path file = mark_file(argv[2], identity.owner);
  Mark::open(disk, file, life_of(identity)).value().write_anew(disk, file);
}
