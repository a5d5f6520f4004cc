#include "tessera/host/os/generation.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <array>
#include <cstddef>

#include "tessera/host/os/descriptor.h"

namespace tessera::os {
namespace {

// The page that the hypervisor shares, as far as it matters here. The UAPI Group's VMClock
// specification has the layout.
struct VmClockPage {
  static constexpr uint32_t kMagic = 0x4b4c4356;
  static constexpr uint64_t kHasGeneration = 1 << 8;

  uint32_t magic;
  std::array<uint8_t, 20> before_flags;
  uint64_t flags;
  std::array<uint8_t, 72> clock;
  uint64_t generation;
};
static_assert(offsetof(VmClockPage, generation) == 0x68);

struct Watch {
  static constexpr uint64_t kNone = 0;
  const volatile uint64_t* counter = &kNone;
  std::error_code error;
};

Watch map_generation() {
  const int fd = open(kGenerationDevice, O_RDONLY | O_CLOEXEC);
  if (fd < 0) return {.error = {errno == ENOENT ? 0 : errno, std::generic_category()}};
  const Descriptor device(fd, "open");
  // The driver maps exactly one page. It stays mapped until the process ends.
  const void* mapped = mmap(nullptr, sizeof(VmClockPage), PROT_READ, MAP_SHARED, device.get(), 0);
  if (mapped == MAP_FAILED) return {.error = {errno, std::generic_category()}};
  const auto* page = static_cast<const VmClockPage*>(mapped);
  const bool offered =
      page->magic == VmClockPage::kMagic && (page->flags & VmClockPage::kHasGeneration) != 0;
  return offered ? Watch{&page->generation} : Watch{};
}

const Watch& watch() {
  static const Watch kWatch = map_generation();
  return kWatch;
}

}  // namespace

// The counter is one aligned word, so it needs none of the page's sequence lock.
uint64_t machine_generation() { return *watch().counter; }

std::error_code generation_error() { return watch().error; }

}  // namespace tessera::os
