#include "tessera/frontends/gateway/call.h"

#include <absl/functional/function_ref.h>

#include "tessera/tickets/json/commands.h"

namespace tessera::gateway {
namespace {

// Past these, reading a body or writing an answer can take more than some 30 MB.
constexpr size_t kHugeBodyBytes = 1 * kMiB;
constexpr size_t kHugeItems = 32'000;
// About what an item of a reply takes until it is written.
constexpr size_t kItemBytes = 64;

std::optional<Problem> problem_in(absl::FunctionRef<void()> work) {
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
    request.command = call.route.build({body, call.item, call.event->id, call.event->index});
    request.payload = json::read_payload(body);
    body.finish();
  } else {
    request.command = call.route.build({query, call.item, call.event->id, call.event->index});
  }
  query.finish();
  if (api::is_for_catalogue(request.command)) {
    if (request.id) request.id = client::id_in_catalogue(request.event, *request.id);
    request.event = api::kCatalogue;
  }
  return request;
}

// The read has given the stamp, and the news that the event is still there.
http::Response render_manifest(const SharedEvent& event, json::Object body, Stamp stamp) {
  body["revision"] = event->index.revision();
  json::write_stamp(body, stamp);
  http::Response response = json_response(200, body);
  response.body.replace(response.body.rfind('}'), std::string::npos, R"(,"manifest":)");
  response.shared_rest = {event, &event->manifest_text()};
  return response;
}

void fail(const SharedCall& call, const Problem& problem) {
  if (problem.code != api::name_of(api::Status::kUnknownSeat) || call->has_newest) {
    return call->exchange->respond(to_response(problem));
  }
  // The label may have been added since.
  with_revision(call, EventFinder::kNewest, [call] { call->route.serve(call); });
}

// Gives `then` what `work` returns. Without a lane that is here and now, and allocates nothing.
// The call outlasts both.
template <class Work, class Then>
void attempt_in(std::optional<http::Lane> lane, const SharedCall& call, Work work, Then then) {
  struct Attempt {
    void run() {
      problem = problem_in([this] { result = work(); });
    }
    void finish(const SharedCall& call) {
      problem ? fail(call, *problem) : then(std::move(result));
    }

    Work work;
    Then then;
    std::invoke_result_t<Work&> result{};
    std::optional<Problem> problem;
  };
  Attempt here{std::move(work), std::move(then)};
  if (!lane) {
    here.run();
    return here.finish(call);
  }
  const auto away = std::make_shared<Attempt>(std::move(here));
  call->services.loop.offload([away] { away->run(); }, [away, call] { away->finish(call); }, *lane);
}

void with_named(const SharedCall& call, Named named, std::function<void()> then) {
  if (named.reused && call->key) return call->exchange->respond(name_reused(named.event, true));
  call->services.events.find(
      named.event, 0, [call, then = std::move(then)](SharedEvent event, const client::Reply& why) {
        if (!event) return answer_unsent(call, why);
        call->event = std::move(event);
        then();
      });
}

// Its event has been archived, so the name may have gone to another.
void ask_for_name_again(const SharedCall& call, const client::Reply& archived) {
  call->services.events.find_id(call->reference,
                                [call, before = std::exchange(call->recalled, {}), archived](
                                    std::optional<Named> named, const client::Reply&) {
                                  if (!named || named->event == before)
                                    return answer(call, client::Reply(archived));
                                  call->event = nullptr;
                                  call->has_newest = false;
                                  with_named(call, *named, [call] { call->route.serve(call); });
                                });
}

void fetch_labels(const SharedCall& call, client::Reply&& reply) {
  const api::Revision needed = api::revision_of(reply.result.value_or(api::Result{}));
  call->services.events.find(
      call->event->id, needed,
      [call, reply = std::move(reply)](SharedEvent event, client::Reply why) mutable {
        if (event) {
          call->event = std::move(event);
          return answer(call, std::move(reply));
        }
        why.outcome = client::Outcome::kUnknown;  // It was done, but there is no telling what.
        why.stamp = {};
        call->exchange->respond(render(*call, why));
      });
}

http::Lane lane_for(bool huge) { return huge ? http::Lane::kSingleFile : http::Lane::kWide; }

std::optional<http::Lane> lane_for_body(const Call& call, bool heavy) {
  if (!heavy) return std::nullopt;
  return lane_for(call.exchange->request().body.size() > kHugeBodyBytes);
}

}  // namespace

