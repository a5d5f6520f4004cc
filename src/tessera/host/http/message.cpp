#include "tessera/host/http/message.h"

#include "tessera/host/http/recycled.h"

namespace tessera::http {
namespace {

// A sale's body with a payload of a kilobyte fits. At a power of two, bodies would crowd into a few
// sets of the cache.
constexpr size_t kSpareBodyBytes = 1790;

}  // namespace

void Request::reserve_body(size_t bytes) {
  bytes += kBodyPadding;
  if (bytes <= body.capacity()) return;
  if (bytes <= kSpareBodyBytes) body = Spares<std::string>::take();
  body.reserve(std::max(bytes, kSpareBodyBytes));
}

void Request::free_body() {
  std::string used = std::exchange(body, {});
  used.clear();
  if (used.capacity() == kSpareBodyBytes) Spares<std::string>::give(std::move(used));
}

}  // namespace tessera::http
