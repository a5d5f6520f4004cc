#include "tessera/host/net/atlas.h"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "tessera/host/config/error.h"
#include "tessera/host/os/clock.h"

namespace tessera::net {
namespace {

// Counted from a name's first look-up in this process, so a later client waits for nothing.
constexpr Duration kPatience = 6s;  // The system tries a second name server after 5 s.
constexpr Duration kPatienceWithMajority = 250ms;

// Places are numbered by their order in the file, so groups may only be added or retired.
void check_succeeds(const config::Cluster& fresh, const config::Cluster& known,
                    const std::filesystem::path& file) {
  const auto size = [](const config::Group& group) { return group.names.size(); };
  const auto differs = std::ranges::mismatch(known.groups, fresh.groups, {}, size, size).in1;
  if (fresh.id != known.id) throw config::Error(file.string() + " is now another cluster's");
  if (differs != known.groups.end()) {
    throw config::Error(fmt::format("{} has lost group {}, or changed its size", file.string(),
                                    differs - known.groups.begin()));
  }
}

}  // namespace

void Atlas::await_names(std::optional<GroupId> only) {
  for (bool waiting = true; waiting;) {
    waiting = false;
    for (size_t number = 0; number < group_count(); ++number) {
      if (only.value_or(number) != number) continue;
      const std::vector<std::string> names = group(number).names;
      size_t resolved = 0;
      Instant latest = Instant::min();
      for (const std::string& name : names) {
        const Resolution found = look_up(name);
        resolved += found.ips.empty() ? 0 : 1;
        if (found.awaited_since != kNever) latest = std::max(latest, found.awaited_since);
      }
      const bool enough = resolved >= majority_of(names.size());
      waiting |= latest > os::now() - (enough ? kPatienceWithMajority : kPatience);
    }
    if (waiting) std::this_thread::sleep_for(500us);
  }
}

void Atlas::refresh() {
  if (options_.file.empty()) return;
  // Only this function changes the cluster, so it may read it unlocked.
  const config::FileStamp stamp = config::stamp_of(options_.file);
  if (stamp == cluster_.stamp && file_problem_.empty()) return;
  try {
    config::Cluster fresh = config::load_cluster(options_.file);
    for (size_t id = 0; id < std::min(fresh.groups.size(), cluster_.groups.size()); ++id) {
      // Its own replicas, and calls that are on their way to it, still use its names.
      if (fresh.groups[id].retired) fresh.groups[id].names = cluster_.groups[id].names;
    }
    check_succeeds(fresh, cluster_, options_.file);
    for (const config::Group& group : fresh.groups) {
      for (const std::string& name : group.names) look_up(name);
    }
    const std::lock_guard lock(mutex_);
    cluster_ = std::move(fresh);
    file_problem_.clear();
  } catch (const config::Error& error) {
    // A file that is being edited must not stop the sales.
    const std::lock_guard lock(mutex_);
    file_problem_ = error.what();
  }
}

config::Cluster Atlas::cluster() const {
  const std::lock_guard lock(mutex_);
  config::Cluster cluster = cluster_;
  for (config::Group& group : cluster.groups) {
    if (group.retired) group.names.clear();
  }
  return cluster;
}

size_t Atlas::group_count() const {
  const std::lock_guard lock(mutex_);
  return cluster_.groups.size();
}

config::Group Atlas::group(GroupId group) const {
  const std::lock_guard lock(mutex_);
  return cluster_.groups.at(group);
}

std::string Atlas::name_of(GroupId group, ReplicaId id) const {
  const std::lock_guard lock(mutex_);
  return config::name_of(cluster_, group, id);
}

std::string Atlas::file_problem() const {
  const std::lock_guard lock(mutex_);
  return file_problem_;
}

config::Name Atlas::parse(const std::string& name) {
  const std::lock_guard lock(mutex_);
  const auto [entry, first] = parsed_.try_emplace(name);
  try {
    if (first) entry->second = config::parse_name(name);
  } catch (const config::Error&) {
    // It came in a membership, and leads nowhere.
  }
  return entry->second;
}

Resolution Atlas::look_up(const std::string& name) {
  const config::Name parsed = parse(name);
  if (parsed.port == 0) return {.problem = "it is not HOST:PORT"};
  if (parsed.ip) return {.ips = {*parsed.ip}};
  return options_.resolver->find(parsed.host, options_.max_age);
}

Address Atlas::resolve(const std::string& name) {
  const config::Name parsed = parse(name);
  if (parsed.ip) return {*parsed.ip, parsed.port};
  const Resolution found = look_up(name);
  return found.ips.empty() ? Address{} : Address{found.ips.front(), parsed.port};
}

std::vector<Address> Atlas::addresses(GroupId group) {
  std::vector<Address> found;
  for (const std::string& name : this->group(group).names) found.push_back(resolve(name));
  return found;
}

std::string Atlas::problem_with(const std::string& name) {
  const Resolution found = look_up(name);
  const bool late = found.awaited_since < os::now() - kPatienceWithMajority;
  if (found.problem.empty() && !late) return {};
  std::string text =
      fmt::format("{} does not resolve ({})", name,
                  found.problem.empty() ? "the name server has not answered" : found.problem);
  if (found.ips.empty()) return text;
  return fmt::format("{}, and was last at {}", text, config::ip_to_string(found.ips.front()));
}

}  // namespace tessera::net