void Call::respond(http::Response response) const {
  if (event) {
    response.headers.push_back({"Tessera-Group", std::to_string(services.homes.of(event->id))});
  }
  exchange->respond(std::move(response));
}

http::Response render(const Call& call, const client::Reply& reply) try {
  json::Object body = json::make_object();
  if (call.event) body["event"] = json::event_text(call.event->id);
  if (call.event && reply.get<api::PackedManifest>() != nullptr) {
    return render_manifest(call.event, std::move(body), reply.stamp);
  }
  if (reply.stamp != Stamp{} && reply.result) {
    json::write_result(body, *reply.result, reply.stamp, call.event ? &call.event->index : nullptr);
    if (api::status_of(*reply.result) == api::Status::kOk) {
      http::Response response = json_response(call.route.success, body);
      // A read's answer is counted at once, since it may wait for its thread or have many takers.
      if (call.is_write() || put_in(&call.services.rooms.reads, response)) return response;
      return to_response(problem_of(http::Fault::kNoRoom));
    }
  }
  Problem problem = problem_of(reply, call.key.has_value());
  problem.unknown = problem.unknown && call.is_write();
  return to_response(problem, body);
} catch (const std::exception& error) {
  return to_response(internal_error(error.what()));
}

void attempt(const SharedCall& call, bool heavy, std::function<void()> work,
             std::function<void()> then) {
  attempt_in(
      lane_for_body(*call, heavy), call,
      [work = std::move(work)] { return work(), std::monostate(); },
      [then = std::move(then)](std::monostate) { then(); });
}

void with_event(const SharedCall& call, std::function<void()> then) {
  if (call->event) return then();
  if (const std::optional<Named> named = call->services.events.recall(call->reference)) {
    call->recalled = named->event;
    return with_named(call, *named, std::move(then));
  }
  call->services.events.find_id(
      call->reference,
      [call, then = std::move(then)](std::optional<Named> named, const client::Reply& why) {
        named ? with_named(call, *named, then) : answer_unsent(call, why);
      });
}

void with_revision(const SharedCall& call, api::Revision least, std::function<void()> then) {
  call->services.events.find(
      call->event->id, least,
      [call, least, then = std::move(then)](SharedEvent event, const client::Reply& why) {
        if (!event) return answer_unsent(call, why);
        call->event = std::move(event);
        call->has_newest |= least == EventFinder::kNewest;
        then();
      });
}

void answer(const SharedCall& call, client::Reply&& reply) {
  if (call->recalled && reply.is(api::Status::kEventArchived))
    return ask_for_name_again(call, reply);
  if (call->event && reply.result &&
      api::revision_of(*reply.result) > call->event->index.revision()) {
    return fetch_labels(call, std::move(reply));
  }
  // A write has taken effect, so its answer is not turned away here.
  http::Claim waiting(call->is_write() ? nullptr : &call->services.rooms.backlog);
  std::optional<http::Lane> lane;
  if (reply.result && json::is_large(*reply.result)) {
    const size_t items = json::items_in(*reply.result);
    if (!waiting.grow_to(std::min(items, 2 * kHugeItems) * kItemBytes)) {
      return call->exchange->respond(to_response(problem_of(http::Fault::kNoRoom)));
    }
    lane = lane_for(items > kHugeItems);
  }
  attempt_in(
      lane, call,
      [call = call.get(), reply = std::move(reply), waiting = std::move(waiting)] {
        return render(*call, reply);
      },
      [call = call.get()](http::Response response) { call->respond(std::move(response)); });
}

void answer_unsent(const SharedCall& call, client::Reply reply) {
  reply.outcome = client::Outcome::kNotDone;
  // The read's position would say that the write was logged, and its key used up.
  if (call->is_write()) reply.stamp = {};
  answer(call, std::move(reply));
}

void serve_command(const SharedCall& call) {
  with_event(call, [call] {
    const bool heavy = call->exchange->request().body.size() > kMaxSaleBodyBytes;
    attempt_in(
        lane_for_body(*call, heavy), call, [call = call.get()] { return build_request(*call); },
        [call](client::Request request) {
          const Services& services = call->services;
          Backend& backend =
              call->route.role == Role::kOperator ? *services.operators : services.sale;
          backend.submit(std::move(request),
                         [call](client::Reply&& reply) { answer(call, std::move(reply)); });
        });
  });
}

}  // namespace tessera::gateway
