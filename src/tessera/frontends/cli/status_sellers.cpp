#include "tessera/frontends/cli/status_sellers.h"

#include "tessera/host/client/client.h"

namespace tessera::cli {
namespace {

constexpr Duration kQuestionTimeout = 2s;

// By event and group: the epoch at which that group says that it sells the event.
using Claims = std::map<api::EventId, std::map<GroupId, uint64_t>>;

class Inquiry {
 public:
  Inquiry(std::set<GroupId> groups, const ClusterFlags& flags)
      : groups_(std::move(groups)),
        client_(client::load_options(flags.file, KeyKind::kOperator, flags.key_folder())) {}

  std::vector<api::EventId> moved_events() {
    std::set<api::EventId> events;
    for (const GroupId group : std::set(groups_)) {
      for (uint64_t after = 0;;) {
        const auto info = ask<api::GroupInfo>(group, api::ReadGroup{after});
        if (!info || info->page.empty()) break;
        for (const api::Arrival& arrival : info->page) events.insert(arrival.event);
        after = info->page.back().number;
      }
    }
    return {events.begin(), events.end()};
  }

  Claims claims_on(std::span<const api::EventId> events) {
    Claims claims;
    for (size_t first = 0; first < events.size(); first += api::kMaxItemsPerPage) {
      const auto part =
          events.subspan(first, std::min<size_t>(events.size() - first, api::kMaxItemsPerPage));
      for (const GroupId group : std::set(groups_)) {
        const auto located = ask<api::Located>(group, api::Locate{{part.begin(), part.end()}});
        if (!located || located->places.size() != part.size()) continue;
        for (size_t at = 0; at < part.size(); ++at) {
          const api::Elsewhere& place = located->places[at];
          // At epoch 1 the heir only answers for an event of a group that has gone.
          if (place.group == group && !place.underway && place.epoch != 1)
            claims[part[at]][group] = place.epoch;
        }
      }
    }
    std::erase_if(claims, [](const auto& claim) { return claim.second.size() < 2; });
    return claims;
  }

 private:
  template <class Answer>
  std::optional<Answer> ask(GroupId group, api::Command command) {
    const client::Reply reply = client_.call({.event = api::group_scope(group),
                                              .command = std::move(command),
                                              .timeout = kQuestionTimeout});
    if (const auto* answer = reply.get<Answer>()) return *answer;
    groups_.erase(group);
    return std::nullopt;
  }

  std::set<GroupId> groups_;
  client::Client client_;
};

}  // namespace

std::map<api::EventId, std::set<GroupId>> find_rival_sellers(const std::set<GroupId>& groups,
                                                             const ClusterFlags& flags) {
  Inquiry inquiry(groups, flags);
  const Claims first = inquiry.claims_on(inquiry.moved_events());
  // An event may have moved between two questions. But a group that gives the same epoch again has
  // sold it all that while.
  std::vector<api::EventId> suspects;
  for (const auto& [event, claims] : first) suspects.push_back(event);
  std::map<api::EventId, std::set<GroupId>> rivals;
  for (const auto& [event, claims] : inquiry.claims_on(suspects)) {
    if (claims != first.at(event)) continue;
    for (const auto& [group, epoch] : claims) rivals[event].insert(group);
  }
  return rivals;
}

}  // namespace tessera::cli
