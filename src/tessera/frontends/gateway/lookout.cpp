#include "tessera/frontends/gateway/lookout.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "tessera/frontends/gateway/problems.h"
#include "tessera/tickets/json/build.h"

namespace tessera::gateway {
namespace {

constexpr Duration kLookoutGap = 1s;

}  // namespace

Lookout::Lookout(const client::Options& options)
    : gazetteer_(options.gazetteer),
      atlas_(options.cluster, {.file = options.cluster_file}),
      keys_(options.keys),
      endpoint_({options.cluster.id, options.keys},
                {.buffer_bytes = kMiB, .accepts = {KeyKind::kSaleReply}}),
      thread_(std::bind_front(&Lookout::watch, this)) {}

void Lookout::watch(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "lookout");
  const std::stop_callback wake(stop, [this] { mailbox_.post([] {}); });
  std::array<pollfd, 2> inputs{{{endpoint_.socket().fd(), POLLIN}, {mailbox_.fd(), POLLIN}}};
  for (Instant due{}; !stop.stop_requested(); mailbox_.wait(inputs, due)) {
    endpoint_.receive(1, std::bind_front(&Lookout::hear, this));
    if (net::now() >= due) {
      report();
      ask();
      due = net::now() + kLookoutGap;
    }
    endpoint_.flush();
  }
}

void Lookout::ask() {
  atlas_.refresh();
  if (keys_.refresh()) endpoint_.set_keys(keys_.keys());
  scout_.raise_generations();
  for (size_t group = 0; group < atlas_.group_count(); ++group) {
    const bool retired = atlas_.group(group).retired;
    if (!retired) scout_.ask_all(group);
    const std::lock_guard lock(mutex_);
    contacts_.try_emplace(group, Contact{net::now()});
    if (retired) contacts_.erase(group);
  }
}

void Lookout::hear(GroupId group, const Datagram& reply) {
  const bool led = scout_.hear(reply);
  const std::lock_guard lock(mutex_);
  const auto contact = contacts_.find(group);
  if (contact == contacts_.end()) return;
  contact->second.answered = net::now();
  if (led) contact->second.led = net::now();
}

std::string_view Lookout::problem_of(const Contact& contact, Instant now) {
  if (contact.led > now - kPatience) return {};
  return contact.answered > now - kPatience ? "it has no leader" : "none of its replicas answers";
}

// Only this thread changes the contacts, and no other reads `reported`.
void Lookout::report() {
  const Instant now = net::now();
  for (auto& [group, contact] : contacts_) {
    const std::string_view problem = problem_of(contact, now);
    const bool lost = !problem.empty() && now > contact.known_since + kPatience;
    if (std::exchange(contact.reported, lost) == lost) continue;
    const std::vector<std::string> names =
        gazetteer_->names_given(group, atlas_.group(group).names);
    if (lost) {
      spdlog::warn("cannot reach group {} at {}: {}", group, fmt::join(names, ", "), problem);
    } else {
      spdlog::info("reaches group {} again, at {}", group, fmt::join(names, ", "));
    }
  }
  const std::string problem = gazetteer_->problem();
  if (std::exchange(file_problem_, problem) != problem && !problem.empty()) {
    spdlog::warn("a restart will forget where groups have moved to: {}", problem);
  }
}

http::Response Lookout::readiness(bool all) const {
  std::vector<std::pair<GroupId, std::string_view>> lost;
  std::unique_lock lock(mutex_);
  for (const auto& [group, contact] : contacts_) {
    const std::string_view problem = problem_of(contact, net::now());
    if (!problem.empty()) lost.emplace_back(group, problem);
  }
  const bool reaches_any = lost.size() < contacts_.size();
  lock.unlock();
  if (!reaches_any || (all && !lost.empty())) {
    std::string detail;
    for (const auto& [group, problem] : lost) {
      detail += fmt::format("{}group {}: {}", detail.empty() ? "" : "; ", group, problem);
    }
    return to_response({503, "unreachable", "The gateway cannot reach a group", detail});
  }
  json::Object body = json::make_object();
  body["status"] = lost.empty() ? "ok" : "degraded";
  json::put_objects(body, "unreachable", lost, [](json::Object& item, const auto& one) {
    item["group"] = one.first;
    item["reason"] = one.second;
  });
  return json_response(200, body);
}

}  // namespace tessera::gateway
