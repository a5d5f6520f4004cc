#include "tessera/frontends/gateway/call.h"

#include <absl/functional/function_ref.h>

#include "tessera/frontends/gateway/date_names.h"
#include "tessera/frontends/gateway/routes.h"
#include "tessera/frontends/gateway/waiting.h"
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
  client::Request request{
      .event = call.event->id, .id = call.key, .abandoned = caller_has_left(call)};
  request.id_is_new = call.exchange->request().first_try;
  call.neighbours.begin(/*needs_ids=*/call.key.has_value());
  const auto build = [&call](json::Fields& fields) {
    return call.route.build({fields, call.item, call.event->id, call.event->index, call.neighbours,
                             call.name_is_reused ? call.reference : std::string_view()});
  };
  json::Fields query = call.query_fields();
  if (call.is_write()) {
    const json::Document parsed(call.exchange->request().body);
    json::Fields body(parsed);
    request.command = build(body);
    request.payload = json::read_payload(body);
    body.finish();
  } else {
    request.command = build(query);
  }
  query.finish();
  return request;
}

// The read has given the stamp, and the news that the event is still there.
http::Response render_manifest(const Call& call, Stamp stamp) {
  json::Writer body;
  json::write_event(body, call.event->id);
  body["revision"] = call.event->index.revision();
  json::write_stamp(body, stamp);
  http::Response response = json_response(200, body);
  response.body.replace(response.body.rfind('}'), std::string::npos, R"(,"manifest":)");
  response.shared_rest = call.event->manifest_text(call.services.rooms.reads);
  return response.shared_rest ? response : to_response(problem_of(http::Fault::kNoRoom));
}

void mend_neighbours(const SharedCall& call, std::function<void()> then) {
  call->neighbours.mend([call](api::EventId event) { return may_wait_for(event, *call); },
                        [call, then = std::move(then)](const client::Reply* failure) {
                          failure != nullptr ? answer_look_up(call, *failure) : then();
                        });
}

void fail(const SharedCall& call, Problem problem) {
  if (call->neighbours.may_mend(problem.code == api::name_of(api::Status::kUnknownSeat))) {
    return mend_neighbours(call, [call] { call->route.serve(call); });
  }
  // An earlier try may have taken effect while a date in the body still had that name.
  problem.unknown |= problem.code == api::name_of(api::Status::kNameReused);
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
  if (!lane) {
    std::optional<std::invoke_result_t<Work&>> result;
    const std::optional<Problem> problem = problem_in([&] { result.emplace(work()); });
    return result ? then(std::move(*result)) : fail(call, problem.value_or(Problem()));
  }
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
  const auto away = std::make_shared<Attempt>(Attempt{std::move(work), std::move(then)});
  call->services.loop.offload([away] { away->run(); }, [away, call] { away->finish(call); }, *lane);
}

bool needs_id(const Call& call) {
  // A key and a stream's cursor come as headers.
  if (call.key || (!call.is_write() && call.exchange->request().last_event_id)) return true;
  if (call.route.path.ends_with("/cancel")) return true;
  const std::string_view item = call.route.path.substr(call.route.path.rfind('{') + 1);
  return json::needs_event_id(item.substr(0, item.find('}'))) ||
         std::ranges::any_of(call.query.get_object(),
                             [](const auto& given) { return json::needs_event_id(given.key()); });
}

void refuse_empty_body(const Call& call) {
  Problem problem =
      problem_of(api::Status::kInvalid, "the body is empty; send {} for all the places");
  // A gateway of release 0.3.0 may have carried out an earlier try.
  problem.unknown = call.key.has_value();
  call.exchange->respond(to_response(problem));
}

// What the call's reference meant when it was last looked up.
std::optional<Named> recall_name(Call& call) {
  const std::optional<Named> named = call.services.events.recall(call.reference);
  // A refusal names the event, and nothing would show that the one in the cache is archived by now.
  if (!named || (named->reused && needs_id(call))) return std::nullopt;
  call.recalled = named->event;
  call.name_is_reused = named->reused;
  return named;
}

// Whether the call has its event without waiting.
bool has_event(Call& call) {
  if (call.event) return true;
  if (const auto named = recall_name(call)) call.event = call.services.events.cached(named->event);
  return call.event != nullptr;
}

void with_named(const SharedCall& call, Named named, std::function<void()> then) {
  if (named.reused && needs_id(*call)) return refuse_name(call, named.event);
  call->name_is_reused = named.reused;
  if (!may_wait_for(named.event, *call)) return;
  call->services.events.find(
      named.event, 0, [call, then = std::move(then)](SharedEvent event, const client::Reply& why) {
        if (why.is(api::Status::kEventArchived)) call->group = why.group;
        if (!event) return answer_look_up(call, why);
        call->event = std::move(event);
        then();
      });
}

