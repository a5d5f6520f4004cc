#include "tessera/tickets/service/ticket_service.h"

#include "tessera/base/codec.h"
#include "tessera/compat/api/previous_commands.h"
#include "tessera/tickets/api/result.h"
#include "tessera/tickets/inventory/catalogue.h"
#include "tessera/tickets/inventory/inventory.h"
#include "tessera/tickets/moves/custody.h"
#include "tessera/tickets/results/results.h"
#include "tessera/tickets/service/key_check.h"

namespace tessera::service {
namespace {

// Whether it may lead to a number being given out, here or where it moves an event. What a cluster
// does by itself must not, since a spare may idle for long.
bool puts_spare_to_use(const Request& request) {
  if (request.format < 3) return !api::is_group_scope(request.scope);
  const auto command = decode<api::Command>(request.command);
  if (!command || (api::is_operator_only(*command) && !request.from_operator)) return false;
  if (const auto* move = std::get_if<api::MoveEvent>(&*command)) return !move->only_from;
  if (const auto* set = std::get_if<api::SetGroupState>(&*command))
    return set->state != api::GroupState::kOpen;
  return std::visit([]<class T>(const T&) { return !api::PlacementCommand<T>; }, *command);
}

bool retires_an_event(const Request& request) {
  const auto command = decode<api::Command>(request.command);
  return command && std::holds_alternative<api::RetireEvent>(*command);
}

}  // namespace

// Everything that an install replaces.
struct TicketService::Parts {
  Parts(const std::shared_ptr<state::Backend>& backend, GroupId group, ByteView secret,
        ForEach for_each)
      : store(backend),
        inventory(store, group, secret, for_each),
        results(store, encode(api::Result{api::Status::kIdReused}), secret, {}, for_each),
        custody(store, inventory, results, group, secret),
        key(fingerprint_of(secret)) {
    check_key(store, inventory, secret);
    // Format 1 kept the time only in replication's record, which began like this.
    Index index{};
    Term term{};
    UnixMs time = 0;
    const Bytes meta = backend->meta().value_or(Bytes());
    if (Reader(meta).get(index, term, time)) inventory.assume_time(time);
  }

  // It lasts until the next call.
  const Request& as_read(const Request& logged) {
    if (logged.format < kLogFormat) [[unlikely]]
      return before_switch = api::previous::as_read(logged);
    return logged;
  }

