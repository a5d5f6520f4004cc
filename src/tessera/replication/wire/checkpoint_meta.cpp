#include "tessera/replication/wire/checkpoint_meta.h"

#include "tessera/compat/wire/format_1.h"

namespace tessera {
namespace {

// In format 1 this would be index 0 in term 2.
using Prefix = std::array<uint8_t, 2>;
constexpr Prefix kFormat2{0, 2};

}  // namespace

bool CheckpointMeta::excludes(Index at, Chain other) const {
  const auto later = std::ranges::upper_bound(eras, at, {}, &EraStart::index);
  return at <= index && later != eras.begin() && std::prev(later)->era != other.era;
}

bool CheckpointMeta::includes(Index at, Chain other) const {
  const auto later = std::ranges::upper_bound(eras, at, {}, &EraStart::index);
  return at <= index && (later == eras.begin() ? 0 : std::prev(later)->era) == other.era;
}

bool CheckpointMeta::has_rival(Term in, Chain other) const {
  const auto found = std::ranges::find(eras, in, &EraStart::term);
  return found != eras.end() && !have_one_leader(found->era, other.era);
}

Bytes encode_meta(const CheckpointMeta& meta) { return encode(kFormat2, meta); }

std::optional<CheckpointMeta> decode_meta(ByteView bytes) {
  Reader reader(bytes);
  Prefix prefix{};
  if (reader.get(prefix) && prefix == kFormat2) return decode<CheckpointMeta>(reader.rest());
  return wire::format_1::decode_meta(bytes);
}

}  // namespace tessera