void deliver(const SharedCall& call, client::Reply&& reply);

// Its event has been archived, so the name may have gone to another.
void ask_for_name_again(const SharedCall& call, const client::Reply& archived) {
  call->services.events.find_id(call->reference, is_urgent(call->route),
                                [call, before = std::exchange(call->recalled, {}), archived](
                                    std::optional<Named> named, const client::Reply& why) {
                                  if (named && named->event == before)
                                    return deliver(call, client::Reply(archived));
                                  call->event = nullptr;
                                  call->has_newest = false;
                                  if (!named) return answer_look_up(call, why);
                                  // A purchase or refund may be in the export of the event that is
                                  // gone.
                                  if (call->item.empty()) call->operation.start_over();
                                  with_named(call, *named, [call] { call->route.serve(call); });
                                });
}

void fetch_labels(const SharedCall& call, client::Reply&& reply) {
  const api::Revision needed = api::revision_of(reply.result.value_or(api::Result{}));
  call->services.events.find(
      call->event->id, needed,
      [call, needed, reply = std::move(reply)](SharedEvent event, client::Reply why) mutable {
        if (!event) {
          call->recalled.reset();
          return answer_look_up(call, std::move(why));
        }
        // It shows terms, which are known for the newest revision only.
        const bool outdated =
            event->index.revision() != needed && reply.get<api::Availability>() != nullptr;
        call->event = std::move(event);
        outdated ? call->route.serve(call) : deliver(call, std::move(reply));
      });
}

http::Lane lane_for(bool huge) { return huge ? http::Lane::kSingleFile : http::Lane::kWide; }

std::optional<http::Lane> lane_for_body(const Call& call, bool heavy) {
  if (!heavy) return std::nullopt;
  return lane_for(call.exchange->request().body.size() > kHugeBodyBytes);
}

void write_answer(const SharedCall& call, client::Reply&& reply) {
  if (!reply.result || !json::is_large(*reply.result)) return call->respond(render(*call, reply));
  // A write has taken effect, so its answer is not turned away here.
  http::Claim waiting(call->is_write() ? nullptr : &call->services.rooms.backlog);
  const size_t items = json::items_in(*reply.result);
  if (!waiting.grow_to(std::min(items, 2 * kHugeItems) * kItemBytes)) {
    return call->exchange->respond(to_response(problem_of(http::Fault::kNoRoom)));
  }
  const bool sells = call->is_write() && call->route.role != Role::kOperator;
  attempt_in(
      sells ? http::Lane::kUrgent : lane_for(items > kHugeItems), call,
      [call = call.get(), reply = std::move(reply), waiting = std::move(waiting)] {
        return render(*call, reply);
      },
      [call = call.get()](http::Response response) { call->respond(std::move(response)); });
}

void deliver(const SharedCall& call, client::Reply&& reply) {
  if (call->recalled && reply.is(api::Status::kEventArchived))
    return ask_for_name_again(call, reply);
  // The group that is silent may have only an archived event of this name.
  if (call->recalled && reply.cause == client::Cause::kTimedOut)
    call->services.events.find_id(call->reference, false, [](auto&&...) {});
  if (call->event && reply.result &&
      api::revision_of(*reply.result) > call->event->index.revision()) {
    return fetch_labels(call, std::move(reply));
  }
  if (reply.result && !call->neighbours.can_show(*reply.result)) {
    return mend_neighbours(
        call, [call, reply = std::move(reply)]() mutable { deliver(call, std::move(reply)); });
  }
  std::vector<api::EventId> dates;
  if (reply.result && !call->is_write()) dates = json::dates_in(*reply.result);
  if (dates.empty()) return write_answer(call, std::move(reply));
  call->services.date_names.find(std::move(dates),
                                 [call, reply = std::move(reply)](json::DateNames names) mutable {
                                   call->neighbours.names = std::move(names);
                                   write_answer(call, std::move(reply));
                                 });
}

}  // namespace

void Call::add_origin(http::Response& response) const {
  if (const std::optional<GroupId> home = event ? services.homes.of(event->id) : group)
    response.headers.push_back({"Tessera-Group", std::to_string(*home)});
  if (!is_write()) response.headers.push_back({"Tessera-Cluster", services.cluster_id});
}

void Call::respond(http::Response response) const {
  add_origin(response);
  exchange->respond(std::move(response));
}

