#include "tessera/frontends/gateway/events.h"

#include "tessera/tickets/json/manifest.h"
#include "tessera/tickets/json/results.h"
#include "tessera/tickets/json/scalars.h"

namespace tessera::gateway {
namespace {

// So that events without seats are bounded too.
constexpr size_t kSeatsPerEntry = 100;

// As the client gives for an answer that it cannot decode.
client::Reply unreadable() { return {.cause = client::Cause::kAnswered}; }

// The catalogue's scope is no event, so its ID is looked up as a name, in vain.
std::optional<Named> as_id(const std::string& reference) {
  const auto id = json::parse_event(reference);
  return id && *id != api::kCatalogue ? std::optional(Named{*id}) : std::nullopt;
}

size_t share_of(const Event& event) {
  return (event.index.seat_count() + kSeatsPerEntry) * EventCache::kBytesPerSeat;
}

size_t excess_of(const Event& event) {
  return event.bytes - std::min(event.bytes, share_of(event));
}

// No less than manifest_text() takes, unless labels need escapes.
size_t text_bytes_of(const api::Manifest& manifest) {
  constexpr size_t kPerRow = std::string_view(R"({"label":"","tier":"","seats":[]},)").size();
  size_t bytes = 0;
  for (const api::Section& section : manifest.sections) {
    for (const api::Row& row : section.rows) {
      bytes += kPerRow + row.label.size() + manifest.tiers[row.tier].name.size();
      for (const std::string& seat : row.seats) bytes += seat.size() + 3;
    }
  }
  return bytes;
}

// Null if it cannot be read, or memory is short.
SharedEvent unpack_event(api::EventId id, const api::PackedManifest& packed) try {
  return std::make_shared<const Event>(id, index_of(packed));
} catch (const std::exception&) {
  return nullptr;
}

}  // namespace

Event::Event(api::EventId id, api::SeatIndex labels)
    : id(id), index(std::move(labels)), bytes(index.bytes() + text_bytes_of(index.manifest())) {}

http::SharedText Event::manifest_text(http::Room& room) const {
  const std::lock_guard lock(text_mutex_);
  if (http::SharedText lent = lent_text_.lock()) return lent;
  if (!text_) {
    json::Writer manifest;
    json::write_manifest(manifest, index.manifest());
    text_ = http::share(std::string(manifest.finish("}\n")));
  }
  const auto loan = std::make_shared<std::pair<http::SharedText, http::Claim>>(text_, &room);
  if (!loan->second.grow_to(text_->size())) return nullptr;
  http::SharedText lent(loan, text_.get());
  lent_text_ = lent;
  return lent;
}

SharedEvent EventCache::find(api::EventId id) {
  const std::lock_guard lock(mutex_);
  const auto found = by_id_.find(id);
  if (found == by_id_.end()) return nullptr;
  entries_.splice(entries_.begin(), entries_, found->second);
  return *found->second;
}

void EventCache::erase(Entries::iterator entry) {
  shares_ -= share_of(**entry);
  excess_ -= excess_of(**entry);
  by_id_.erase((*entry)->id);
  entries_.erase(entry);
}

SharedEvent EventCache::insert(SharedEvent event) {
  SharedEvent replaced;  // Freeing it takes milliseconds, and must not hold the lock.
  const std::lock_guard lock(mutex_);
  if (const auto found = by_id_.find(event->id); found != by_id_.end()) {
    replaced = *found->second;
    if (replaced->index.revision() >= event->index.revision()) return replaced;
    erase(found->second);
  }
  by_id_[event->id] = entries_.insert(entries_.begin(), event);
  shares_ += share_of(*event);
  excess_ += excess_of(*event);
  for (auto at = std::prev(entries_.end()); at != entries_.begin();) {
    const bool full = shares_ + excess_ > max_bytes_;
    if (!full && excess_ <= kMaxExcessBytes) break;
    const auto oldest = at--;
    if (full || excess_of(**oldest) > 0) erase(oldest);
  }
  return event;
}

std::optional<Named> EventCache::find_name(const std::string& name) {
  const std::lock_guard lock(mutex_);
  const auto found = names_.find(name);
  return found == names_.end() ? std::nullopt : std::optional(found->second);
}

void EventCache::insert_name(const std::string& name, Named named) {
  const std::lock_guard lock(mutex_);
  if (names_.size() == kMaxNames) names_.clear();
  names_[name] = named;
}

std::optional<Named> EventFinder::recall(const std::string& reference) {
  const std::optional<Named> id = as_id(reference);
  return id ? id : cache_.find_name(reference);
}

void EventFinder::find_id(const std::string& reference, bool urgent, FoundId found) {
  if (const std::optional<Named> id = as_id(reference)) return found(id, {});
  backend_.submit({.command = api::FindEvent{reference}, .urgent = urgent},
                  [this, reference, found = std::move(found)](client::Reply&& reply) {
                    const auto* entry = reply.get<api::EventEntry>();
                    if (entry == nullptr) return found(std::nullopt, reply);
                    const Named named{entry->event, entry->name_reused};
                    cache_.insert_name(reference, named);
                    found(named, reply);
                  });
}

void EventFinder::find(api::EventId id, api::Revision least, Found found) {
  if (SharedEvent event = cache_.find(id); event && event->index.revision() >= least) {
    return found(std::move(event), {});
  }
  const auto [place, first] = waiting_.try_emplace(id);
  (first ? place->second.before : place->second.after).push_back({least, std::move(found)});
  if (first) load(id);
}

void EventFinder::find_labels(api::EventId id, api::Revision least, Found found) {
  find(id, least,
       [this, id, found = std::move(found)](SharedEvent event, const client::Reply& why) {
         const bool archived = api::is_date(id) && why.is(api::Status::kEventArchived);
         archived ? load_archived(id, found) : found(std::move(event), why);
       });
}

void EventFinder::load_archived(api::EventId id, Found found) {
  const client::Request request{.event = id, .command = api::ReadManifest{.even_archived = true}};
  backend_.submit(request, [this, id, found = std::move(found)](client::Reply&& reply) {
    const auto* packed = reply.get<api::PackedManifest>();
    if (packed == nullptr) return found(nullptr, reply.is(api::Status::kOk) ? unreadable() : reply);
    auto event = std::make_shared<SharedEvent>();
    loop_.offload([id, event, packed = *packed] { *event = unpack_event(id, packed); },
                  [event, found] { found(*event, *event ? client::Reply{} : unreadable()); },
                  http::Lane::kWide);
  });
}

void EventFinder::load(api::EventId id) {
  const SharedEvent known = cache_.find(id);
  const api::ReadManifest read{known ? std::optional(known->index.revision()) : std::nullopt};
  // Purchases may wait for it, and a thread has only one under way for an event.
  const client::Request request{.event = id, .command = read, .urgent = true};
  backend_.submit(request, [this, id, known](client::Reply&& reply) {
    const auto* packed = reply.get<api::PackedManifest>();
    if (packed == nullptr)
      return finish(id, nullptr, reply.is(api::Status::kOk) ? unreadable() : reply);
    const client::Reply read{.outcome = client::Outcome::kDone,
                             .cause = client::Cause::kAnswered,
                             .stamp = reply.stamp,
                             .result = api::PackedManifest{}};
    if (packed->bytes.empty()) return finish(id, known, read);
    auto event = std::make_shared<SharedEvent>();
    loop_.offload(
        [this, id, event, packed = *packed] {
          *event = cache_.find(id);
          // Not a later revision, which the read's stamp would belie.
          if (*event && (*event)->index.revision() == api::revision_after(packed.past_prices))
            return;
          *event = unpack_event(id, packed);
          if (!*event) return;
          const SharedEvent kept = cache_.insert(*event);
          if (kept->index.revision() == (*event)->index.revision()) *event = kept;
        },
        [this, id, event, read] { finish(id, *event, *event ? read : unreadable()); },
        http::Lane::kUrgent);
  });
}

void EventFinder::finish(api::EventId id, const SharedEvent& event, const client::Reply& reply) {
  const Waiters waiters = std::move(waiting_.extract(id).mapped());
  for (const Waiter& waiter : waiters.before) waiter.found(event, reply);
  std::vector<Waiter> again;
  // The answer may be older than a request that came during the read, so that one asks again.
  for (const Waiter& waiter : waiters.after) {
    const bool will_do = event ? event->index.revision() >= waiter.least : !reply.result;
    will_do ? waiter.found(event, reply) : again.push_back(waiter);
  }
  if (again.empty()) return;
  const auto [place, first] = waiting_.try_emplace(id);
  // If one of the callbacks has begun a read, that too was sent after they came.
  place->second.before.insert(place->second.before.end(), again.begin(), again.end());
  if (first) load(id);
}

}  // namespace tessera::gateway
