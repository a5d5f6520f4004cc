#include "tessera/host/net/slices.h"

namespace tessera::net {

std::optional<Bytes> SliceJoiner::add(Run run, KeyKind key, uint64_t salt, const Slice& slice,
                                      ByteView bytes) {
  auto found = std::ranges::find_if(partial_, [&](const Partial& partial) {
    return partial.message == slice.message && partial.run == run && partial.key == key &&
           partial.salt == salt;
  });
  if (found == partial_.end()) {
    if (partial_.size() == kMaxPartial) partial_.erase(partial_.begin());
    found = partial_.insert(partial_.end(), {run, key, salt, slice.message});
  }
  if (!found->assembly.add(slice.total, slice.offset, bytes) || !found->assembly.complete()) {
    return std::nullopt;
  }
  Bytes whole = found->assembly.take();
  partial_.erase(found);
  return whole;
}

}  // namespace tessera::net