std::function<bool()> caller_has_left(const Call& call) {
  return [exchange = call.exchange.get()] { return exchange->peer_has_closed(); };
}

http::Response render(const Call& call, const client::Reply& reply) try {
  if (call.event && reply.get<api::PackedManifest>() != nullptr)
    return render_manifest(call, reply.stamp);
  json::Writer body;
  const bool logged = reply.stamp != Stamp{};
  std::optional<Problem> problem;
  if (!logged || !reply.is(api::Status::kOk)) {
    problem = problem_of(reply);
    problem->unknown = problem->unknown && call.is_write();
    if (logged && reply.get<api::Unlisted>() != nullptr)
      problem->detail.clear();  // It has its own.
    write_problem(body, *problem);
  }
  // An entry names its event itself.
  if (call.event && !(logged && reply.get<api::EventEntry>() != nullptr))
    json::write_event(body, call.event->id);
  if (logged && reply.result) {
    json::write_result(body, *reply.result, reply.stamp, call.event ? &call.event->index : nullptr,
                       &call.neighbours);
  }
  http::Response response =
      problem ? problem_response(*problem, body) : json_response(call.route.success, body);
  // A read's answer is counted at once, since it may wait for its thread or have many takers.
  if (!problem && !call.is_write() && !put_in(&call.services.rooms.reads, response))
    response = to_response(problem_of(http::Fault::kNoRoom));
  return response;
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
  if (const auto named = recall_name(*call)) return with_named(call, *named, std::move(then));
  if (!may_wait_for(api::kCatalogue, *call)) return;
  call->services.events.find_id(
      call->reference, is_urgent(call->route),
      [call, then = std::move(then)](std::optional<Named> named, const client::Reply& why) {
        named ? with_named(call, *named, then) : answer_look_up(call, why);
      });
}

void with_revision(const SharedCall& call, api::Revision least, std::function<void()> then) {
  call->services.events.find(
      call->event->id, least,
      [call, least, then = std::move(then)](SharedEvent event, const client::Reply& why) {
        if (!event) return answer_look_up(call, why);
        call->event = std::move(event);
        call->has_newest |= least == EventFinder::kNewest;
        then();
      });
}

void answer(const SharedCall& call, client::Reply&& reply) {
  deliver(call,
          call->is_write() ? call->operation.after_write(std::move(reply)) : std::move(reply));
}

client::Callback answering(const SharedCall& call) {
  return [call](client::Reply&& reply) { answer(call, std::move(reply)); };
}

void read_body(const Call& call, const std::function<void(json::Fields&)>& read) {
  call.query_fields().finish();
  const json::Document parsed(call.exchange->request().body);
  json::Fields body(parsed);
  read(body);
  body.finish();
}

void answer_look_up(const SharedCall& call, client::Reply reply) {
  deliver(call,
          call->is_write() ? call->operation.after_look_up(std::move(reply)) : std::move(reply));
}

void refuse_name(const SharedCall& call, api::EventId event) {
  const Problem problem =
      problem_of(call->operation.after_look_up(client::rejection(api::Status::kNameReused)));
  call->exchange->respond(to_response(problem, {{"event", json::event_text(event)}}));
}

void serve_command(const SharedCall& call) {
  if (!has_event(*call)) return with_event(call, [call] { serve_command(call); });
  if (call->route.body == Body::kNarrows && call->exchange->request().body.empty())
    return refuse_empty_body(*call);
  if (!may_wait_for(call->event->id, *call)) return;
  const bool heavy = call->exchange->request().body.size() > kMaxSaleBodyBytes;
  attempt_in(
      lane_for_body(*call, heavy), call, [call = call.get()] { return build_request(*call); },
      [call](client::Request&& request) {
        // Only a name can make it start again. The next call finds this memory in the cache.
        if (json::parse_event(call->reference)) call->exchange->request().free_body();
        const Services& services = call->services;
        Backend& backend =
            call->route.role == Role::kOperator ? *services.operators : services.sale;
        backend.submit(
            std::move(request), [call](client::Reply&& reply) { answer(call, std::move(reply)); },
            call.get());
      });
}

void serve_manifest(const SharedCall& call) {
  const auto found = [call](SharedEvent event, const client::Reply& reply) {
    if (event) call->event = std::move(event);
    answer(call, client::Reply(reply));
  };
  with_event(call, [call, found] {
    attempt(
        call, false, [&] { call->query_fields().finish(); },
        [&] { call->services.events.find(call->event->id, EventFinder::kNewest, found); });
  });
}

}  // namespace tessera::gateway
