#include "tessera/gateway/catalogue.h"

#include <fmt/core.h>

#include "tessera/json/build.h"
#include "tessera/json/commands.h"
#include "tessera/json/manifest.h"
#include "tessera/manifest/import.h"

namespace tessera::gateway {
namespace {

constexpr std::string_view kPricePrefix = "price.";

struct Draft {
  client::NewEvent event;
  bool dry_run = false;
  std::vector<manifest::Problem> problems;
  std::vector<std::string> ignored_columns;
};

client::Callback answering(const SharedCall& call) {
  return [call](client::Reply&& reply) { answer(call, std::move(reply)); };
}

void read_placement(json::Fields& fields, client::NewEvent& event) {
  event.name = fields.text("name");
  if (event.name.empty() || event.name.size() > api::kMaxNameBytes ||
      json::utf8_only(event.name) != event.name) {
    throw json::Error(fmt::format("name must be 1 to {} bytes of UTF-8", api::kMaxNameBytes));
  }
  if (json::parse_event(event.name)) throw json::Error("name must not look like an event's ID");
  event.expected_demand = fields.number_or<uint64_t>("expected_demand", 0);
  if (fields.has("group")) event.group = fields.number<GroupId>("group");
}

Draft read_json(const Call& call) {
  Draft draft;
  json::Fields query = call.query_fields();
  draft.dry_run = query.flag("dry_run");
  query.finish();

  const json::Value parsed = json::parse(call.exchange->request().body);
  json::Fields body(parsed);
  read_placement(body, draft.event);
  if (!body.has("manifest")) throw json::Error("manifest is required");
  body.object("manifest",
              [&](json::Fields& fields) { draft.event.manifest = json::read_manifest(fields); });
  body.finish();
  for (std::string& problem : api::validate(draft.event.manifest)) {
    draft.problems.push_back({0, std::move(problem)});
  }
  return draft;
}

Draft read_csv(const Call& call) {
  Draft draft;
  json::Fields query = call.query_fields();
  draft.dry_run = query.flag("dry_run");
  read_placement(query, draft.event);
  manifest::ImportOptions options{.terms = json::read_terms(query)};
  if (query.has("decimals")) options.decimals = query.number<unsigned>("decimals");
  options.encoding = query.text_or("encoding", options.encoding);
  if (query.has("default_price")) options.default_price = query.number<api::Money>("default_price");
  for (const auto& parameter : call.query.get_object()) {
    const std::string_view name = parameter.key();
    if (!name.starts_with(kPricePrefix)) continue;
    options.prices[std::string(name.substr(kPricePrefix.size()))] = query.number<api::Money>(name);
  }
  query.finish();

  manifest::Import import = manifest::import_csv(call.exchange->request().body, options);
  draft.event.manifest = std::move(import.manifest);
  draft.problems = std::move(import.problems);
  draft.ignored_columns = std::move(import.ignored_columns);
  return draft;
}

http::Response refuse(const Draft& draft) {
  json::Object extra = json::make_object();
  json::put_objects(extra, "errors", draft.problems,
                    [](json::Object& item, const manifest::Problem& problem) {
                      if (problem.line != 0) item["line"] = problem.line;
                      item["message"] = json::utf8_only(problem.message);
                    });
  return to_response(invalid_manifest(manifest::describe(draft.problems.front())), extra);
}

http::Response summarize(const Draft& draft) {
  json::Object body = json::make_object();
  body["name"] = draft.event.name;
  json::write_summary(body, draft.event.manifest);
  json::Array& ignored = body["ignored_columns"].emplace_array();
  for (const std::string& column : draft.ignored_columns) {
    ignored.emplace_back(json::utf8_only(column));
  }
  return json_response(200, body);
}

// An event to create, or the final answer.
using Prepared = std::variant<client::PackedEvent, http::Response>;

Prepared prepare(Draft draft, std::optional<RequestId> key) {
  if (!draft.problems.empty()) return refuse(draft);
  if (draft.dry_run) return summarize(draft);
  draft.event.id = key;
  return client::pack_event(std::move(draft.event));
}

void serve_draft(const SharedCall& call, Draft (*read)(const Call&)) {
  auto prepared = std::make_shared<Prepared>();
  attempt(
      call, true, [call, prepared, read] { *prepared = prepare(read(*call), call->key); },
      [call, prepared] {
        if (auto* event = std::get_if<client::PackedEvent>(prepared.get())) {
          return call->services.operators->create_event(std::move(*event), answering(call));
        }
        call->exchange->respond(std::get<http::Response>(std::move(*prepared)));
      });
}

}  // namespace

void serve_create(const SharedCall& call) { serve_draft(call, read_json); }
void serve_import(const SharedCall& call) { serve_draft(call, read_csv); }

void serve_list(const SharedCall& call) {
  auto list = std::make_shared<api::ListEvents>();
  const auto read = [call, list] {
    json::Fields query = call->query_fields();
    list->limit = query.number_or("limit", list->limit);
    const auto after = json::parse_event(query.text_or("after", "evt_0"));
    if (!after) throw json::Error("after must be an event's ID");
    list->after = *after;
    query.finish();
  };
  attempt(call, false, read,
          [call, list] { call->services.sale.submit({.command = *list}, answering(call)); });
}

// It needs no labels, which an event that is half archived could no longer give.
void serve_archive(const SharedCall& call) {
  auto archive = std::make_shared<api::Archive>();
  const auto read = [call, archive] {
    call->query_fields().finish();
    const json::Value parsed = json::parse(call->exchange->request().body);
    json::Fields body(parsed);
    *archive = json::read_archive(body);
    body.finish();
  };
  attempt(call, true, read, [call, archive] {
    call->services.events.find_id(
        call->reference, [call, archive](std::optional<api::EventId> id, const client::Reply& why) {
          if (!id) return answer_unsent(call, why);
          call->services.operators->archive_event(*id, *archive, answering(call));
        });
  });
}

}  // namespace tessera::gateway
