#include "tessera/replication/wire/checkpoint_meta.h"

#include "tessera/compat/wire/format_1.h"

namespace tessera {
namespace {

// In format 1 this would be index 0 in term 2.
using Prefix = std::array<uint8_t, 2>;
constexpr Prefix kFormat2{0, 2};

bool differs_from(const std::vector<EraEnd>& ends, Index at, Chain other) {
  return std::ranges::any_of(ends, [&](const EraEnd& end) {
    return at >= end.first && lead(at, end.first) < end.hashes.size() &&
           end.hashes[lead(at, end.first)] != static_cast<uint16_t>(other.hash);
  });
}

}  // namespace

void CheckpointMeta::begin_era(EraStart start, EraEnd end_of_last) {
  if (eras.size() == kMaxEras) eras.erase(eras.begin());
  eras.push_back(start);
  if (!end_of_last.hashes.empty()) era_ends.push_back(std::move(end_of_last));
  size_t hashes = 0;
  for (const EraEnd& end : era_ends) hashes += end.hashes.size();
  for (; hashes > kMaxEndHashes; era_ends.erase(era_ends.begin())) {
    hashes -= era_ends.front().hashes.size();
  }
}

bool CheckpointMeta::excludes(Index at, Chain other) const {
  const auto later = std::ranges::upper_bound(eras, at, {}, &EraStart::index);
  return at <= index && later != eras.begin() &&
         (std::prev(later)->era != other.era || differs_from(era_ends, at, other));
}

bool CheckpointMeta::includes(Index at, Chain other) const {
  const auto later = std::ranges::upper_bound(eras, at, {}, &EraStart::index);
  return at <= index && (later == eras.begin() ? 0 : std::prev(later)->era) == other.era &&
         !differs_from(era_ends, at, other);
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
