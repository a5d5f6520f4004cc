#include "tessera/gateway/call.h"

#include "tessera/json/commands.h"

namespace tessera::gateway {
namespace {

std::optional<Problem> problem_in(const std::function<void()>& work) {
  try {
    work();
    return std::nullopt;
  } catch (const json::Error& error) {
    return problem_of(error.status(), error.what());
  } catch (const std::exception& error) {
    return internal_error(error.what());
  }
}

client::Request build_request(const Call& call) {
  client::Request request{.event = call.event->id, .id = call.key};
  json::Fields query = call.query_fields();
  if (call.is_write()) {
    const json::Value parsed = json::parse(call.exchange->request().body);
    json::Fields body(parsed);
    request.command = call.route.build({body, call.item, call.event->index});
    request.payload = json::read_payload(body);
    body.finish();
  } else {
    request.command = call.route.build({query, call.item, call.event->index});
  }
  query.finish();
  return request;
}

// The read gives only the stamp, and the news that the event is still there.
http::Response render_manifest(const Event& event, json::Object body, Stamp stamp) {
  json::write_stamp(body, stamp);
  http::Response response = json_response(200, body);
  response.body.insert(response.body.rfind('}'), R"(,"manifest":)" + event.manifest_text());
  return response;
}

}  // namespace

http::Response render(const Call& call, const client::Reply& reply) {
  json::Object body = json::make_object();
  if (call.event) body["event"] = json::event_text(call.event->id);
  if (reply.get<api::PackedManifest>() != nullptr) {
    return render_manifest(*call.event, std::move(body), reply.stamp);
  }
  if (reply.stamp != Stamp{} && reply.result) {
    json::write_result(body, *reply.result, reply.stamp, call.event ? &call.event->index : nullptr);
    if (api::status_of(*reply.result) == api::Status::kOk) {
      return json_response(call.route.success, body);
    }
  }
  Problem problem = problem_of(reply, call.key.has_value());
  problem.unknown = problem.unknown && call.is_write();
  return to_response(problem, body);
}

void attempt(const SharedCall& call, bool heavy, std::function<void()> work,
             std::function<void()> then) {
  const auto finish = [](const Call& call, const std::optional<Problem>& problem,
                         const std::function<void()>& then) {
    if (problem) return call.exchange->respond(to_response(*problem));
    then();
  };
  if (!heavy) return finish(*call, problem_in(work), then);
  auto problem = std::make_shared<std::optional<Problem>>();
  call->services.loop.offload(
      [problem, work = std::move(work)] { *problem = problem_in(work); },
      [finish, call, problem, then = std::move(then)] { finish(*call, *problem, then); });
}

void with_event(const SharedCall& call, std::function<void()> then) {
  call->services.events.find(
      call->reference, [call, then = std::move(then)](SharedEvent event, const client::Reply& why) {
        if (!event) return answer_unsent(call, why);
        call->event = std::move(event);
        then();
      });
}

void answer(const SharedCall& call, client::Reply&& reply) {
  const bool heavy = reply.result && json::is_large(*reply.result);
  auto state = std::make_shared<std::pair<client::Reply, http::Response>>();
  state->first = std::move(reply);
  attempt(
      call, heavy, [call, state] { state->second = render(*call, state->first); },
      [call, state] { call->exchange->respond(state->second); });
}

void answer_unsent(const SharedCall& call, client::Reply reply) {
  reply.outcome = client::Outcome::kNotDone;
  // The read's position would say that the write was logged, and its key used up.
  if (call->is_write()) reply.stamp = {};
  answer(call, std::move(reply));
}

void serve_command(const SharedCall& call) {
  with_event(call, [call] {
    auto request = std::make_shared<client::Request>();
    attempt(
        call, call->exchange->request().body.size() > kMaxSaleBodyBytes,
        [call, request] { *request = build_request(*call); },
        [call, request] {
          const Services& services = call->services;
          Backend& backend =
              call->route.role == Role::kOperator ? *services.operators : services.sale;
          backend.submit(std::move(*request),
                         [call](client::Reply&& reply) { answer(call, std::move(reply)); });
        });
  });
}

}  // namespace tessera::gateway
