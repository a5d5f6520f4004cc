// What a caller hands to a client, and what it gets back. See docs/client.md.
#pragma once

#include <functional>
#include <memory>

#include "tessera/replication/wire/stages.h"
#include "tessera/tickets/api/command.h"
#include "tessera/tickets/api/result.h"

namespace tessera::client {

constexpr Duration kDefaultTimeout = 10s;

struct Request {
  api::EventId event = api::kCatalogue;
  api::Command command;
  Bytes payload;
  // To retry a write, from any client. If it is absent the client assigns one. Reads ignore it.
  std::optional<RequestId> id;
  Duration timeout = kDefaultTimeout;
  bool urgent = false;  // For a look-up that a purchase waits for: it is shed no sooner than that.
  // Whether nobody waits for the answer any more. If so the call ends at its timeout, even while a
  // large answer is arriving. The client's thread asks, and never after the callback.
  std::function<bool()> abandoned;
  // No earlier try under `id` can have taken effect, as if the client had just assigned it.
  bool id_is_new = false;
};

// The ID for an idempotency key, as a gateway gives it too: the first half of its SHA-256, with
// counter 0. A key of the form "tessera:CLIENT:COUNTER" is that ID itself.
RequestId id_from_key(std::string_view key);

// Creation is safe to repeat: the same name and manifest always give the same event, or a
// refusal if it has another group or demand than is asked for.
struct NewEvent {
  std::string name;
  api::Manifest manifest;
  uint64_t expected_demand = 0;
  std::optional<GroupId> group;        // Absent: by its demand, or by the fewest events.
  Duration timeout = kDefaultTimeout;  // For each of the two steps.
  // For the first step, whose ID and stamp the reply has.
  std::optional<RequestId> id;
  // What earlier releases made of the same spreadsheet, the newest first. A repeat matches such an
  // event too.
  std::vector<api::Manifest> older_readings;
  api::Origin origin;       // Of that spreadsheet.
  bool is_series = false;   // Its manifest is then an api::series_manifest.
  api::EventId series = 0;  // Of which it is to be a date.
};

// Packing a large manifest takes tens of milliseconds, which a busy loop can spend elsewhere.
struct PackedEvent {
  api::ReserveEvent reserve;
  api::CreateEvent create;
  Duration timeout = kDefaultTimeout;
  std::optional<RequestId> id;
  // As format 1 knew the manifest, if that differs. A repeat must match an event of that time too.
  std::optional<std::pair<Checksum, api::CreateEvent>> without_decimals;
  std::vector<PackedEvent> older_readings;
  std::optional<uint8_t> decimals;  // Unless they are assumed.
};
// The manifest must have passed api::validate, or be that of a series with valid terms.
PackedEvent pack_event(NewEvent event);
// Whether the entry is a live one that some reading of this event made.
bool is_repeat_of(const PackedEvent& event, const api::EventEntry& entry);
// Failing that, the catalogue knows whether the event that has the name came from the same file,
// whatever the release that read it made of that. This command is done if so. Send it only for a
// name that is taken, since it would reserve a free one.
api::Command asking_if_repeated(const PackedEvent& event);

// Its terms and prices are in the event's log, and its expected demand and name in the catalogue's.
struct Amendment {
  api::EventId event = 0;
  api::Amend amend;
  std::optional<uint64_t> expected_demand;
  std::optional<RequestId> id;         // For both steps.
  Duration timeout = kDefaultTimeout;  // For each.
  std::optional<std::string> name;     // Only with an empty `amend`.
  Bytes payload;
  bool id_is_new = false;  // As in Request.
};

// The ID in the catalogue, which all events share, for one that is unique only within the event.
RequestId id_in_catalogue(api::EventId event, RequestId id);

enum class Outcome : uint8_t {
  kDone,
  kNotDone,  // Certainly not: it was refused, or the client made its ID and never sent it.
  kUnknown,  // Retry with the same ID to find out.
};

enum class Cause : uint8_t {
  kAnswered,
  kRejected,  // By this client, at once: too large, malformed, or to a group that it lacks.
  kShed,      // The group is past its capacity. Back off before a retry.
  kTimedOut,
  kClosed,
};

std::string_view name_of(Outcome outcome);
std::string_view name_of(Cause cause);

struct Reply {
  Outcome outcome = Outcome::kUnknown;
  Cause cause = Cause::kTimedOut;
  RequestId id;
  Stamp stamp;        // For kAnswered.
  GroupId group = 0;  // Where it was sent last, unless it was rejected.
  // For kAnswered (unless a newer server sent a kind unknown here), and a Status for kRejected.
  std::optional<api::Result> result;
  std::string detail;  // For a person: why it was rejected, or timed out if that is known.
  ByteView encoded;    // The result as it came. It lasts for the callback only.
  Stages stages;       // For kAnswered: where its time went.

  [[nodiscard]] bool is(api::Status status) const { return result && status_of(*result) == status; }
  // Null unless the result is a T.
  template <class T>
  [[nodiscard]] const T* get() const {
    return result ? std::get_if<T>(&*result) : nullptr;
  }
  // Throws unless the result is a T.
  template <class T>
  [[nodiscard]] const T& as() const {
    if (const T* held = get<T>()) return *held;
    throw std::runtime_error("the answer is not of the kind that was asked for");
  }
};

// Called once, and never from within submit. It may submit, and must not throw. A close drops only
// the calls that callbacks submit without end.
using Callback = std::function<void(Reply&& reply)>;

}  // namespace tessera::client
