#include "tessera/replication/bodies/body.h"

#include "tessera/base/prefetch.h"

namespace tessera::bodies {
namespace {

void store(std::shared_ptr<uint8_t[]>& buffer, uint32_t& size, uint32_t full_size, uint32_t offset,
           ByteView bytes) {
  if (bytes.empty()) return;
  if (!buffer) buffer = std::make_shared_for_overwrite<uint8_t[]>(size = full_size);
  std::memcpy(buffer.get() + offset, bytes.data(), bytes.size());
  // The buffer was last used long ago, and the next piece most likely follows this one.
  const size_t end = offset + bytes.size();
  prefetch(buffer.get() + end, std::min({bytes.size(), size - end, 2 * kKiB}));
}

}  // namespace

bool Content::add(const wire::BodyShape& shape, std::optional<Digest> digest, uint32_t offset,
                  ByteView bytes) {
  const size_t in_core =
      offset < shape.core_size ? std::min<size_t>(bytes.size(), shape.core_size - offset) : 0;
  if (!has_core_) store(core_, core_size_, shape.core_size, offset, bytes.first(in_core));
  if (!has_extra_) {
    store(extra_, extra_size_, shape.extra_size, offset + in_core - shape.core_size,
          bytes.subspan(in_core));
  }
  coverage_.add({offset, static_cast<uint32_t>(offset + bytes.size())});
  return verify(shape, digest);
}

bool Content::verify(const wire::BodyShape& shape, std::optional<Digest> digest) {
  if (!has_core_) {
    if (!coverage_.covers({0, shape.core_size})) return true;
    const wire::CoreReader reader(core(), false);
    if ((digest && digest_of(core()) != *digest) || !reader.valid() ||
        reader.header().extra_size != shape.extra_size) {
      clear();
      return false;
    }
    has_core_ = true;
    extra_checksum_ = reader.header().extra_checksum;
  }
  if (has_extra_ || !coverage_.covers({shape.core_size, shape.size()})) return true;
  has_extra_ = shape.extra_size == 0 || checksum_of(extra()) == extra_checksum_;
  if (!has_extra_) drop_extra();
  return has_extra_;
}

void Content::clear() {
  core_.reset();
  extra_.reset();
  core_size_ = extra_size_ = 0;
  has_core_ = has_extra_ = false;
  coverage_.cut(0);
}

void Content::drop_extra() {
  if (!has_core_ || !extra_) return;
  extra_.reset();
  extra_size_ = 0;
  has_extra_ = false;
  coverage_.cut(core_size_);
}

ByteView Content::bytes(const wire::BodyShape& shape, wire::Range range) const {
  if (range.end <= shape.core_size) return wire::slice(core(), range);
  return extra().subspan(range.begin - shape.core_size, range.size());
}

}  // namespace tessera::bodies
