#include "tessera/frontends/gateway/catalogue.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include "tessera/compat/client/origins.h"
#include "tessera/frontends/gateway/waiting.h"
#include "tessera/tickets/compare/difference.h"
#include "tessera/tickets/json/build.h"
#include "tessera/tickets/json/commands.h"
#include "tessera/tickets/json/manifest.h"
#include "tessera/tickets/json/proposal.h"
#include "tessera/tickets/manifest/retries.h"

namespace tessera::gateway {
namespace {

constexpr std::string_view kPricePrefix = "price.";

struct Draft {
  client::NewEvent event;             // Without its manifest.
  std::optional<std::string> series;  // Its name or ID.
  json::Proposal proposal;            // For a new event, only whether it is a dry run.
  bool is_spreadsheet = false;
  manifest::Import import;
};

void read_placement(json::Fields& fields, Draft& draft) {
  client::NewEvent& event = draft.event;
  if (fields.has("series") && !event.is_series) draft.series = fields.text("series");
  event.name = json::read_event_name(fields);
  event.expected_demand = fields.number_or<uint64_t>("expected_demand", 0);
  if (fields.has("group")) event.group = fields.number<GroupId>("group");
}

json::Proposal proposal_of(const Call& call, json::Fields& query) {
  return call.event ? json::read_proposal(query) : json::Proposal{query.flag("dry_run")};
}

Draft read_json(const Call& call) {
  Draft draft;
  json::Fields query = call.query_fields();
  draft.proposal = proposal_of(call, query);
  query.finish();

  const json::Document parsed(call.exchange->request().body);
  json::Fields body(parsed);
  if (!call.event) read_placement(body, draft);
  if (!body.has("manifest")) throw json::Error("manifest is required");
  api::Manifest listed;
  std::set<std::string> more_pools;
  body.object("manifest",
              [&](json::Fields& fields) { listed = json::read_manifest(fields, more_pools); });
  body.finish();
  draft.import = manifest::import_manifest(
      std::move(listed), call.event ? &call.event->index.manifest() : nullptr, more_pools);
  return draft;
}

Draft read_series(const Call& call) {
  Draft draft{.event = {.is_series = true}};
  call.query_fields().finish();
  const json::Document parsed(call.exchange->request().body);
  json::Fields body(parsed);
  read_placement(body, draft);
  api::Manifest& manifest = draft.import.manifest;
  manifest.decimals = body.number_or("decimals", manifest.decimals);
  body.object("terms", [&](json::Fields& terms) { manifest.terms = json::read_terms(terms); });
  body.finish();
  const std::vector<std::string> problems = api::validate_series(manifest);
  if (!problems.empty()) throw json::Error(problems.front());
  return draft;
}

Draft read_csv(const Call& call) {
  Draft draft{.is_spreadsheet = true};
  json::Fields query = call.query_fields();
  draft.proposal = proposal_of(call, query);
  manifest::ImportOptions options;
  if (call.event) {
    options = manifest::options_for_adding_to(call.event->index.manifest());
  } else {
    read_placement(query, draft);
    options.terms = json::read_terms(query);
    if (query.has("decimals")) options.decimals = query.number<unsigned>("decimals");
  }
  options.encoding = query.text_or("encoding", options.encoding);
  options.ignored_columns = absl::StrSplit(std::string(query.text_or("ignore", "")), ',');
  if (query.has("default_price")) options.default_price = query.number<api::Money>("default_price");
  for (const auto& parameter : call.query.get_object()) {
    const std::string_view name = parameter.key();
    if (!name.starts_with(kPricePrefix)) continue;
    options.prices[std::string(name.substr(kPricePrefix.size()))] = query.number<api::Money>(name);
  }
  query.finish();

  draft.import = manifest::import_csv(call.exchange->request().body, options);
  return draft;
}

void put_errors(json::Object& out, const Draft& draft) {
  json::put_objects(out, "errors", draft.import.problems,
                    [](json::Object& item, const manifest::Problem& problem) {
                      if (problem.line != 0) item["line"] = problem.line;
                      item["message"] = json::utf8_only(problem.message);
                    });
}

http::Response refuse(const Call& call, const Draft& draft, bool may_have_it) {
  json::Object extra = json::make_object();
  put_errors(extra, draft);
  Problem problem = invalid_manifest(manifest::describe(draft.import.problems.front()));
  problem.unknown = problem_of(call.operation.after_bad_file(may_have_it)).unknown;
  return to_response(problem, extra);
}

http::Response dry_run_response(const Draft& draft, json::Object body) {
  if (!draft.import.ignored_lines.empty())
    body["ignored_lines"] =
        json::Array(draft.import.ignored_lines.begin(), draft.import.ignored_lines.end());
  json::Array& ignored = body["ignored_columns"].emplace_array();
  for (const std::string& column : draft.import.ignored_columns) {
    ignored.emplace_back(json::utf8_only(column));
  }
  return json_response(200, body);
}

bool may_be_imported(const Call& call, const Draft& draft) {
  return call.key && draft.is_spreadsheet && !draft.proposal.dry_run;
}

struct Creation {
  client::PackedEvent event;
  std::optional<std::string> series;  // As in Draft.
};
// An earlier try may have imported it, through a release that did not refuse it.
struct BadFile {
  Draft draft;
  std::optional<client::PackedEvent> as_before;
};
// An event to create, or the final answer, or neither yet.
using Prepared = std::variant<Creation, http::Response, BadFile>;

Prepared prepare(const Call& call, Draft draft) {
  manifest::Import& import = draft.import;
  client::NewEvent event = draft.event;
  event.id = call.key;
  if (!import.problems.empty() && (!import.was_read_whole() || draft.proposal.dry_run)) {
    if (may_be_imported(call, draft)) return BadFile{std::move(draft)};
    return refuse(call, draft, false);
  }
  if (draft.proposal.dry_run) {
    json::Object body{{"name", event.name}};
    json::write_summary(body, import.manifest);
    return dry_run_response(draft, std::move(body));
  }
  event.manifest = std::move(import.manifest);
  event.older_readings = std::move(import.older_readings);
  event.origin = import.origin;
  client::PackedEvent packed = client::pack_event(std::move(event));
  if (import.problems.empty()) return Creation{std::move(packed), std::move(draft.series)};
  return BadFile{std::move(draft), std::move(packed)};
}

void send_creation(const SharedCall& call, client::PackedEvent event) {
  call->services.operators->create_event(std::move(event), [call](client::Reply&& reply) {
    if (reply.outcome == client::Outcome::kDone) call->group = reply.group;
    answer(call, std::move(reply));
  });
}

// It is repeated without a key, so even the look-up of its series may follow a try that took
// effect.
void create(const SharedCall& call, Creation creation) {
  call->take_for_retry();
  if (!may_wait_for(api::kCatalogue, *call)) return;
  if (!creation.series) return send_creation(call, std::move(creation.event));
  call->services.events.find_id(*creation.series, false,
                                [call, event = std::move(creation.event)](
                                    std::optional<Named> named, const client::Reply& why) mutable {
                                  if (!named) return answer_look_up(call, why);
                                  if (named->reused) return refuse_name(call, named->event);
                                  event.reserve.series = named->event;
                                  send_creation(call, std::move(event));
                                });
}

void repeat_or_refuse(const SharedCall& call, const std::shared_ptr<BadFile>& bad) {
  const auto repeat = [call, bad] {
    create(call, {std::move(*bad->as_before), bad->draft.series});
  };
  const auto give_up = [call, bad](const client::Reply& last, bool has_name) {
    if (!last.result) call->take_for_retry();
    call->exchange->respond(refuse(*call, bad->draft, has_name || !last.result));
  };
  const auto on_asked = [=](client::Reply&& asked) {
    asked.outcome == client::Outcome::kDone ? repeat() : give_up(asked, true);
  };
  call->services.operators->submit(
      {.command = api::FindEvent{bad->draft.event.name}}, [=](client::Reply&& found) {
        const auto* entry = found.get<api::EventEntry>();
        if (entry == nullptr || entry->retired || !bad->as_before)
          return give_up(found, entry != nullptr);
        if (client::is_repeat_of(*bad->as_before, *entry)) return repeat();
        call->services.operators->submit({.command = asking_if_repeated(*bad->as_before)},
                                         on_asked);
      });
}

void serve_draft(const SharedCall& call, Draft (*read)(const Call&)) {
  auto prepared = std::make_shared<Prepared>();
  attempt(
      call, true, [call, prepared, read] { *prepared = prepare(*call, read(*call)); },
      [call, prepared] {
        if (auto* creation = std::get_if<Creation>(prepared.get()))
          return create(call, std::move(*creation));
        if (auto* bad = std::get_if<BadFile>(prepared.get()))
          return repeat_or_refuse(call, {prepared, bad});
        call->exchange->respond(std::get<http::Response>(std::move(*prepared)));
      });
}

// It is sent even if it seems to have problems, since it may be the retry of one that had none.
struct Addition {
  std::vector<api::AddSeats> commands;  // As in manifest::readings_to_send.
  std::string problems;
  bool may_be_done = false;
};

std::variant<Addition, http::Response> prepare_addition(const Call& call, Draft draft) {
  const Event& event = *call.event;
  const json::Proposal& proposal = draft.proposal;
  std::vector<api::Manifest> readings =
      readings_to_send(draft.import, event.index, call.key && !proposal.dry_run);
  if (readings.empty())
    return refuse(call, draft, may_be_imported(call, draft) && event.index.revision() > 0);
  const api::Manifest& wanted = draft.import.manifest;
  api::Difference difference = compare::difference(event.index, wanted, proposal.listing);
  proposal.check_confirmation(event.index.manifest(), wanted, difference.problems);
  if (!proposal.dry_run) {
    return Addition{proposal.commands_for(std::move(readings), draft.import.origin),
                    absl::StrJoin(difference.problems, "; "),
                    manifest::may_have_added(event.index, wanted)};
  }
  json::Object body{{"event", json::event_text(event.id)}};
  for (const std::string& problem : difference.problems)
    draft.import.problems.push_back({0, problem});
  if (difference.unlisted.any()) {
    put_errors(body, draft);
    json::write_unlisted(body, difference.unlisted, event.index);
    return to_response(problem_of(api::Status::kMismatch), body);
  }
  if (!draft.import.problems.empty()) return refuse(call, draft, false);
  proposal.write_dry_run(body, difference, event.index.manifest(), wanted);
  return dry_run_response(draft, std::move(body));
}

void send_addition(const SharedCall& call, Addition addition) {
  client::Request request{
      .event = call->event->id, .command = std::move(addition.commands.front()), .id = call->key};
  addition.commands.erase(addition.commands.begin());
  auto on_answer = [call, addition = std::move(addition)](client::Reply&& reply) mutable {
    if (reply.is(api::Status::kIdReused)) {
      if (!addition.commands.empty()) return send_addition(call, std::move(addition));
      if (addition.may_be_done) reply.outcome = client::Outcome::kUnknown;
    }
    // They are the event's as it is now, and a retry must get the first answer's bytes.
    if (reply.is(api::Status::kMismatch) && !call->key) reply.detail = addition.problems;
    answer(call, std::move(reply));
  };
  call->services.operators->submit(std::move(request), std::move(on_answer));
}

void start_addition(const SharedCall& call, Addition addition) {
  if (addition.commands.front().origin == api::Origin{})
    return send_addition(call, std::move(addition));
  const Event& event = *call->event;
  call->services.operators->submit(
      {.event = event.id, .command = client::asking_about_origins(event.index.revision())},
      [call, addition = std::move(addition)](client::Reply&& asked) mutable {
        if (!asked.result) return answer_look_up(call, asked);
        if (asked.outcome != client::Outcome::kDone)
          client::drop_origins(addition.commands, call->key.has_value());
        send_addition(call, std::move(addition));
      });
}

void serve_addition(const SharedCall& call, Draft (*read)(const Call&)) {
  auto prepared = std::make_shared<std::variant<Addition, http::Response>>();
  const auto send = [call, prepared] {
    auto* addition = std::get_if<Addition>(prepared.get());
    if (addition == nullptr)
      return call->exchange->respond(std::get<http::Response>(std::move(*prepared)));
    start_addition(call, std::move(*addition));
  };
  with_event(call, [=] {
    with_revision(call, EventFinder::kNewest, [=] {
      attempt(
          call, true, [=] { *prepared = prepare_addition(*call, read(*call)); }, send);
    });
  });
}

client::Amendment read_terms(json::Fields& body, const api::SeatIndex& index) {
  client::Amendment amendment{.amend = json::read_amend(body, index)};
  if (body.has("expected_demand"))
    amendment.expected_demand = body.number<uint64_t>("expected_demand");
  return amendment;
}

client::Amendment read_name(json::Fields& body, const api::SeatIndex& /*index*/) {
  return {.name = json::read_event_name(body)};
}

void serve_amendment(const SharedCall& call,
                     client::Amendment (*read_body)(json::Fields&, const api::SeatIndex&)) {
  auto amendment = std::make_shared<client::Amendment>();
  const auto read = [call, amendment, read_body] {
    call->query_fields().finish();
    const json::Document parsed(call->exchange->request().body);
    json::Fields body(parsed);
    *amendment = read_body(body, call->event->index);
    amendment->event = call->event->id;
    amendment->id = call->key;
    amendment->payload = json::read_payload(body);
    body.finish();
  };
  const auto send = [call, amendment] {
    call->services.operators->amend_event(*amendment, [call, amendment](client::Reply&& reply) {
      if (reply.is(api::Status::kInvalid)) reply.detail = json::explain_invalid(amendment->amend);
      answer(call, std::move(reply));
    });
  };
  with_event(call, [=] {
    with_revision(call, EventFinder::kNewest, [=] { attempt(call, true, read, send); });
  });
}

}  // namespace

void serve_add_seats(const SharedCall& call) { serve_addition(call, read_json); }
void serve_import_seats(const SharedCall& call) { serve_addition(call, read_csv); }

void serve_amend(const SharedCall& call) { serve_amendment(call, read_terms); }
void serve_rename(const SharedCall& call) { serve_amendment(call, read_name); }

void serve_create(const SharedCall& call) { serve_draft(call, read_json); }
void serve_create_series(const SharedCall& call) { serve_draft(call, read_series); }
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
  attempt(call, false, read, [call, list] {
    if (!may_wait_for(api::kCatalogue, *call)) return;
    call->services.sale.submit({.command = *list, .abandoned = caller_has_left(*call)},
                               answering(call));
  });
}

// It needs no labels, which an event that is half archived could no longer give.
void serve_archive(const SharedCall& call) {
  auto archive = std::make_shared<api::Archive>();
  const auto read = [call, archive] {
    read_body(*call, [&](json::Fields& body) { *archive = json::read_archive(body); });
  };
  attempt(call, true, read, [call, archive] {
    call->take_for_retry();
    if (!json::parse_event(call->reference) && !may_wait_for(api::kCatalogue, *call)) return;
    call->services.events.find_id(
        call->reference, false,
        [call, archive](std::optional<Named> named, const client::Reply& why) {
          if (!named) return answer_look_up(call, why);
          if (named->reused) return refuse_name(call, named->event);
          if (!may_wait_for(named->event, *call)) return;
          call->services.operators->archive_event(named->event, *archive,
                                                  [call](client::Reply&& reply) {
                                                    if (reply.cause == client::Cause::kAnswered)
                                                      call->group = reply.group;
                                                    answer(call, std::move(reply));
                                                  });
        });
  });
}

}  // namespace tessera::gateway
