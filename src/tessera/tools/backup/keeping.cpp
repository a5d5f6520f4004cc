#include "tessera/tools/backup/keeping.h"

#include <fmt/format.h>

#include <condition_variable>

namespace tessera::backup {
namespace {

constexpr Duration kBriefTimeout = 1s;

}  // namespace

std::string silence_of(GroupId group, const client::Reply& reply) {
  return fmt::format("group {} does not answer ({}), so it cannot be backed up", group,
                     name_of(reply.cause));
}

Keeping::Keeping(client::Client& client, std::vector<GroupId> groups, Duration kept_for)
    : client_(client), groups_(std::move(groups)) {
  const auto for_ms = static_cast<uint32_t>(kept_for / 1ms);
  for (const GroupId group : groups_) {
    const client::Reply reply =
        ask(group, api::KeepForBackup{name_, for_ms}, client::kDefaultTimeout);
    if (reply.outcome == client::Outcome::kDone) continue;
    release();
    throw std::runtime_error(reply.is(api::Status::kTooMany)
                                 ? fmt::format("group {} has too many backups under way", group)
                                 : silence_of(group, reply));
  }
  renewer_ = std::jthread([this, kept_for, for_ms](const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    while (!std::condition_variable_any().wait_for(lock, stop, kept_for / 6,
                                                   [&] { return stop.stop_requested(); })) {
      for (const GroupId group : groups_)
        ask(group, api::RenewForBackup{name_, for_ms}, kBriefTimeout);
    }
  });
}

Keeping::~Keeping() {
  renewer_ = {};
  release();
}

void Keeping::end() {
  renewer_ = {};
  for (; !groups_.empty(); groups_.pop_back()) {
    const GroupId group = groups_.back();
    const client::Reply reply = ask(group, api::RenewForBackup{name_, 0}, client::kDefaultTimeout);
    if (reply.outcome == client::Outcome::kDone) continue;
    if (!reply.is(api::Status::kExpired)) throw std::runtime_error(silence_of(group, reply));
    throw std::runtime_error(fmt::format(
        "by its clocks, group {} was out of reach for so long that the backup may lack an event",
        group));
  }
}

client::Reply Keeping::ask(GroupId group, api::Command command, Duration timeout) {
  return client_.call(
      {.event = api::group_scope(group), .command = std::move(command), .timeout = timeout});
}

void Keeping::release() {
  for (const GroupId group : groups_) ask(group, api::KeepForBackup{name_, 0}, kBriefTimeout);
}

}  // namespace tessera::backup
