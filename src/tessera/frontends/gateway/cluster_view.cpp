#include "tessera/frontends/gateway/cluster_view.h"

#include <fmt/core.h>

#include "tessera/host/admin/names.h"
#include "tessera/host/admin/warnings.h"
#include "tessera/host/net/gazetteer.h"
#include "tessera/host/os/clock.h"
#include "tessera/tickets/json/build.h"
#include "tessera/tickets/json/load.h"

namespace tessera::gateway {
namespace {

json::Array warnings_of(const admin::Status& status, admin::Target target, admin::Asked asked) {
  const replica::Report& report = status.report;
  std::vector<std::string> warnings = admin::warnings_of(status, asked);
  if (!report.diverged.empty()) warnings.push_back("it has diverged: " + report.diverged);
  if (report.awaited != 0)
    warnings.push_back(admin::describe_wait(target.group, target.replica, report));
  if (report.headway.stage != Headway::Stage::kNone)
    warnings.push_back("it is catching up: " + admin::progress_of(report.headway));
  json::Array texts;
  for (const std::string& warning : warnings) texts.emplace_back(json::utf8_only(warning));
  return texts;
}

void write_timing(json::Object& out, const admin::Timing& timing, const StageWaits& stages) {
  out["stopped_us"] = timing.stopped_us;
  json::Array& waits = out["waits"].emplace_array();
  for (size_t bucket = 0; bucket < timing.waits.counts.size(); ++bucket) {
    if (timing.waits.counts[bucket] == 0) continue;
    waits.push_back(json::Object{{"from_us", AnswerWaits::floor_us(bucket)},
                                 {"to_us", AnswerWaits::floor_us(bucket + 1)},
                                 {"calls", timing.waits.counts[bucket]}});
  }
  json::Array& sums = out["stages"].emplace_array();
  for (auto stage = static_cast<size_t>(Stage::kEntry); stage < stages.size(); ++stage)
    sums.push_back(json::Object{{"stage", kStageNames[stage]}, {"sum_us", stages[stage].sum_us}});
}

void write_status(json::Object& out, const admin::Status& status) {
  const replica::Report& report = status.report;
  out["role"] = admin::name_of(report.role);
  out["ready"] = report.ready;
  for (const std::string* cause : {&status.damage, &report.hang, &report.diverged}) {
    if (!cause->empty()) out["problem"] = *cause;
  }
  out["term"] = static_cast<uint64_t>(report.term);
  out["commit"] = number(report.commit);
  out["synced"] = number(report.synced);
  out["applied"] = number(report.applied);
  out["run"] = fmt::format("{:016x}{:016x}", status.run.high, status.run.low);
  out["requests"] = report.counters.requests_applied;
  out["replies"] = report.counters.replies;
  out["shed"] = report.counters.requests_shed;
  out["sold"] = status.sales.sold;
  out["held"] = status.sales.held;
  out["free"] = status.sales.free;
  out["clock_ms"] = report.clock;
  if (status.timing) write_timing(out, *status.timing, report.waits);
}

void write_events(json::Object& out, const admin::Status& leader) {
  json::write_load(out, leader.load);
  for (const auto& [event, waiting] : leader.notes.lists) {
    for (json::Value& hot : out.at("hottest").as_array()) {
      if (json::parse_event(hot.at("event").as_string()) == event)
        hot.as_object()["waiting"] = waiting;
    }
  }
  json::Array& frozen = out["frozen"].emplace_array();
  for (const api::EventId event : leader.notes.frozen) frozen.emplace_back(json::event_text(event));
}

// `statuses` starts with this group's, and loses them.
void write_group(json::Object& out, GroupId group_id, const config::Group& group,
                 admin::Asked asked, std::span<const admin::Answered<admin::Status>>& statuses) {
  size_t id = 0;
  Term newest{};
  json::Value leader;
  const admin::Status* leading = nullptr;
  json::put_objects(out, "replicas", group.names, [&](json::Object& item, const std::string& name) {
    const auto& status = statuses[id].value;
    item["replica"] = id;
    item["address"] = name;
    item["role"] = "down";
    item["warnings"] = status ? warnings_of(*status, {group_id, static_cast<ReplicaId>(id)}, asked)
                              : json::Array{json::utf8_only(statuses[id].error)};
    if (status) write_status(item, *status);
    // One that was cut off may still believe that it leads.
    if (status && status->report.role == tessera::Role::kLeader && status->report.term > newest) {
      newest = status->report.term;
      leader = id;
      leading = &*status;
    }
    ++id;
  });
  out["leader"] = leader;
  if (leading != nullptr) write_events(out, *leading);
  if (group.retired) out["state"] = name_of(api::GroupState::kRetired);
  statuses = statuses.subspan(id);
}

}  // namespace

ClusterView::ClusterView(const client::Options& options)
    : options_(options),
      atlas_(options.cluster, {.file = options.cluster_file}),
      admin_(std::make_unique<admin::Client>(options.cluster, options.keys)) {}

// Groups are added, and machines replaced, while the gateway runs.
void ClusterView::follow_file() {
  atlas_.refresh();
  config::Cluster cluster = atlas_.cluster();
  for (size_t id = 0; id < cluster.groups.size(); ++id) {
    cluster.groups[id].names = options_.gazetteer->names_given(id, cluster.groups[id].names);
  }
  if (cluster.groups != admin_->cluster().groups)
    admin_ = std::make_unique<admin::Client>(std::move(cluster), options_.keys);
}

http::Response ClusterView::describe() try {
  follow_file();
  json::Object body = json::make_object();
  const UnixMs from = os::wall_clock();
  body["time"] = json::time_text(from);
  if (const std::string problem = atlas_.file_problem(); !problem.empty())
    body["warning"] = "the gateway keeps to its earlier cluster file: " + problem;
  const auto answers = admin_->call_all(admin_->all_targets(), admin::GetStatus{}, kTimeout);
  const admin::Asked asked{from, os::wall_clock()};
  std::span statuses(answers);
  GroupId id = 0;
  json::put_objects(body, "groups", admin_->cluster().groups,
                    [&](json::Object& item, const config::Group& group) {
                      item["group"] = id;
                      write_group(item, id++, group, asked, statuses);
                    });
  return json_response(200, body);
} catch (const std::exception& error) {
  return to_response(internal_error(error.what()));
}

void ClusterView::answer_all(const http::Response& response) {
  const std::lock_guard lock(mutex_);
  latest_ = response;
  good_until_ = os::now() + kMaxAge;
  for (SharedCall& call : std::exchange(waiting_, {})) {
    http::Loop& loop = call->services.loop;
    loop.post([call = std::move(call), response] { call->exchange->respond(response); });
  }
}

void ClusterView::serve(const SharedCall& call) {
  const std::lock_guard lock(mutex_);
  if (os::now() < good_until_) return call->exchange->respond(latest_);
  waiting_.push_back(call);
  if (waiting_.size() == 1) call->services.loop.offload([this] { answer_all(describe()); }, [] {});
}

void serve_cluster(const SharedCall& call) { call->services.cluster->serve(call); }

}  // namespace tessera::gateway
