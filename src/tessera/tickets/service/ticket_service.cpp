#include "tessera/tickets/service/ticket_service.h"

#include "tessera/base/codec.h"
#include "tessera/compat/api/previous_commands.h"
#include "tessera/compat/service/format_1.h"
#include "tessera/tickets/moves/custody.h"
#include "tessera/tickets/service/erasures.h"
#include "tessera/tickets/service/key_check.h"

namespace tessera::service {
namespace {

// A backup finds the log's own index by locating the group itself.
bool asks_for_index(const Request& request) {
  if (!api::is_group_scope(request.scope)) return false;
  const auto command = decode<api::Command>(request.command);
  return command && std::holds_alternative<api::Locate>(*command);
}

class Unheeded final : public AnswerSink {
  void answer(Stamp /*stamp*/, ByteView /*result*/) override {}
  void defer(LateAnswer /*late*/) override {}
};

}  // namespace

// Everything that an install replaces.
struct TicketService::Parts {
  Parts(const std::shared_ptr<state::Backend>& backend, GroupId id, ByteView secret,
        ForEach for_each)
      : store(backend),
        group(store, id, secret, for_each),
        custody(store, group, secret),
        key(fingerprint_of(secret)) {
    check_key(store, group.tenants(), secret);
    format_1::recover_time(backend->meta().value_or(Bytes()), group);
  }

  // It lasts until the next call.
  const Request& as_read(const Request& logged) {
    if (logged.format < kLogFormat) [[unlikely]]
      return before_switch = api::previous::as_read(logged);
    return logged;
  }

  state::Store store;
  tenants::Group group;
  moves::Custody custody;
  Checksum key;
  // A restart or an install may have cut the wiping of the log short, or have come before it.
  Erasures erasures{group.tenants().has_erased() || !group.tenants().records().empty() ||
                    group.catalogue().has_retired()};
  uint64_t shreddings = 0;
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
  parts_->index = entry.index;
  parts_->written = api::kCatalogue;
  if (entry.index == Index{1}) [[unlikely]]
    parts_->custody.on_founded(entry.format);
  parts_->group.raise_format(entry.format);
  parts_->custody.pass_time(entry);
}

void TicketService::expect(std::span<const Request> requests) {
  parts_->group.tenants().expect(requests);
  parts_->custody.count(requests);
}

void TicketService::write(const Request& logged, Stamp stamp, AnswerSink& sink) {
  const std::optional<Bytes> stand_in = parts_->custody.stand_in(logged);
  Unheeded unheeded;
  apply(logged, stamp, stand_in ? unheeded : sink);
  if (stand_in) sink.answer(stamp, *stand_in);
}

void TicketService::apply(const Request& logged, Stamp stamp, AnswerSink& sink) {
  Parts& parts = *parts_;
  const Request& request = parts.as_read(logged);
  parts.written = request.scope;
  stamp.position += parts.group.position_lead();
  parts.group.note_write(request);

  tenants::Foreseen* const foreseen = parts.group.tenants().take_foreseen(logged);
  tenants::Tenant& tenant =
      foreseen != nullptr ? *foreseen->tenant : parts.group.tenants().of(request.scope);
  const Erasures::Watch watch(request, tenant);
  const std::optional<Bytes> unstored = parts.custody.intercept(tenant, request, stamp);
  const auto decide = [&](tenants::Turn& turn) {
    return parts.custody.decide(turn, request, stamp);
  };
  if (!unstored) {
    tenant.apply(logged, stamp, sink, decide, foreseen);
  } else if (tenants::Chore awaited = parts.custody.take_awaited()) {
    sink.defer([awaited = std::move(awaited), answer = Answer{stamp, *unstored}] {
      awaited();
      return answer;
    });
  } else {
    sink.answer(stamp, *unstored);
  }
  parts.erasures.note(watch, /*taken=*/!unstored);
}

void TicketService::read(const Request& logged, Stamp stamp, AnswerSink& sink) {
  if (const auto stand_in = parts_->custody.stand_in(logged)) return sink.answer(stamp, *stand_in);
  if (const Position lead = parts_->group.position_lead(); lead > 0 && !asks_for_index(logged))
    stamp.position += lead;
  parts_->custody.read(parts_->as_read(logged), stamp, sink);
}

Checksum TicketService::sample_state() {
  // The seats of a large event take some microseconds.
  constexpr uint64_t kEntriesPerLookAtSeats = 16;
  const tenants::Tenants& tenants = parts_->group.tenants();
  // With the key, so that a replica which starts empty under another differs at its first entry.
  const Checksum outcomes{tenants.digest_of_results().value + parts_->key.value};
  if (number(parts_->index) % kEntriesPerLookAtSeats != 0) return outcomes;
  const inventory::Event* event = tenants.seats_of(parts_->written);
  return {outcomes.value + (event != nullptr ? event->digest_of_seats().value : 0)};
}

std::optional<UnixMs> TicketService::awaits_time() {
  if (!parts_->group.ages_holds()) return std::nullopt;
  return parts_->group.tenants().rounds_due_by();
}

bool TicketService::wants_steps() { return parts_->group.needs_gaps_returned(); }

bool TicketService::take_erasures() {
  Parts& parts = *parts_;
  parts.store.tidy();
  const uint64_t before = std::exchange(parts.shreddings, parts.store.shreddings());
  const bool strays = parts.custody.take_strays();
  return parts.erasures.take() || strays || parts.shreddings != before;
}

state::CheckpointJob TicketService::freeze(Bytes meta) {
  parts_->custody.on_checkpoint();
  return parts_->store.freeze(std::move(meta), parts_->group.save());
}

bool TicketService::install(const Snapshot& snapshot) {
  if (!backend_->install(snapshot)) return false;
  parts_ = nullptr;  // First, so that the two states are never in memory together.
  parts_ = std::make_unique<Parts>(backend_, group_, secret_, for_each_);
  if (awaits_receipt_) parts_->custody.await_receipt();
  return true;
}

void TicketService::await_receipt() {
  awaits_receipt_ = true;
  parts_->custody.await_receipt();
}

moves::Custody& TicketService::custody() { return parts_->custody; }

uint64_t TicketService::note_restore(UnixMs clock, uint64_t newest_event) {
  const uint64_t own_lead = parts_->group.position_lead() / position_of(Index{1}, 0);
  parts_->group.note_restore(clock, newest_event);
  return own_lead + parts_->custody.note_restore();
}

void TicketService::note_loss(Generation generation, Index last, UnixMs clock, GroupId groups) {
  parts_->custody.note_loss(generation, last, clock, groups);
}

uint64_t TicketService::newest_event() const { return parts_->group.catalogue().newest(); }

bool TicketService::gap_takes_lost_cursor() const { return parts_->group.gap_takes_lost_cursor(); }

Checksum TicketService::state_digest() {
  const tenants::Tenants& tenants = parts_->group.tenants();
  const Checksum of_moves{parts_->custody.holdings().standing.digest().value +
                          parts_->custody.holdings().losses.digest().value +
                          tenants.digest_of_records().value};
  return checksum_of(encode(parts_->group.digest(), tenants.digest_of_results(), of_moves));
}

}  // namespace tessera::service
