#include "tessera/gateway/events.h"

#include "tessera/base/check.h"
#include "tessera/json/manifest.h"
#include "tessera/json/results.h"
#include "tessera/json/scalars.h"

namespace tessera::gateway {
namespace {

// So that events without seats are bounded too.
constexpr size_t kSeatsPerEntry = 100;

size_t weight_of(const Event& event) { return event.index.seat_count() + kSeatsPerEntry; }

}  // namespace

const std::string& Event::manifest_text() const {
  std::call_once(manifest_written_, [this] {
    json::Object manifest = json::make_object();
    json::write_manifest(manifest, index.manifest());
    manifest_text_ = json::to_text(manifest) + "}\n";
  });
  return manifest_text_;
}

SharedEvent EventCache::find(const std::string& reference) {
  const std::lock_guard lock(mutex_);
  const auto found = by_reference_.find(reference);
  if (found == by_reference_.end()) return nullptr;
  entries_.splice(entries_.begin(), entries_, found->second);
  return found->second->second;
}

SharedEvent EventCache::insert(const std::string& reference, SharedEvent event) {
  const std::lock_guard lock(mutex_);
  const auto [place, added] = by_reference_.try_emplace(reference);
  if (!added) return place->second->second;
  place->second = entries_.emplace(entries_.begin(), reference, event);
  seats_ += weight_of(*event);
  while (seats_ > max_seats_ && entries_.size() > 1) {
    seats_ -= weight_of(*entries_.back().second);
    by_reference_.erase(entries_.back().first);
    entries_.pop_back();
  }
  return event;
}

void EventFinder::find_id(const std::string& reference, FoundId found) {
  // The catalogue's scope is no event, so its ID is looked up as a name, in vain.
  const auto id = json::parse_event(reference);
  if (id && *id != api::kCatalogue) return found(id, {});
  backend_.submit({.command = api::FindEvent{reference}},
                  [found = std::move(found)](client::Reply&& reply) {
                    const auto* entry = reply.get<api::EventEntry>();
                    found(entry != nullptr ? std::optional(entry->event) : std::nullopt, reply);
                  });
}

void EventFinder::find(const std::string& reference, Found found) {
  if (SharedEvent event = cache_.find(reference)) return found(std::move(event), {});
  const auto [place, first] = waiting_.try_emplace(reference);
  (first ? place->second.before : place->second.after).push_back(std::move(found));
  if (first) look_up(reference);
}

void EventFinder::look_up(const std::string& reference) {
  find_id(reference, [this, reference](std::optional<api::EventId> id, const client::Reply& reply) {
    if (id) return load(reference, *id);
    finish(reference, nullptr, reply);
  });
}

void EventFinder::load(const std::string& reference, api::EventId id) {
  backend_.submit({id, api::ReadManifest{}}, [this, reference, id](client::Reply&& reply) {
    const auto* packed = reply.get<api::PackedManifest>();
    if (packed == nullptr) return finish(reference, nullptr, reply);
    auto event = std::make_shared<SharedEvent>();
    loop_.offload(
        [this, reference, id, event, bytes = packed->bytes] {
          if ((*event = cache_.find(reference))) return;
          auto manifest = api::unpack(bytes);
          TESSERA_CHECK(manifest);  // The replicas unpacked it to create the event.
          *event = cache_.insert(
              reference, std::make_shared<const Event>(id, api::SeatIndex(std::move(*manifest))));
        },
        [this, reference, event] { finish(reference, *event, {}); });
  });
}

void EventFinder::finish(const std::string& reference, const SharedEvent& event,
                         const client::Reply& reply) {
  const Waiters waiters = std::move(waiting_.extract(reference).mapped());
  for (const Found& found : waiters.before) found(event, reply);
  if (waiters.after.empty()) return;
  // "No such event" may be older than a request that came during the read, so those ask again.
  if (reply.result) {
    waiting_[reference].before = waiters.after;
    return look_up(reference);
  }
  for (const Found& found : waiters.after) found(event, reply);
}

}  // namespace tessera::gateway