  state::Store store;
  inventory::Inventory inventory;
  results::Results results;
  moves::Custody custody;
  Checksum key;
  // A restart or an install may have cut the wiping of the log short, or have come before it.
  bool erased = inventory.has_erased() || !custody.holdings().residences.all().empty() ||
                inventory.catalogue().has_retired();
  bool catalogue_has_payloads = true;  // In the log. A rename leaves one there.
  uint64_t shreddings = 0;
  Bytes result;  // Kept for its memory.
  Request before_switch;
  Index index{};
  api::EventId written = api::kCatalogue;  // By this entry's last write.
};

TicketService::TicketService(std::shared_ptr<state::Backend> backend, GroupId group,
                             ByteView secret, ForEach for_each)
    : backend_(std::move(backend)),
      group_(group),
      secret_(copy_of(secret)),
      for_each_(for_each),
      parts_(std::make_unique<Parts>(backend_, group_, secret_, for_each_)) {}

TicketService::~TicketService() = default;

void TicketService::begin_entry(const EntryStart& entry) {
  const auto [index, time, stepped, format] = entry;
  parts_->index = index;
  parts_->written = api::kCatalogue;
  if (index == Index{1}) [[unlikely]]
    parts_->custody.on_founded(format);
  parts_->inventory.raise_format(entry.format);
  parts_->custody.pass_time(entry);
  parts_->results.begin_entry(time);
}

void TicketService::expect(std::span<const Request> requests) {
  parts_->results.expect(requests);
  parts_->inventory.expect(requests);
  parts_->custody.count(requests);
}

void TicketService::write(const Request& logged, Stamp stamp, AnswerSink& sink) {
  Parts& parts = *parts_;
  const Request& request = parts.as_read(logged);
  parts.result.clear();
  parts.written = request.scope;
  stamp.position += parts.inventory.position_lead();
  if (parts.inventory.is_spare() && puts_spare_to_use(request)) [[unlikely]] {
    parts.inventory.begin_selling(parts.custody.holdings().residences.in_transit(), request.format);
  }
  // The first four answers are not stored.
  if (!parts.custody.serves(request.scope, stamp, request.format) && request.format > 1) {
    // This group will not hear if the payload is erased, or its event archived.
    parts.erased |= request.payload_size > 0;
    if (!TESSERA_PLANTED("elsewhere_stored")) {
      return sink.answer(stamp, encode(api::Result{parts.custody.whereabouts(request.scope)}));
    }
    return parts.results.apply(request, stamp, sink, [&] {
      return ByteView(parts.result = encode(api::Result{parts.custody.whereabouts(request.scope)}));
    });
  }
  // The event's results went with it, so this goes for old IDs too, the archive's own included.
  if (parts.inventory.is_archived(request.scope)) {
    parts.erased |= request.payload_size > 0;
    return sink.answer(stamp, encode(api::Result{api::Status::kEventArchived}));
  }
  // Whatever its ID has, so that it neither takes an operator's key nor reads that one's result.
  if (!request.from_operator && api::is_operators_tag(api::tag_of(request.command)) &&
      request.format >= 3) [[unlikely]] {
    parts.erased |= request.payload_size > 0;
    return sink.answer(stamp, encode(api::Result{api::Status::kForbidden}));
  }
  if (moves::Custody::is_step(request))
    return sink.answer(stamp, encode(parts.custody.write(request, stamp)));

  bool sold = false;
  parts.results.apply(logged, stamp, sink, [&] {
    if (parts.custody.bars(request)) [[unlikely]] {
      parts.result = encode(api::Result{api::Status::kGroupClosed});
    } else if (moves::Custody::claims(request)) [[unlikely]] {
      parts.result = encode(parts.custody.write(request, stamp));
    } else {
      sold = parts.inventory.write(request, stamp, parts.result);
    }
    return ByteView(parts.result);
  });
  // A purchase that made no order, under whatever ID, may have logged an erased payload again.
  if (!request.payload.empty() && !sold) {
    parts.erased |= parts.inventory.has_erased(request.scope);
  }
  if (request.from_operator && request.scope == api::kCatalogue) [[unlikely]] {
    parts.catalogue_has_payloads |= request.payload_size > 0;
    if (retires_an_event(request))
      parts.erased |= std::exchange(parts.catalogue_has_payloads, false);
  }
  // Only an operator can have archived it, which spares all other requests this look-up.
  if (request.from_operator && parts.inventory.is_archived(request.scope)) {
    parts.results.forget_event(request.scope);
    parts.custody.on_archived(request.scope);
  }
}

void TicketService::read(const Request& logged, Stamp stamp, AnswerSink& sink) {
  const Request& request = parts_->as_read(logged);
  moves::Custody& custody = parts_->custody;
  // A backup finds the log's own index by a read of the group.
  if (!api::is_group_scope(request.scope)) stamp.position += parts_->inventory.position_lead();
  if (!custody.serves(request.scope, stamp) && request.format > 1) {
    sink.answer(stamp, encode(api::Result{custody.whereabouts(request.scope)}));
  } else if (moves::Custody::claims(request)) {
    custody.read(request, stamp, sink);
  } else {
    parts_->inventory.read(request, stamp, sink);
  }
}

Checksum TicketService::sample_state() {
  // The seats of a large event take some microseconds.
  constexpr uint64_t kEntriesPerLookAtSeats = 16;
  // With the key, so that a replica which starts empty under another differs at its first entry.
  const Checksum outcomes{parts_->results.digest().value + parts_->key.value};
  if (number(parts_->index) % kEntriesPerLookAtSeats != 0) return outcomes;
  return {outcomes.value + parts_->inventory.digest_of_seats(parts_->written).value};
}

bool TicketService::awaits_time() { return parts_->inventory.has_live_holds(); }

bool TicketService::take_erasures() {
  Parts& parts = *parts_;
  parts.store.tidy();
  const uint64_t before = std::exchange(parts.shreddings, parts.store.shreddings());
  parts.erased |= parts.custody.take_strays();
  return std::exchange(parts.erased, false) || parts.shreddings != before;
}

state::CheckpointJob TicketService::freeze(Bytes meta) {
  parts_->inventory.save();
  parts_->custody.on_checkpoint();
  return parts_->store.freeze(std::move(meta), parts_->results.freeze());
}

bool TicketService::install(const Snapshot& snapshot) {
  if (!backend_->install(snapshot)) return false;
  parts_ = nullptr;  // First, so that the two states are never in memory together.
  parts_ = std::make_unique<Parts>(backend_, group_, secret_, for_each_);
  return true;
}

moves::Custody& TicketService::custody() { return parts_->custody; }

uint64_t TicketService::note_restore(UnixMs now, uint64_t newest_event) {
  const uint64_t own_lead = parts_->inventory.position_lead() / position_of(Index{1}, 0);
  parts_->inventory.note_restore(now, newest_event);
  return own_lead + parts_->custody.note_restore();
}

uint64_t TicketService::newest_event() const { return parts_->inventory.newest_event(); }

Checksum TicketService::state_digest() {
  return checksum_of(encode(parts_->inventory.digest(), parts_->results.digest(),
                            parts_->custody.holdings().residences.digest()));
}

}  // namespace tessera::service
