#include "tessera/tools/bench/unlisted_gaps.h"

#include <set>

namespace tessera::bench {

void add_unlisted_gaps(client::Client& client, std::span<const api::EventId> events,
                       Duration timeout, std::vector<api::Standstill>& found) {
  // Each by its end and its length.
  std::set<std::pair<UnixMs, uint64_t>> listed;
  for (const api::Standstill& one : found) listed.emplace(one.to.time, one.to.time - one.from.time);
  for (const api::EventId event : events) {
    for (api::Cursor after = 0;;) {
      const client::Reply reply =
          client.call({.event = event, .command = api::ReadChanges{after}, .timeout = timeout});
      const auto* page = reply.get<api::ChangePage>();
      if (page == nullptr || page->changes.empty()) break;
      for (const api::Change& change : page->changes) {
        if (change.kind != api::ChangeKind::kReturned ||
            listed.contains({change.time, change.rewound_ms}))
          continue;
        found.push_back({event, {.time = change.time - change.rewound_ms}, {.time = change.time}});
      }
      after = page->next;
    }
  }
}

}  // namespace tessera::bench
