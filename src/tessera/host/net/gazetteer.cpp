#include "tessera/host/net/gazetteer.h"

#include <fmt/format.h>

#include <fstream>

#include "tessera/base/checksum.h"
#include "tessera/base/codec.h"
#include "tessera/host/config/cluster.h"
#include "tessera/host/os/random.h"
#include "tessera/replication/wire/limits.h"

namespace tessera::net {
namespace {

struct SavedWhereabouts {
  Checksum checksum;
  Bytes groups;  // An encoded list of Whereabouts.
};

}  // namespace

Gazetteer::Gazetteer(std::filesystem::path file) : file_(std::move(file)) { load(); }

std::filesystem::path Gazetteer::file_for(Uid cluster, KeyKind role) {
  const std::string name = fmt::format("whereabouts-{:016x}{:016x}-{}", cluster.high, cluster.low,
                                       role == KeyKind::kSale ? "sale" : "operator");
  // systemd sets the first, to a list.
  for (const auto& [variable, below] : {std::pair{"STATE_DIRECTORY", ""},
                                        {"XDG_STATE_HOME", "tessera"},
                                        {"HOME", ".local/state/tessera"}}) {
    const char* value = secure_getenv(variable);
    if (value == nullptr || value[0] != '/') continue;
    const std::string_view list = value;
    return std::filesystem::path(list.substr(0, list.find(':'))) / below / name;
  }
  return {};
}

bool Gazetteer::take(const Whereabouts& heard) {
  const std::lock_guard lock(mutex_);
  if (!heard.has_moved() || heard.group >= config::kMaxGroups ||
      heard.members.size() > kMaxReplicas) {
    return false;
  }
  const auto known = groups_.find(heard.group);
  if (known != groups_.end() && known->second.version() >= heard.version()) return false;
  Whereabouts taken = heard;
  if (known != groups_.end() && heard.members.since == Index{}) {
    taken.members.members = known->second.members.members;
  }
  groups_[heard.group] = std::move(taken);
  return true;
}

// The cluster can say it all again, so a file that is missing or torn counts as empty.
void Gazetteer::load() {
  std::ifstream in(file_, std::ios::binary);
  const Bytes bytes(std::istreambuf_iterator<char>(in), {});
  const auto saved = decode<SavedWhereabouts>(bytes);
  if (!saved || saved->checksum != checksum_of(saved->groups)) return;
  for (const Whereabouts& heard :
       decode<std::vector<Whereabouts>>(saved->groups).value_or(std::vector<Whereabouts>())) {
    take(heard);
  }
}

// It does not sync, since a client's calls wait meanwhile.
void Gazetteer::save() {
  const std::lock_guard one_at_a_time(file_mutex_);
  load();  // Other processes share the file.
  const Bytes groups = encode(all());
  const std::filesystem::path draft = fmt::format("{}.{:x}", file_.string(), os::draw());
  std::error_code error;
  std::filesystem::create_directories(file_.parent_path(), error);
  if (!error) {
    std::ofstream out(draft, std::ios::binary);
    out << text_of(encode(SavedWhereabouts{checksum_of(groups), groups})) << std::flush;
    if (!out) error = {errno, std::generic_category()};
  }
  if (!error) std::filesystem::rename(draft, file_, error);
  std::string problem =
      error ? fmt::format("cannot write {}: {}", file_.string(), error.message()) : "";
  if (error) std::filesystem::remove(draft, error);
  const std::lock_guard lock(mutex_);
  problem_ = std::move(problem);
}

void Gazetteer::learn(const Whereabouts& heard) {
  if (take(heard) && !file_.empty()) save();
}

std::optional<Whereabouts> Gazetteer::of(GroupId group) const {
  const std::lock_guard lock(mutex_);
  const auto known = groups_.find(group);
  return known == groups_.end() ? std::nullopt : std::optional(known->second);
}

std::vector<Whereabouts> Gazetteer::all() const {
  const std::lock_guard lock(mutex_);
  std::vector<Whereabouts> all;
  all.reserve(groups_.size());
  for (const auto& [group, heard] : groups_) all.push_back(heard);
  return all;
}

std::vector<std::string> Gazetteer::names_given(GroupId group,
                                                std::vector<std::string> listed) const {
  const std::lock_guard lock(mutex_);
  const auto known = groups_.find(group);
  if (known == groups_.end() || known->second.members.size() != listed.size()) return listed;
  for (size_t id = 0; id < listed.size(); ++id) {
    listed[id] = known->second.members.members[id].name_given(listed[id]);
  }
  return listed;
}

std::string Gazetteer::problem() const {
  const std::lock_guard lock(mutex_);
  return problem_;
}

}  // namespace tessera::net
