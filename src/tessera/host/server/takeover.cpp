#include "tessera/host/server/takeover.h"

namespace tessera::server {
namespace {

constexpr Duration kGapAfterSilence = 1s;

}  // namespace

void Takeover::poll(client::EmbeddedClient& client, GroupId own,
                    const std::vector<config::Group>& groups, Instant now) {
  for (size_t group = 0; group < groups.size(); ++group) {
    Instant& due = due_.try_emplace(group, now).first->second;
    if (group == own || groups[group].retired || now < due) continue;
    due = kNever;
    // A group is no event, so it refuses this. That counts as a write, in every release.
    client.submit({api::group_scope(group), api::Pause{}}, [&due, now](client::Reply&& reply) {
      if (!reply.result) due = now + kGapAfterSilence;
    });
  }
}

}  // namespace tessera::server
