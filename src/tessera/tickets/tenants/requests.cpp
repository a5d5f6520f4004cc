// Takes each command of the inventory to its rules.
#include "tessera/tickets/inventory/corrections.h"
#include "tessera/tickets/inventory/reads.h"
#include "tessera/tickets/inventory/writes.h"
#include "tessera/tickets/tenants/group.h"

namespace tessera::tenants {

using api::Result;
using api::Status;

template <class T>
Status Group::admit(const Request& request) const {
  if (request.kind != api::kKindOf<T>) return Status::kInvalid;
  if (api::OperatorCommand<T> && !request.from_operator) return Status::kForbidden;
  if (api::CatalogueCommand<T> != (request.scope == api::kCatalogue)) return Status::kInvalid;
  if (api::CatalogueCommand<T> && id_ != 0) return Status::kInvalid;
  return Status::kOk;
}

template <class T>
Result Group::run(Turn& turn, T& command, const Request& request, UnixMs now) {
  leap_if_restored();
  if constexpr (std::same_as<T, api::ReserveEvent>) {
    return catalogue_.reserve(command, request.format, own_.leapt_serial, now);
  } else if constexpr (api::CatalogueCommand<T>) {
    return catalogue_.run(command);
  } else if constexpr (std::same_as<T, api::CreateEvent>) {
    return create(turn, request, command.packed_manifest, now);
  } else {
    inventory::Event* const event = turn.seats();
    if constexpr (std::same_as<T, api::Archive>) {
      if (event == nullptr && command.listed && !api::is_group_scope(request.scope)) {
        turn.archive();
        return Status::kOk;
      }
    }
    if (event == nullptr) return Status::kUnknownEvent;
    if constexpr (std::same_as<T, api::Archive>) {
      const Status status = check_archive(*event, quirk::as_meant(command, request.format), now);
      if (status == Status::kOk) turn.archive();
      return status;
    } else if constexpr (api::OperatorCommand<T>) {
      turn.reset_alarm();  // The hold time may become shorter.
      return inventory::Correction(*event, request.format, now).run(command);
    } else {
      return inventory::Write(*event, turn.cipher(), request, now).run(command);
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
  if ((api::group_of(id) != id_ && known == nullptr && !inherited) || api::is_group_scope(id))
    return Status::kInvalid;
  std::shared_ptr<const inventory::Layout> layout = turn.layouts().get(packed_manifest);
  if (!layout || (quirk::kOnlyPlainManifests.in(request.format) && !layout->is_plain))
    return Status::kInvalid;
  if (known != nullptr)
    return layout->repeats(known->first_layout(), request.format) ? Status::kOk
                                                                  : Status::kEventExists;
  note_created(turn.create(std::move(layout)), request.format, now);
  return Status::kOk;
}

Result Group::decide(Turn& turn, const Request& request, UnixMs now) {
  api::Command command;
  if (!parse(request, command)) return Status::kInvalid;
  const auto decide_on = [&]<class T>(T& parsed) -> Result {
    if constexpr (api::ReadCommand<T> || api::PlacementCommand<T>) {
      return Status::kInvalid;
    } else {
      const Status status = admit<T>(request);
      return status == Status::kOk ? run(turn, parsed, request, now) : status;
    }
  };
  return std::visit(decide_on, command);
}

void Group::read(const Show* show, const Request& request, Stamp stamp, AnswerSink& sink) {
  const inventory::Reply reply{stamp, sink, tenants_.answer_buffer()};
  if (show != nullptr && show->archived()) return reply.now(Status::kEventArchived);
  api::Command command;
  if (!parse(request, command)) return reply.now(Status::kInvalid);
  const auto answer = [&]<class T>(const T& parsed) {
    if constexpr (!api::ReadCommand<T> || api::PlacementCommand<T>) {
      reply.now(Status::kInvalid);
    } else if (const Status status = admit<T>(request); status != Status::kOk) {
      reply.now(status);
    } else if constexpr (api::CatalogueCommand<T>) {
      reply.now(catalogue_.run(parsed));
    } else if (show == nullptr || show->seats() == nullptr) {
      reply.now(Status::kUnknownEvent);
    } else {
      if constexpr (std::same_as<T, api::ReadChanges>) {
        if (parsed.limit > 0 && has_lost(*show->seats(), parsed.after))
          return reply.now(Status::kCursorTooOld);
      }
      inventory::Read(*show->seats(), tenants_.cipher(), reply).run(parsed);
    }
  };
  std::visit(answer, command);
}

}  // namespace tessera::tenants
