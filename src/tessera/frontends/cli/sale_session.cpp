#include "tessera/frontends/cli/sale_session.h"

#include <fmt/core.h>

#include <random>

#include "tessera/frontends/cli/sale_input.h"
#include "tessera/frontends/cli/sale_output.h"
#include "tessera/tickets/json/results.h"

namespace tessera::cli {
namespace {

std::string random_key() {
  std::random_device random;
  return fmt::format("{:08x}{:08x}{:08x}{:08x}", random(), random(), random(), random());
}

}  // namespace

CLI::App& SaleSession::add(CLI::App& parent, const std::string& name, const std::string& help,
                           Kind kind, KeyKind role, std::function<void(SaleSession&)> action) {
  const auto session = std::make_shared<SaleSession>();
  session->kind_ = kind;
  session->role_ = role;
  CLI::App& command = *parent.add_subcommand(name, help);
  if (kind != Kind::kCatalogue) {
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
  command.callback([session, action = std::move(action)] {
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

api::EventId SaleSession::event(bool may_be_retry) {
  if (!event_) event_ = json::parse_event(event_text_);
  if (!event_) {
    const client::Reply reply =
        require_done(client().call({.command = api::FindEvent{event_text_}, .timeout = timeout_}));
    const auto& entry = std::get<api::EventEntry>(reply.result.value());
    event_ = entry.event;
    if (entry.name_reused && (may_be_retry || !key_.empty())) {
      constexpr api::Status kStatus = api::Status::kNameReused;
      // An earlier try with this key may have reached the archived event.
      fail(!key_.empty(), api::name_of(kStatus), api::meaning_of(kStatus),
           {{"event", json::event_text(entry.event)}});
    }
    name_reused_ = entry.name_reused;
  }
  return *event_;
}

const api::PackedManifest& SaleSession::packed_manifest() {
  if (!packed_manifest_) {
    const client::Reply reply = require_done(
        client().call({.event = event(), .command = api::ReadManifest{}, .timeout = timeout_}));
    packed_manifest_ = reply.as<api::PackedManifest>();
  }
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

RequestId SaleSession::request_id() {
  if (key_.empty()) key_ = random_key();
  return client::id_from_key(key_);
}

client::Reply SaleSession::try_call(api::Command command) {
  client::Request request{.command = std::move(command), .timeout = timeout_};
  const bool for_catalogue = api::is_for_catalogue(request.command);
  if (!for_catalogue) {
    // First, so that little can fail between a write and the showing of its answer. Unpacking it
    // takes as long as all the rest, so that waits until a label is needed.
    packed_manifest();
    request.event = event();
  }
  if (kind_ == Kind::kKeyed) {
    const api::EventId about = event();
    request.id = for_catalogue ? client::id_in_catalogue(about, request_id()) : request_id();
    request.payload = copy_of(bytes_of(payload_));
  }
  return client().call(std::move(request));
}

client::Reply SaleSession::require_done(client::Reply reply) {
  if (reply.outcome == client::Outcome::kDone) return reply;
  // Without a key, a write's command has got no further than its look-ups.
  const bool keyed = !key_.empty();
  if (!reply.result) {
    const bool unknown = kind_ == Kind::kKeyed ? keyed : reply.outcome == client::Outcome::kUnknown;
    if (reply.cause == client::Cause::kShed) {
      fail(unknown, "overloaded", "The event's group is past its capacity", {});
    }
    json::Object why = json::make_object();
    if (!reply.detail.empty()) why["detail"] = json::utf8_only(reply.detail);
    fail(unknown, "timed_out", "The event's group did not answer in time", std::move(why));
  }
  const api::Status status = api::status_of(*reply.result);
  if (reply.cause == client::Cause::kRejected) refuse(status, reply.detail);
  // A look-up's position would say that the write was logged, and its key used up.
  const bool only_looked_up = kind_ == Kind::kKeyed && reply.id == RequestId{};
  // Archiving drops the stored results, and with them the answer to an earlier try.
  fail(keyed && status == api::Status::kEventArchived, api::name_of(status),
       api::meaning_of(status), only_looked_up ? json::Object() : to_json(reply));
}

json::Object SaleSession::to_json(const client::Reply& reply) {
  json::Object object = json::make_object();
  const api::Result& result = reply.result.value();
  json::write_result(object, result, reply.stamp,
                     json::has_labels(result) ? &index_for(reply) : nullptr);
  return object;
}

void SaleSession::print(const json::Object& object) const {
  write_output(json_ ? json::to_text(object) + '\n' : to_plain_text(object));
}

void SaleSession::refuse(api::Status status, const std::string& detail, json::Object extra) const {
  extra["detail"] = json::utf8_only(detail);
  fail(false, api::name_of(status), api::meaning_of(status), std::move(extra));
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
                          code == api::name_of(api::Status::kNameReused);
    if (extra.contains("key") && !for_good)
      fmt::print(stderr, "To learn the outcome, repeat the command with that --key{}.\n",
                 name_reused_ ? " and event" : "");
  }
  throw CLI::RuntimeError(unknown ? kExitUnknown : kExitNotDone);
}

}  // namespace tessera::cli
