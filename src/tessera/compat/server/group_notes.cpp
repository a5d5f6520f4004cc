#include "tessera/compat/server/group_notes.h"

#include <spdlog/spdlog.h>

namespace tessera::server {
namespace {

constexpr Duration kRetryGap = 1s;
constexpr Duration kWrittenOffGap = 10s;

}  // namespace

void GroupNotes::poll(client::EmbeddedClient& client, Instant now) {
  if (now < due_) return;
  due_ = kNever;
  client.submit(next_, [this, now](client::Reply&& reply) { follow(reply, now); });
}

void GroupNotes::follow(const client::Reply& reply, Instant asked) {
  const api::EventId own = api::group_scope(note_.from);
  if (reply.cause != client::Cause::kAnswered) {
    due_ = asked + kRetryGap;
  } else if (const auto* located = reply.get<api::Located>()) {
    note_.open = located->state < api::GroupState::kClosed;
    if (note_.open) go_on({.command = note_});
  } else if (reply.is(api::Status::kGroupClosed)) {
    spdlog::warn("this group was written off. Export and archive its events, and it retires");
    listed_ = 0;
    go_on({own, api::WriteOffGroup{note_.from}});
  } else if (std::holds_alternative<api::WriteOffGroup>(next_.command)) {
    go_on({.command = api::ListEvents{listed_}});
  } else if (const auto* page = reply.get<api::EventPage>()) {
    if (page->events.empty()) return go_on(first(), asked + kWrittenOffGap);
    listed_ = page->events.back().event;
    api::WriteOffGroup archived{note_.from};
    for (const api::EventEntry& entry : page->events) {
      if (entry.retired) archived.traces.push_back({entry.event, 0, note_.from});
    }
    go_on({own, std::move(archived)});
  }
}

void GroupNotes::go_on(client::Request request, Instant when) {
  next_ = std::move(request);
  due_ = when;
}

}  // namespace tessera::server
