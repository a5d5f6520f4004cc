// Takes each command of the inventory to its rules.
#include "tessera/tickets/inventory/corrections.h"
#include "tessera/tickets/inventory/list_rules.h"
#include "tessera/tickets/inventory/list_view.h"
#include "tessera/tickets/inventory/order_feed.h"
#include "tessera/tickets/inventory/reads.h"
#include "tessera/tickets/inventory/tied_writes.h"
#include "tessera/tickets/tenants/group.h"
#include "tessera/tickets/tenants/parse.h"

namespace tessera::tenants {

using api::Result;
using api::Status;

namespace {

template <class T>
concept OwnWrite = !api::ReadCommand<T> && !api::PlacementCommand<T>;
template <class T>
concept OwnRead = api::ReadCommand<T> && !api::PlacementCommand<T>;

// Null unless it is what a series is created with.
std::shared_ptr<const inventory::Layout> series_layout(ByteView packed_manifest) {
  const std::optional<api::Manifest> manifest = api::unpack(packed_manifest, kKiB);
  if (!manifest || !validate_series(*manifest).empty()) return nullptr;
  return std::make_shared<const inventory::Layout>(*manifest, packed_manifest);
}

// Calls `use` with the rules for what may reach the event's neighbours.
template <class Use>
[[gnu::noinline]] auto with_neighbours(Turn& turn, const Request& request, UnixMs now, Use use) {
  const auto neighbours = [&turn](api::EventId event) { return turn.neighbour(event); };
  return use(inventory::TiedWrite(*turn.seats(), neighbours, turn.cipher(), request, now));
}

Result archive_event(Turn& turn, const api::Archive& command, const Request& request, UnixMs now) {
  if (api::is_series(request.scope) && turn.tenant().events().size() > 1) return Status::kDatesLive;
  const Status status = check_archive(*turn.seats(), quirk::as_meant(command, request.format), now);
  if (status != Status::kOk) return status;
  if (const auto unread = awaited_consumer(*turn.seats(), command)) return *unread;
  with_neighbours(turn, request, now, [](inventory::TiedWrite rules) { rules.release_packages(); });
  turn.archive();
  return status;
}

// Only a live series takes its archived dates along when its group retires.
bool may_archive_uncreated(const Turn& turn, const Request& request) {
  if (api::is_date(request.scope) && !quirk::kNoSeries.in(request.format))
    return turn.tenant().show(api::tenant_of(request.scope)).seats() != nullptr;
  return !api::is_group_scope(request.scope);
}

void read_archived(state::Store& store, const Request& request, const inventory::Reply& reply) {
  const auto even_archived = [](const api::ReadManifest& read) { return read.even_archived; };
  if (!with_command(request, even_archived, [] { return false; }) || !api::is_date(request.scope))
    return reply.now(Status::kEventArchived);
  reply.later([view = store.view(), date = request.scope] {
    const Bytes labels = view->get(inventory::labels_key(date)).value_or(Bytes());
    return labels.size() < kMaxResultBytes ? decode<Result>(labels).value_or(Status::kEventArchived)
                                           : Status::kEventArchived;
  });
}

template <class T>
bool is_tied(const T& command, const inventory::Event& event) {
  if constexpr (requires { command.replaces; }) {
    return command.replaces != api::OrderRef{};
  } else {
    return event.state().has_ties();
  }
}

template <class T>
Result sell(Turn& turn, T& command, const Request& request, UnixMs now) {
  const auto reaching = [&command](auto rules) { return rules.run(command); };
  if constexpr (!requires(inventory::Write alone) { alone.run(command); }) {
    return with_neighbours(turn, request, now, reaching);
  } else {
    if (is_tied(command, *turn.seats())) [[unlikely]]
      return with_neighbours(turn, request, now, reaching);
    return inventory::Write(*turn.seats(), turn.cipher(), request, now).run(command);
  }
}

template <class T>
Result operate(Turn& turn, T& command, const Request& request, UnixMs now) {
  inventory::Event& event = *turn.seats();
  turn.reset_alarm();  // A thaw, or a shorter hold time, may bring the next expiry nearer.
  if (event.list() != nullptr) inventory::ListRules(event, turn.cipher(), now).expect_correction();
  if constexpr (std::same_as<T, api::Resume>) {
    // This has the dates tended afterwards, whose waiting lists go on with the series.
    if (api::is_series(event.id()) && event.state().series() != nullptr) {
      for (const auto& [number, date] : event.state().series()->events)
        std::ignore = turn.neighbour(date->id());
    }
  }
  if constexpr (requires(inventory::Correction rules) { rules.run(command); }) {
    return inventory::Correction(event, request.format, now).run(command);
  } else {
    return sell(turn, command, request, now);
  }
}

}  // namespace

template <class T>
Status Group::admit(const Request& request) const {
  if (request.kind != api::kKindOf<T>) return Status::kInvalid;
  if (api::OperatorCommand<T> && !request.from_operator) return Status::kForbidden;
  if (api::OneOf<T, api::ReadFeed, api::ReadLags>)
    return request.scope == api::group_scope(id_) ? Status::kOk : Status::kInvalid;
  if (std::same_as<T, api::Acknowledge>) return Status::kOk;  // The catalogue has a record too.
  if (api::CatalogueCommand<T> != (request.scope == api::kCatalogue)) return Status::kInvalid;
  if (api::CatalogueCommand<T> && id_ != 0) return Status::kInvalid;
  return Status::kOk;
}

template <class T>
Result Group::run(Turn& turn, T& command, const Request& request, UnixMs now) {
  leap_if_restored();
  if constexpr (std::same_as<T, api::ReserveEvent>) {
    return catalogue_.reserve(command, request.format, own_.leapt_serial, now);
  } else if constexpr (std::same_as<T, api::AddConsumer>) {
    return consumers_.add(command.name, now);
  } else if constexpr (std::same_as<T, api::DropConsumer>) {
    return consumers_.drop(command.name);
  } else if constexpr (std::same_as<T, api::Acknowledge>) {
    if (request.scope == api::kCatalogue) return consumers_.acknowledge(command, last_restore());
    return turn.seats() != nullptr ? acknowledge(*turn.seats(), command) : Status::kUnknownEvent;
  } else if constexpr (api::CatalogueCommand<T>) {
    return catalogue_.run(command);
  } else if constexpr (std::same_as<T, api::CreateEvent>) {
    return create(turn, request, command.packed_manifest, now);
  } else {
    inventory::Event* const event = turn.seats();
    if constexpr (std::same_as<T, api::Archive>) {
      if (event == nullptr && command.listed && may_archive_uncreated(turn, request)) {
        turn.archive();
        return Status::kOk;
      }
    }
    if (event == nullptr) return Status::kUnknownEvent;
    if constexpr (std::same_as<T, api::Archive>) {
      return archive_event(turn, command, request, now);
    } else if constexpr (api::ListCommand<T>) {
      return inventory::ListRules(*event, turn.cipher(), now).run(command);
    } else if constexpr (api::OperatorCommand<T>) {
      return operate(turn, command, request, now);
    } else {
      return sell(turn, command, request, now);
    }
  }
}

Status Group::create(Turn& turn, const Request& request, ByteView packed_manifest,
                     UnixMs now) const {
  const api::EventId id = request.scope;
  const inventory::Event* const known = turn.seats();
  // A repeat may come after the event has moved here, and a first try after its group has retired.
  const bool inherited =
      !quirk::kHeirCreatesNothing.in(request.format) && catalogue_.has_moved_to(id, id_);
  const bool knows_series = !quirk::kNoSeries.in(request.format);
  const inventory::Event* series = nullptr;
  if (knows_series && api::is_date(id)) {
    series = turn.tenant().show(api::tenant_of(id)).seats();
    if (series == nullptr) return Status::kUnknownEvent;
  } else if ((api::group_of(id) != id_ && known == nullptr && !inherited) ||
             api::is_group_scope(id)) {
    return Status::kInvalid;
  }
  std::shared_ptr<const inventory::Layout> layout = knows_series && api::is_series(id)
                                                        ? series_layout(packed_manifest)
                                                        : turn.layouts().get(packed_manifest);
  if (!layout || (quirk::kOnlyPlainManifests.in(request.format) && !layout->is_plain))
    return Status::kInvalid;
  if (known != nullptr)
    return layout->repeats(known->first_layout(), request.format) ? Status::kOk
                                                                  : Status::kEventExists;
  // A package adds its dates' prices. Decimals that are only assumed could be amended later.
  if (series != nullptr && layout->decimals != series->first_layout().decimals)
    return Status::kInvalid;
  note_created(turn.create(std::move(layout)), request.format, now);
  if (series != nullptr && series->state().frozen()) turn.seats()->set_frozen(true, now);
  return Status::kOk;
}

template <class T>
Result Group::decide_on(Turn& turn, T& command, const Request& request, UnixMs now) {
  const Status status = admit<T>(request);
  return status == Status::kOk ? run(turn, command, request, now) : status;
}

[[gnu::noinline]] Result Group::decode_and_decide(Turn& turn, const Request& request, UnixMs now) {
  const auto use = [&]<OwnWrite T>(T& parsed) { return decide_on(turn, parsed, request, now); };
  return with_command(request, use, []() -> Result { return Status::kInvalid; });
}

Result Group::decide(Turn& turn, const Request& request, UnixMs now) {
  const auto from = [&]<class Pointer>(Pointer foreseen) -> Result {
    if constexpr (std::is_pointer_v<Pointer>) {
      return decide_on(turn, *foreseen, request, now);
    } else {
      return decode_and_decide(turn, request, now);
    }
  };
  return std::visit(from, turn.command());
}

Result Group::read_feed(const api::ReadFeed& command, Stamp stamp) const {
  if (command.limit == 0) return Status::kInvalid;
  api::FeedPage page{{command.consumer}};
  if (consumers_.lacks(command.consumer, last_restore())) {
    api::FeedRecord& restore = page.records.emplace_back();
    restore.id = last_restore();
    restore.kind = api::RecordKind::kRestored;
    page.receipt.last.push_back({api::kCatalogue, restore.id});
  }
  fill_page(page, tenants_, std::min(command.limit, api::kMaxItemsPerPage),
            checksum_of(encode(stamp.position)).value);
  return page;
}

Result Group::read_lags(const api::ReadLags& command) const {
  if (command.consumers.size() > api::kMaxConsumers) return Status::kInvalid;
  api::ConsumerList list{command.consumers};
  for (const api::Consumer& consumer : command.consumers) {
    api::Lag& lag = list.lags.emplace_back(lag_of(consumer, tenants_));
    if (consumers_.lacks(consumer, last_restore())) ++lag.records;
  }
  return list;
}

void Group::read(const Show* show, const Request& request, Stamp stamp, AnswerSink& sink) {
  const inventory::Reply reply{stamp, sink, tenants_.answer_buffer()};
  if (show != nullptr && show->archived()) return read_archived(store_, request, reply);
  const auto answer = [&]<OwnRead T>(const T& parsed) {
    if (const Status status = admit<T>(request); status != Status::kOk) return reply.now(status);
    if constexpr (std::same_as<T, api::ListConsumers>) {
      reply.now(consumers_.list(catalogue_.roster()));
    } else if constexpr (std::same_as<T, api::ReadFeed>) {
      reply.now(read_feed(parsed, stamp));
    } else if constexpr (std::same_as<T, api::ReadLags>) {
      reply.now(read_lags(parsed));
    } else if constexpr (api::CatalogueCommand<T>) {
      reply.now(catalogue_.run(parsed));
    } else if (show == nullptr || show->seats() == nullptr) {
      reply.now(Status::kUnknownEvent);
    } else if constexpr (api::ListCommand<T>) {
      reply.now(inventory::ListView(*show->seats(), tenants_.cipher(), stamp.time).run(parsed));
    } else {
      if constexpr (std::same_as<T, api::ReadChanges>) {
        if (parsed.limit > 0 && has_lost(*show->seats(), parsed.after))
          return reply.now(Status::kCursorTooOld);
      }
      inventory::Read(*show->seats(), tenants_.cipher(), reply).run(parsed);
    }
  };
  with_command(request, answer, [&] { reply.now(Status::kInvalid); });
}

}  // namespace tessera::tenants
