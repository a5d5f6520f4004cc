#include "tessera/frontends/cli/sale_session.h"

#include <fmt/core.h>

#include <thread>

#include "tessera/frontends/cli/sale_input.h"
#include "tessera/frontends/cli/sale_output.h"
#include "tessera/host/os/clock.h"
#include "tessera/tickets/json/results.h"

namespace tessera::cli {
namespace {

std::string random_key() {
  const Uid key = config::random_uid();
  return fmt::format("{:016x}{:016x}", key.high, key.low);
}

}  // namespace

CLI::App& SaleSession::add(CLI::App& parent, const std::string& name, const std::string& help,
                           Kind kind, KeyKind role, std::function<void(SaleSession&)> action) {
  const auto session = std::make_shared<SaleSession>();
  session->kind_ = kind;
  session->role_ = role;
  CLI::App& command = *parent.add_subcommand(name, help);
  if (kind != Kind::kCatalogue && kind != Kind::kCatalogueWrite) {
    command.add_option("event", session->event_text_, "The event's name or ID")->required();
  }
  session->cluster_.add_to(command);
  command.add_flag("--json", session->json_, "Print JSON, as the gateway does");
  add_duration(command, "--timeout", session->timeout_, "How long to wait for each answer");
  if (kind == Kind::kKeyed) {
    command.add_option("--key", session->key_,
                       "An idempotency key: a repeat gives the first answer");
    auto* text = command.add_option("--payload", session->payload_, "Text to log with the request");
    command
        .add_option_function<std::string>(
            "--payload-file",
            [session](const std::string& file) {
              session->payload_ = read_input(file, kMaxPayloadBytes);
            },
            "The same from a file, or - for standard input")
        ->excludes(text);
  }
  command.callback([&command, session, action = std::move(action)] {
    session->needs_id_ = std::ranges::any_of(command.parse_order(), [](const CLI::Option* given) {
      return json::needs_event_id(given->get_single_name());
    });
    if (session->has_key() || session->is_repeatable())
      session->operation_ = client::Operation(client::Operation::Tries::kKeyed);
    try {
      action(*session);
    } catch (const json::Error& error) {
      session->refuse(error.status(), error.what());
    }
  });
  return command;
}

client::Client& SaleSession::client() {
  if (!client_) {
    client_ = std::make_unique<client::Client>(
        client::load_options(cluster_.file, role_, cluster_.key_folder()));
  }
  return *client_;
}

client::Reply SaleSession::look_up(api::EventId scope, const api::Command& command) {
  const bool writes = kind_ == Kind::kKeyed || is_repeatable();
  client::Reply reply =
      client().call({.event = scope, .command = command, .timeout = timeout_, .urgent = urgent_});
  // A package names several events.
  if (const auto* find = std::get_if<api::FindEvent>(&command);
      find != nullptr && find->name != event_text_ && reply.detail.empty())
    reply.detail = "this is about " + json::quote(find->name);
  return require_done(writes ? operation_.after_look_up(std::move(reply)) : std::move(reply));
}

api::EventId SaleSession::event(bool needs_id) {
  if (!event_) event_ = json::parse_event(event_text_);
  if (!event_) {
    const client::Reply reply = look_up(api::kCatalogue, api::FindEvent{event_text_});
    const auto& entry = reply.as<api::EventEntry>();
    event_ = entry.event;
    name_reused_ = entry.name_reused;
  }
  if (name_reused_ && (needs_id || needs_id_)) {
    report(operation_.after_look_up(client::rejection(api::Status::kNameReused)),
           {{"event", json::event_text(*event_)}});
  }
  return *event_;
}

const api::PackedManifest& SaleSession::packed_manifest() {
  if (!packed_manifest_)
    packed_manifest_ = look_up(event(), api::ReadManifest{}).as<api::PackedManifest>();
  return *packed_manifest_;
}

const api::SeatIndex& SaleSession::index() {
  if (!index_) index_ = index_of(packed_manifest());
  return *index_;
}

const api::SeatIndex& SaleSession::index_for(const client::Reply& reply) {
  if (revision_of(reply.result.value()) > api::revision_after(packed_manifest().past_prices)) {
    packed_manifest_.reset();
    index_.reset();
  }
  return index();
}

api::EventId SaleSession::id_of(std::string_view reference) {
  if (const std::optional<api::EventId> id = json::parse_event(reference); id > api::kCatalogue)
    return *id;
  const client::Reply reply = look_up(api::kCatalogue, api::FindEvent{std::string(reference)});
  const auto& entry = reply.as<api::EventEntry>();
  if (entry.name_reused && needs_id_) throw json::name_reused(reference, entry.event);
  return entry.event;
}

SaleSession::Found SaleSession::find(std::string_view reference) {
  const api::EventId event = id_of(reference);
  return {event, labels(event, 0)};
}

const api::SeatIndex& SaleSession::labels(api::EventId event, api::Revision least) {
  const auto known = neighbours_.find(event);
  if (known != neighbours_.end() && known->second.revision() >= least) return known->second;
  const client::Reply reply =
      look_up(event, api::ReadManifest{.even_archived = api::is_date(event)});
  return neighbours_.insert_or_assign(event, index_of(reply.as<api::PackedManifest>()))
      .first->second;
}

RequestId SaleSession::request_id() {
  if (key_.empty()) key_ = random_key();
  return client::id_from_key(key_);
}

client::Reply SaleSession::try_call(api::Command command) {
  client::Request request{.command = std::move(command), .timeout = timeout_};
  urgent_ = api::is_urgent(request.command);
  if (!api::is_for_catalogue(request.command)) {
    // First, so that little can fail between a write and the showing of its answer. Unpacking it
    // takes as long as all the rest, so that waits until a label is needed.
    packed_manifest();
    request.event = event();
  }
  if (kind_ == Kind::kKeyed) {
    request.id = request_id();
    request.payload = copy_of(bytes_of(payload_));
  } else if (!is_repeatable()) {
    return client().call(std::move(request));
  }
  return operation_.after_write(client().call(std::move(request)));
}

client::Reply SaleSession::read_page(const api::Command& command) {
  constexpr Duration kPauseAfterShed = 200ms;
  for (const Instant deadline = os::now() + timeout_;;
       std::this_thread::sleep_for(kPauseAfterShed)) {
    client::Reply reply = try_call(command);
    if (reply.cause != client::Cause::kShed || os::now() >= deadline)
      return require_done(std::move(reply));
  }
}

client::Reply SaleSession::try_amend(client::Amendment amendment) {
  packed_manifest();  // As in try_call, an event that is archived then gets no write.
  amendment.event = event();
  amendment.id = request_id();
  amendment.timeout = timeout_;
  amendment.payload = copy_of(bytes_of(payload_));
  return operation_.after_write(client().amend_event(std::move(amendment)));
}

client::Reply SaleSession::require_done(client::Reply reply) {
  if (reply.outcome == client::Outcome::kDone) return reply;
  json::Object extra = reply.result && reply.stamp != Stamp{} ? to_json(reply) : json::Object();
  if (!reply.detail.empty()) extra["detail"] = json::utf8_only(reply.detail);
  report(reply, std::move(extra));
}

void SaleSession::report(const client::Reply& reply, json::Object extra) const {
  const bool unknown = reply.outcome == client::Outcome::kUnknown;
  if (reply.result) {
    const api::Status status = api::status_of(*reply.result);
    fail(unknown, api::name_of(status), api::meaning_of(status), std::move(extra));
  }
  if (reply.cause == client::Cause::kShed) {
    const auto [code, title] = client::shedding_of(reply);
    if (reply.detail == title) extra.erase("detail");
    fail(unknown, code, title, std::move(extra));
  }
  fail(unknown, "timed_out", "The event's group did not answer in time", std::move(extra));
}

void SaleSession::learn_names(const std::vector<api::EventId>& dates) {
  // Without group 0 the dates go by their IDs alone, and the answer is not kept waiting for long.
  constexpr Duration kPatienceForNames = 2s;
  if (dates.empty()) return;
  const client::Reply listed = client().call(
      {.command = json::listing_of(dates), .timeout = std::min(timeout_, kPatienceForNames)});
  if (const auto* page = listed.get<api::EventPage>()) {
    for (const api::EventEntry& entry : page->events) names[entry.event] = entry.name;
  }
}

json::Object SaleSession::to_json(const client::Reply& reply) {
  json::Object object = json::make_object();
  const api::Result& result = reply.result.value();
  // A write's JSON must be the same for a retry, even after a rename.
  if (kind_ == Kind::kPlain || !json_) learn_names(json::dates_in(result));
  json::write_result(object, result, reply.stamp,
                     json::has_labels(result) ? &index_for(reply) : nullptr, this);
  return object;
}

void SaleSession::print(const json::Object& object) const {
  write_output(json_ ? json::to_text(object) + '\n' : to_plain_text(object));
}

void SaleSession::refuse(api::Status status, const std::string& detail, json::Object extra) const {
  extra["detail"] = json::utf8_only(detail);
  report(operation_.after_look_up(client::rejection(status)), std::move(extra));
}

void SaleSession::fail(bool unknown, std::string_view code, std::string_view title,
                       json::Object extra) const {
  if (unknown && !key_.empty()) extra["key"] = json::utf8_only(key_);
  if (unknown && name_reused_) extra["event"] = json::event_text(event_.value_or(0));
  if (json_) {
    json::Object problem{
        {"outcome", unknown ? "unknown" : "not_done"}, {"code", code}, {"title", title}};
    problem.insert(extra.begin(), extra.end());
    print(problem);
  } else {
    fmt::print(stderr, "{}: {} ({})\n{}", unknown ? "Outcome unknown" : "Not done", title, code,
               to_plain_text(extra));
    const bool for_good = code == api::name_of(api::Status::kEventArchived) ||
                          code == api::name_of(api::Status::kIdReused) ||
                          code == api::name_of(api::Status::kNameReused);
    if (extra.contains("key") && !for_good)
      fmt::print(stderr, "To learn the outcome, repeat the command with that --key{}.\n",
                 name_reused_ ? " and event" : "");
  }
  throw CLI::RuntimeError(unknown ? kExitUnknown : kExitNotDone);
}

}  // namespace tessera::cli
