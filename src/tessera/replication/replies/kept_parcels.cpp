#include "tessera/replication/replies/kept_parcels.h"

#include "tessera/replication/wire/client_messages.h"

namespace tessera::replies {
namespace {

// For each room. The longest unused go first.
constexpr size_t kRoomBytes = 32 * kMiB;

}  // namespace

void KeptParcels::add(const wire::BodyKey& key, bool for_operator, ByteView parcel) {
  if (by_key_.contains(key)) return;
  by_key_.emplace(
      key, offered_.parcels.insert(offered_.parcels.end(), {key, for_operator, copy_of(parcel)}));
  offered_.bytes += parcel.size();
  trim();
}

ByteView KeptParcels::pull(const wire::BodyKey& key, bool by_operator, size_t end, Instant now) {
  const auto found = by_key_.find(key);
  if (found == by_key_.end() || (found->second->for_operator && !by_operator)) return {};
  const Place parcel = found->second;
  parcel->asked = now;
  while (!pulled_.parcels.empty() && pulled_.parcels.front().asked < now - wire::kAnswerLife) {
    move(pulled_.parcels.begin(), false);
  }
  const size_t size = parcel->bytes.size();
  move(parcel, end < size && (parcel->pulled || pulled_.bytes + size <= kRoomBytes));
  trim();
  return parcel->bytes;
}

void KeptParcels::move(Place parcel, bool pulled) {
  Room& from = std::exchange(parcel->pulled, pulled) ? pulled_ : offered_;
  Room& to = pulled ? pulled_ : offered_;
  to.parcels.splice(to.parcels.end(), from.parcels, parcel);
  from.bytes -= parcel->bytes.size();
  to.bytes += parcel->bytes.size();
}

void KeptParcels::trim() {
  // The last is in use.
  for (; offered_.bytes > kRoomBytes && offered_.parcels.size() > 1; offered_.parcels.pop_front()) {
    offered_.bytes -= offered_.parcels.front().bytes.size();
    by_key_.erase(offered_.parcels.front().key);
  }
}

}  // namespace tessera::replies
