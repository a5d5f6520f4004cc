#include "tessera/replication/channel/flight.h"

#include "tessera/base/check.h"

namespace tessera::channel {
namespace {

// A replier and a standby may each send two at once. A further one displaces the newest.
constexpr size_t kMaxParcels = 4;
// Past its deadline, a call ends once its answer has not grown for this long, or for its timeout.
constexpr Duration kLongestLull = 2s;
// Each try may go to another replier, so one slow disk sheds next to nothing. A repeated write is
// tried until its deadline, since only its answer tells whether it was done. So is an urgent read.
constexpr uint8_t kMaxRefusals = 3;

// Only a parcel that began in time counts, so that fresh starts cannot keep a call open for ever.
bool waits_for_parcel(const OpenCall& call, Instant began) {
  return began <= call.deadline && !(call.abandoned && call.abandoned());
}

// A copy goes on, since the flight may still need the payload.
OpenCall hand_on(OpenCall& call) {
  OpenCall copy = call;
  call.done = nullptr;
  return copy;
}

}  // namespace

ByteView Flight::whole_body() {
  if (body.size() == size()) return body;
  body.reserve(size());
  for (const OpenCall& call : calls) {
    if (wire::payload_goes_in_extra(call.kind)) append(body, call.payload);
  }
  TESSERA_CHECK(body.size() == piece.shape().size());
  return body;
}

void Flight::answer(ByteView parcel, uint8_t format, Stages stages, Backlog& backlog) {
  Reader reader(parcel);
  std::vector<OpenCall> without_room;
  for (wire::ParcelAnswer answer; !reader.done() && reader.get(answer);) {
    if (answer.request >= calls.size() || !calls[answer.request].open()) continue;
    --open_calls;
    answered_in_part = true;
    OpenCall& call = calls[answer.request];
    if (answer.stamp == wire::ParcelAnswer::kNoRoom) {
      if (!answer.result.empty() && call.is_plain_read() && ++call.refusals == kMaxRefusals) {
        call.end(Ending::kShed, {}, answer.result);
      } else if (call.is_plain_read()) {
        without_room.push_back(hand_on(call));
      } else {
        backlog.put_back(hand_on(call));
      }
      continue;
    }
    stages[Stage::kBody] = (sent - call.queued).count();
    call.end(Ending::kAnswered, answer.stamp, answer.result, stages, format);
  }
  backlog.put_off(std::move(without_room));
}

void Flight::take(ReplicaId from, const wire::ParcelPiece& parcel, ByteView bytes,
                  const Stages& stages, Backlog& backlog, Instant now) {
  if (parcel.total > wire::kMaxParcelBytes) return;
  if (!parcel.digest) return answer(bytes, parcel.format, stages, backlog);
  if (std::ranges::count(finished, *parcel.digest) > 0) return;
  auto found = std::ranges::find(parcels, *parcel.digest, &Pull::digest);
  if (found == parcels.end()) {
    if (parcels.size() == kMaxParcels) parcels.pop_back();
    found = parcels.emplace(parcels.end(), *parcel.digest, now);
  }
  if (found->add(from, parcel, bytes, now)) {
    if (!found->assembly().complete()) return;
    if (finished.size() == kMaxParcels) finished.erase(finished.begin());
    finished.push_back(*parcel.digest);
    answer(found->assembly().bytes(), parcel.format, stages, backlog);
  }
  parcels.erase(found);
}

Pull* Flight::pulled() {
  const auto found = std::ranges::find(parcels, false, &Pull::stalled);
  return found == parcels.end() ? nullptr : &*found;
}

bool Flight::progresses(Instant now) const {
  return std::ranges::any_of(parcels, [now](const Pull& parcel) {
    return !parcel.gone() && now < parcel.heard() + wire::kAnswerLife;
  });
}

Instant Flight::due(const OpenCall& call) const {
  Instant due = call.deadline;
  for (const Pull& parcel : parcels) {
    if (!waits_for_parcel(call, parcel.began())) continue;
    due = std::max(due, parcel.grew() + std::min(call.deadline - call.queued, kLongestLull));
  }
  return due;
}

Instant Flight::end_due(Instant now, Ending ending) {
  Instant earliest = kNever;
  for (OpenCall& call : calls) {
    if (!call.open()) continue;
    if (const Instant last = due(call); last > now) {
      earliest = std::min(earliest, last);
    } else {
      --open_calls;
      call.end(ending);
    }
  }
  return earliest;
}

}  // namespace tessera::channel
