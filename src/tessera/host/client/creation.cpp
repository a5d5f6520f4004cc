// Creating an event: the catalogue reserves its name, and then its group takes its seats.
#include "tessera/compat/client/origins.h"
#include "tessera/compat/client/reservations.h"
#include "tessera/host/client/outcome.h"
#include "tessera/host/client/steps.h"

namespace tessera::client::steps {
namespace {

// A reservation's content has its sender's count of the groups, and the first try may have come
// from a host with any older or newer cluster file. The ID is used, so no other count takes effect.
void try_each_count(Submitter& client, const Request& request, Callback done) {
  client.submit(request, [&client, next = request, done = std::move(done)](Reply&& reply) mutable {
    if (!reply.is(api::Status::kIdReused) ||
        --std::get<api::ReserveEvent>(next.command).group_count == 0) {
      return done(std::move(reply));
    }
    try_each_count(client, next, std::move(done));
  });
}

}  // namespace

void reserve(Submitter& client, const PackedEvent& event, std::optional<RequestId> id,
             Callback done) {
  const Request first{.command = event.reserve, .id = id, .timeout = event.timeout};
  auto on_roster = [&client, request = first, done](Reply&& reply) mutable {
    const auto* info = reply.get<api::GroupInfo>();
    if (info == nullptr) {
      reply.id = request.id.value_or(RequestId{});
      return done(Operation(Operation::Tries::kKeyed).after_look_up(std::move(reply)));
    }
    GroupId& count = std::get<api::ReserveEvent>(request.command).group_count;
    count = std::max(count, info->roster.count);
    try_each_count(client, request, std::move(done));
  };
  client.submit(first, [&client, id, timeout = event.timeout, on_roster,
                        done = std::move(done)](Reply&& reply) {
    if (!reply.is(api::Status::kIdReused) || !id) return done(std::move(reply));
    client.submit({.command = api::ReadGroup{}, .timeout = timeout}, on_roster);
  });
}

void create(Submitter& client, PackedEvent packed, Callback done) {
  const auto event = std::make_shared<PackedEvent>(std::move(packed));
  auto on_reserved = [&client, event, on_created = as_the_first_try(client, *event),
                      done = std::move(done)](Reply&& reserved) {
    reserved.encoded = {};
    const auto* entry = reserved.get<api::EventEntry>();
    if (entry == nullptr) return done(std::move(reserved));
    const Callback finish = [reserved, done,
                             is_series = event->reserve.is_series](Reply&& reply) mutable {
      reply.encoded = {};
      reply.id = reserved.id;
      reserved.group = reply.group;
      // Each try judges this anew, so only the reservation's stamp is the same for a retry.
      if (reply.is(api::Status::kEventExists)) reply.stamp = reserved.stamp;
      // The name is on record, as after an earlier try.
      reply = Operation(Operation::Tries::kKeyed).after_write(std::move(reply));
      // The manifest is valid, so group 0 has switched and the series' group has not.
      if (is_series && reply.is(api::Status::kInvalid) && reply.cause == Cause::kAnswered) {
        reply.outcome = Outcome::kUnknown;
        reply.detail = "its name is reserved. Run `tessera upgrade finish`, and send this again";
      }
      done(std::move(reply.outcome == Outcome::kDone ? reserved : reply));
    };
    client.submit(
        {.event = entry->event, .command = std::move(event->create), .timeout = event->timeout},
        [created = entry->event, on_created, finish](Reply&& reply) {
          on_created(created, std::move(reply), finish);
        });
  };
  const auto start = [&client, event, on_reserved] {
    reserve(client, *event, event->id, with_older_reservations(client, event, on_reserved));
  };
  const api::ReserveEvent& first = event->reserve;
  const bool needs_origin = event->id && first.origin.is_read_otherwise;
  if ((first.origin == api::Origin{} || needs_origin) && !first.found_open) return start();
  static_assert(api::kFoundOpenFormat == api::kOriginFormat);
  client.submit({.command = asking_about_origins(), .timeout = event->timeout},
                [event, needs_origin, start, on_reserved](Reply&& reply) {
                  if (reply.outcome != Outcome::kDone) {
                    if (!needs_origin) event->reserve.origin = {};
                    event->reserve.found_open = false;
                  }
                  if (reply.result) return start();
                  reply.id = event->id.value_or(RequestId{});
                  on_reserved(std::move(reply));
                });
}

}  // namespace tessera::client::steps
