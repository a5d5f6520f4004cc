#include "tessera/compat/server/group_notes.h"

#include <spdlog/spdlog.h>

#include "tessera/compat/moves/unheard.h"
#include "tessera/tickets/moves/steps.h"

namespace tessera::server {
namespace {

constexpr Duration kRetryGap = 1s;
constexpr Duration kWrittenOffGap = 10s;

}  // namespace

GroupNotes::GroupNotes(api::NoteGroups note, api::MoveStep step)
    : note_(note), receipt_(std::move(step)) {
  receipt_.step = encode(moves::Step{moves::NoteHomes{note.from}});
  receipt_.groups = {moves::format_3::receipt_of(note.from)};
}

bool GroupNotes::poll(client::EmbeddedClient& client, bool unheard, Instant now) {
  if (now < due_ || (std::holds_alternative<api::MoveStep>(next_.command) && !unheard))
    return false;
  due_ = kNever;
  client.submit(next_, [this, now](client::Reply&& reply) { follow(reply, now); });
  return true;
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
  } else if (std::holds_alternative<api::NoteGroups>(next_.command)) {
    if (reply.outcome == client::Outcome::kDone) go_on({own, receipt_});
  } else if (reply.get<api::StepTaken>() != nullptr) {
    spdlog::info("group 0 has this group on record, so it can no longer be written off");
  } else if (std::holds_alternative<api::WriteOffGroup>(next_.command)) {
    // From format 4 on it has no event to forfeit, and so no such command.
    if (reply.is(api::Status::kInvalid))
      return go_on({own, api::SetGroupState{api::GroupState::kRetiring}});
    go_on({.command = api::ListEvents{listed_}});
  } else if (std::holds_alternative<api::SetGroupState>(next_.command)) {
    go_on(first(), asked + kWrittenOffGap);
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
