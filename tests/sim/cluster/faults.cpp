#include "sim/cluster/faults.h"

#include "tessera/base/hooks.h"

namespace tessera::sim {
namespace {

constexpr std::array kSteps = {
    "claim",  "freeze",      "undo",   "leave",   "open",           "piece",  "cancel", "close",
    "retire", "bequest",     "note",   "inquire", "cancel if idle", "enlist", "enrol",  "refusals",
    "bar",    "read stakes", "report", "revive",  "redirect",       "relist", "reopen"};
static_assert(kSteps.size() == std::variant_size_v<moves::Step>);
constexpr std::array kKinds = {"crash", "power cut", "partition", "leader cut off",
                               "pause", "wipe",      "checkpoint"};
constexpr Ip kClientIps = 8;

// The other group that the step is about.
GroupId partner_in(const moves::Step& step, GroupId to, Cluster::Group& sender) {
  return std::visit(
      [&](const auto& typed) {
        if constexpr (requires { typed.attempt; }) {
          if (moves::Custody* custody = sender.newest_state()) {
            return custody->holdings()
                .tenants.residence_of(typed.attempt.event)
                .bound_for.value_or(to);
          }
        }
        return to;
      },
      step);
}

}  // namespace

void Faults::strike(GroupId group) { strike(group, Kind(random_.below(kKinds.size()))); }

void Faults::black_out(GroupId group) {
  cluster_.scheduler().trace(1, "group {} loses its power for long", group);
  for (Node& node : cluster_.group(group).nodes) node.cut_power();
}

void Faults::aim_at(const moves::Step& step, GroupId from, GroupId to, double chance) {
  // There are many more pieces than other steps.
  const auto* piece = std::get_if<moves::Piece>(&step);
  if (healed_ || !random_.chance(piece != nullptr ? chance / 8 : chance)) return;
  const size_t role = random_.one_of({0, 0, 1, 1, 2});
  const GroupId victim =
      std::array{from, partner_in(step, to, cluster_.group(from)), api::kHeir}[role];
  const auto kind = Kind(random_.below(kKinds.size()));
  if (kind <= kPartition) {
    TESSERA_MARK(fmt::format("{} of the {} at {}", kKinds[kind],
                             std::array{"source", "target", "catalogue"}[role],
                             kSteps[step.index()]));
  }
  const Duration step_time = 6 * cluster_.fabric().weather().delay + 3ms;
  cluster_.scheduler().after(random_.between(0us, step_time), [=, this] { strike(victim, kind); });
}

void Faults::strike(GroupId id, Kind kind) {
  Cluster::Group& group = cluster_.group(id);
  if (healed_ || group.retired || id == spared_) return;
  const Duration duration = random_.skewed(10ms, 1500ms);
  cluster_.scheduler().trace(1, "{} in group {} for {} ms", kKinds[kind], id,
                             milliseconds(duration));
  Node* const leader = group.leader();
  Node& node = leader != nullptr ? *leader : random_.element(group.nodes);
  switch (kind) {
    case kCrash:
      node.kill();
      return revive_later(id, node, duration);
    case kPowerCut:
      for (Node& each : group.nodes) {
        each.cut_power();
        revive_later(id, each, random_.between(duration / 2, duration));
      }
      return;
    case kPartition:
      return cut_off([id](Ip ip) { return Cluster::group_at(ip) == id; }, true, duration);
    case kLeaderCutOff:
      return cut_off([&](Ip ip) { return ip == node.ip(); }, false, duration);
    case kPause:
      node.pause();
      return revive_later(id, node, duration);
    case kWipe: {
      // It comes back from a snapshot, with whatever part of a move that has. That takes a peer.
      if (group.nodes.size() == 1 || std::ranges::any_of(group.nodes, &Node::lost)) return;
      Node& wiped = random_.element(group.nodes);
      wiped.wipe();
      return revive_later(id, wiped, duration);
    }
    case kCheckpoint:
      for (Node& each : group.nodes) {
        each.tell([](replica::Replica& replica) { replica.checkpoint([] {}); });
      }
  }
}

void Faults::cut_off(const std::function<bool(Ip)>& inside, bool may_be_one_way,
                     Duration duration) {
  std::vector<Ip> all;
  for (GroupId id = 0; id < cluster_.size(); ++id) {
    for (Ip ip = 0; ip < Cluster::kBlock; ++ip)
      all.push_back(cluster_.group(id).addresses.front().ip + ip);
  }
  for (Ip ip = 0; ip < kClientIps; ++ip) all.push_back(Cluster::kFirstClientIp + ip);
  const uint64_t ways = may_be_one_way ? random_.between(1, 3) : 3;
  std::vector<std::pair<Ip, Ip>> links;
  for (const Ip in : all) {
    for (const Ip out : all) {
      if (!inside(in) || inside(out)) continue;
      if ((ways & 1) != 0) links.emplace_back(in, out);
      if ((ways & 2) != 0) links.emplace_back(out, in);
    }
  }
  for (const auto& [from, to] : links) cluster_.fabric().cut(from, to);
  cluster_.scheduler().after(duration, [this, links = std::move(links)] {
    for (const auto& [from, to] : links) cluster_.fabric().mend(from, to);
  });
}

void Faults::revive_later(GroupId id, Node& node, Duration duration) {
  cluster_.scheduler().after(duration, [this, id, &node] {
    if (cluster_.group(id).retired) return;
    node.resume();
    node.start();
  });
}

void Faults::heal() {
  cluster_.scheduler().trace(1, "all is healed");
  healed_ = true;
  cluster_.fabric().mend_all();
  for (const GroupId id : cluster_.running()) {
    for (Node& node : cluster_.group(id).nodes) revive_later(id, node, 0us);
  }
}

}  // namespace tessera::sim
