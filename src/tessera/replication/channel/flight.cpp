#include "tessera/replication/channel/flight.h"

namespace tessera::channel {
namespace {

// A replier and a standby may each send two at once. A further one displaces the oldest.
constexpr size_t kMaxParcels = 4;

}  // namespace

void Flight::answer(ByteView parcel, Stages stages) {
  Reader reader(parcel);
  for (wire::ParcelAnswer answer; !reader.done() && reader.get(answer);) {
    if (answer.request >= calls.size() || !calls[answer.request].open()) continue;
    --open_calls;
    answered_in_part = true;
    OpenCall& call = calls[answer.request];
    stages[Stage::kBody] = (sent - call.queued).count();
    call.end(Ending::kAnswered, answer.stamp, answer.result, stages);
  }
}

Flight::Parcel* Flight::take(ReplicaId from, const wire::ParcelPiece& parcel, ByteView bytes,
                             const Stages& stages) {
  if (parcel.total > wire::kMaxParcelBytes) return nullptr;
  if (!parcel.digest) {
    answer(bytes, stages);
    return nullptr;
  }
  if (std::ranges::count(finished, *parcel.digest) > 0) return nullptr;
  auto found = std::ranges::find(parcels, *parcel.digest, &Parcel::digest);
  if (found == parcels.end()) {
    if (parcels.size() == kMaxParcels) parcels.erase(parcels.begin());
    found = parcels.insert(parcels.end(), {*parcel.digest});
  }
  found->from = from;
  found->idle_asks = 0;
  if (found->assembly.add(parcel.total, parcel.offset, bytes) && !found->assembly.complete()) {
    return &*found;
  }
  if (found->assembly.complete()) {
    if (finished.size() == kMaxParcels) finished.erase(finished.begin());
    finished.push_back(*parcel.digest);
    answer(found->assembly.bytes(), stages);
  }
  parcels.erase(found);
  return nullptr;
}

Instant Flight::end_due(Instant now, Ending ending) {
  Instant earliest = kNever;
  for (OpenCall& call : calls) {
    if (!call.open()) continue;
    if (call.deadline > now) {
      earliest = std::min(earliest, call.deadline);
    } else {
      --open_calls;
      call.end(ending);
    }
  }
  return earliest;
}

}  // namespace tessera::channel
