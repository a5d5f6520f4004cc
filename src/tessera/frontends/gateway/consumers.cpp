#include "tessera/frontends/gateway/consumers.h"

#include "tessera/frontends/gateway/waiting.h"
#include "tessera/host/client/order_feed.h"
#include "tessera/tickets/json/commands.h"
#include "tessera/tickets/json/feed_receipt.h"

namespace tessera::gateway {
namespace {

// One call may wait for several groups at once, so each request has a place of its own.
client::Submit as_operator(const SharedCall& call) {
  return [call](client::Request request, client::Callback done) {
    std::optional<WaitingRoom::Place> place = place_to_wait_for(request.event, *call);
    if (!place) return done(no_place_to_wait());
    call->services.operators->submit(
        std::move(request), [place = std::make_shared<WaitingRoom::Place>(std::move(*place)),
                             done = std::move(done)](client::Reply&& reply) {
          *place = {};
          done(std::move(reply));
        });
  };
}

void change_consumers(const SharedCall& call, api::Command command) {
  auto request = std::make_shared<client::Request>(
      client::Request{.command = std::move(command), .id = call->key});
  const auto read = [call, request] {
    read_body(*call, [&](json::Fields& body) { request->payload = json::read_payload(body); });
  };
  attempt(call, true, read, [call, request] {
    as_operator(call)(std::move(*request), [call](client::Reply&& reply) {
      if (reply.is(api::Status::kInvalid) && reply.cause == client::Cause::kAnswered)
        reply.detail = json::kConsumerRules;
      answer(call, std::move(reply));
    });
  });
}

}  // namespace

void serve_consumers(const SharedCall& call) {
  attempt(
      call, false, [call] { call->query_fields().finish(); },
      [call] {
        client::list_consumers(as_operator(call), client::kDefaultTimeout, answering(call));
      });
}

void serve_add_consumer(const SharedCall& call) {
  change_consumers(call, api::AddConsumer{call->item});
}

void serve_drop_consumer(const SharedCall& call) {
  change_consumers(call, api::DropConsumer{call->item});
}

void serve_order_feed(const SharedCall& call) {
  auto wanted = std::make_shared<client::FeedRead>(client::FeedRead{call->item});
  const auto read = [call, wanted] {
    json::Fields query = call->query_fields();
    wanted->limit = query.number_or("limit", wanted->limit);
    query.finish();
  };
  attempt(call, false, read,
          [call, wanted] { client::read_feed(as_operator(call), *wanted, answering(call)); });
}

void serve_acknowledge(const SharedCall& call) {
  auto receipt = std::make_shared<api::FeedReceipt>();
  const auto read = [call, receipt] {
    read_body(*call, [&](json::Fields& body) {
      *receipt = json::parse_receipt(body.text("receipt"), call->item);
    });
  };
  attempt(call, true, read, [call, receipt] {
    call->take_for_retry();
    client::acknowledge(as_operator(call), *receipt, client::kDefaultTimeout, answering(call));
  });
}

}  // namespace tessera::gateway
