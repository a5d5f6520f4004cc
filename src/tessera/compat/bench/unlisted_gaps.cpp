#include "tessera/compat/bench/unlisted_gaps.h"

namespace tessera::bench {

void add_unlisted_gaps(client::Client& client, api::EventId event, const std::set<GroupId>& groups,
                       Duration timeout, std::vector<api::Standstill>& found) {
  for (api::Cursor after = 0; !groups.empty();) {
    const client::Reply reply =
        client.call({.event = event, .command = api::ReadChanges{after}, .timeout = timeout});
    const auto* page = reply.get<api::ChangePage>();
    if (page == nullptr || page->changes.empty() || !groups.contains(reply.group)) return;
    for (const api::Change& change : page->changes) {
      if (change.kind == api::ChangeKind::kReturned)
        found.push_back({event, {.time = change.time - change.rewound_ms}, {.time = change.time}});
    }
    after = page->next;
  }
}

}  // namespace tessera::bench
