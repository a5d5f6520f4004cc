// What a client says when no replica answers. tests/host/server has it against real ones.
#include "tessera/host/client/client.h"

#include <gtest/gtest.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <latch>
#include <set>
#include <thread>

#include "host/net/in_a_copy.h"
#include "tessera/base/codec.h"
#include "tessera/host/client/embedded_client.h"
#include "tessera/host/client/ids.h"
#include "tessera/host/client/outcome.h"
#include "tessera/host/config/address.h"
#include "tessera/host/config/error.h"
#include "tessera/host/net/socket.h"
#include "tessera/replication/wire/strand.h"

namespace tessera::client {
namespace {

constexpr api::EventId kEvent = api::event_id(1, 0);

class SilentGroup : public testing::Test {
 protected:
  static Request hold(api::EventId event = kEvent) {
    return {.event = event, .command = api::HoldBest{.buyer = 1, .count = 2}, .timeout = 200ms};
  }

  net::Socket replica_{{config::kLoopback, 0}, kMiB};
  Options options_{.cluster = {.groups = {{{config::to_string(replica_.address())}}}},
                   .keys = config::generate_keys()};
};

TEST(Judge, ArchivedIsUnknownIfAnEarlierCopyMayHaveWon) {
  const Bytes archived = encode(api::Result{api::Status::kEventArchived});
  EXPECT_EQ(judge({.result = archived}, {}, true, true).outcome, Outcome::kNotDone);
  // Though it was sent only once: the group may have ordered it twice.
  EXPECT_EQ(judge({.result = archived}, {}, true, false).outcome, Outcome::kUnknown);
}

TEST_F(SilentGroup, ATimeoutIsUnknownAndNamesTheIdToRetry) {
  options_.uid = Uid{1, 2};
  const Reply reply = Client(options_).call(hold());
  EXPECT_EQ(reply.outcome, Outcome::kUnknown);
  EXPECT_EQ(reply.cause, Cause::kTimedOut);
  EXPECT_EQ(reply.id, (RequestId{{1, 2}, 1}));
}

TEST_F(SilentGroup, EachCreationThatTimesOutNamesAnIdOfItsOwn) {
  Client client(options_);
  NewEvent event{.name = "gala", .manifest = api::grid_manifest(1, 1, 5, 0), .timeout = 200ms};
  const Reply first = client.create_event(event);
  EXPECT_EQ(first.outcome, Outcome::kUnknown);
  EXPECT_NE(first.id, client.create_event(event).id);
  event.id = first.id;
  EXPECT_EQ(client.create_event(event).id, first.id);
}

TEST_F(SilentGroup, BadInputIsRejectedWithoutSendingAnything) {
  Client client(options_);
  Request large_payload = hold();
  large_payload.payload.resize(kMaxPayloadBytes + 1);
  Amendment two_things{.event = kEvent, .name = "opera"};
  two_things.amend.prices.emplace_back();
  const std::vector<Reply> replies{
      client.call(large_payload),
      client.amend_event(two_things),
      client.call({.command = api::ReserveEvent{"evt_65536"}}),
      client.call({.command = api::AmendEntry{kEvent, "evt_65536"}}),
      client.call({.event = kEvent, .command = api::CreateEvent{Bytes(kMaxCommandBytes)}}),
      client.call(hold(api::group_scope(7))),
      client.create_event({.name = "no seats"})};
  for (const Reply& reply : replies) {
    EXPECT_EQ(reply.outcome, Outcome::kNotDone);
    EXPECT_EQ(reply.cause, Cause::kRejected);
    EXPECT_FALSE(reply.detail.empty());
  }
  replica_.receive(1, [](Address /*from*/, std::span<uint8_t> /*datagram*/) { ADD_FAILURE(); });
}

TEST_F(SilentGroup, AnEventOfAGroupThatTheFileLacksIsNotDeniedWithoutGroup0) {
  const Reply reply = Client(options_).call(hold(api::event_id(1, 7)));
  EXPECT_EQ(reply.outcome, Outcome::kNotDone);
  EXPECT_EQ(reply.cause, Cause::kTimedOut);
  EXPECT_TRUE(reply.detail.starts_with("this client's cluster file has no group 7"));
}

TEST_F(SilentGroup, CountersArePerEventAndOnlySentWritesTakeOne) {
  int ended = 0;
  const auto count = [&](Reply&& /*reply*/) { ++ended; };
  options_.uid = Uid{1, 2};
  EmbeddedClient client(options_);
  Request too_large = hold();
  too_large.payload.resize(kMaxPayloadBytes + 1);
  EXPECT_EQ(client.submit(hold(), count).counter, 1);
  client.submit(too_large, count);
  client.submit({.event = kEvent, .command = api::ReadAvailability{}}, count);
  EXPECT_EQ(client.submit(hold(api::event_id(2, 0)), count).counter, 1);
  EXPECT_EQ(client.submit(hold(), count), (RequestId{{1, 2}, 2}));
  EXPECT_EQ(ended, 0) << "no callback runs within submit";
  EXPECT_EQ(client.open_calls(), 5);
  client.close();
  EXPECT_EQ(ended, 5);
}

TEST_F(SilentGroup, ClosingEndsEveryCallAndThoseThatCallbacksAdd) {
  std::vector<Cause> causes;
  {
    Client client(options_);
    Request patient = hold();
    patient.timeout = Duration::max();
    client.submit(patient, [&](Reply&& first) {
      causes.push_back(first.cause);
      client.submit(hold(), [&](Reply&& second) { causes.push_back(second.cause); });
    });
  }
  EXPECT_EQ(causes, std::vector(2, Cause::kClosed));
}

template <class AnyClient>
void retry_while_unknown(AnyClient& client, Request request, int& tries) {
  client.submit(request, [&client, request, &tries](Reply&& reply) mutable {
    request.id = reply.id;
    if (reply.outcome == Outcome::kUnknown && ++tries < 100'000)
      retry_while_unknown(client, request, tries);
  });
}

TEST_F(SilentGroup, ACallbackThatAlwaysRetriesDoesNotHoldUpAClose) {
  Request request = hold();
  request.id = RequestId{{1, 2}, 1};
  int tries = 0;
  {
    Client client(options_);
    retry_while_unknown(client, request, tries);
  }
  EXPECT_GE(tries, 100);
  EXPECT_LT(tries, 1000);
}

TEST_F(SilentGroup, ACallbackThatSubmitsTwoForEachDoesNotHoldUpAClose) {
  constexpr size_t kTooMany = 1'000'000;
  size_t ended = 0;
  EmbeddedClient client(options_);
  Callback twice = [&](Reply&& /*reply*/) {
    if (++ended >= kTooMany) return;
    client.submit(hold(), std::ref(twice));
    client.submit(hold(), std::ref(twice));
  };
  client.submit(hold(), twice);
  client.close();
  EXPECT_GT(ended, 1000);
  EXPECT_LT(ended, kTooMany);
}

// With many calls open, no submit wakes the client's thread. It must find them by itself, and be
// woken again after a lull.
TEST_F(SilentGroup, ABusyClientTakesEveryCallThoughNothingElseIsDue) {
  Client client(options_);
  Request patient = hold();
  patient.timeout = Duration::max();
  for (int i = 0; i < 100; ++i) client.submit(patient, [](Reply&& /*reply*/) {});
  const auto call = [&client] {
    for (int i = 0; i < 50; ++i) {
      EXPECT_EQ(client.call(hold(api::group_scope(7))).cause, Cause::kRejected);
    }
  };
  for (int round = 0; round < 3; ++round) {
    const std::jthread other(call);
    call();
  }
}

TEST_F(SilentGroup, NoCallbackRunsOnTheThreadThatDestroysAClient) {
  std::optional<Client> client(options_);
  Client& used = *client;
  Callback again = [&, owner = std::this_thread::get_id()](Reply&& /*reply*/) {
    ASSERT_FALSE(std::this_thread::get_id() == owner);
    used.submit(hold(), again);
  };
  used.submit(hold(), again);
  client.reset();
}

TEST_F(SilentGroup, RetriesOfWhatCannotBeSentLetTheLoopSleep) {
  Request request = hold(api::group_scope(7));
  request.id = RequestId{{1, 2}, 1};
  int tries = 0;
  EmbeddedClient client(options_);
  retry_while_unknown(client, request, tries);
  for (const Instant end = net::now() + 200ms; net::now() < end;) {
    net::wait_readable(client.fd(), std::min(client.poll(), end));
  }
  EXPECT_GE(tries, 1);
  EXPECT_LE(tries, 21);
}

// A death test runs in the child of a fork.
TEST_F(SilentGroup, AChildMayDestroyAnInheritedClientButNotUseIt) {
  std::optional<Client> client(options_);
  client->call(hold());
  EXPECT_DEATH((alarm(30), client->call(hold())), "made_in_this_process");
  EXPECT_DEATH(client->submit(hold(), [](Reply&& /*reply*/) {}), "made_in_this_process");
  EXPECT_EXIT((alarm(30), client.reset(), _exit(0)), testing::ExitedWithCode(0), "");
}

TEST_F(SilentGroup, CopiesOfAnEmbeddedClientSendUnderIdsOfTheirOwn) {
  EmbeddedClient client(options_);
  const auto send = [&] {
    const RequestId id = client.submit(hold(), [](Reply&& /*reply*/) {});
    client.poll();
    return encode(id);
  };
  EXPECT_EQ((std::set{send(), net::in_a_copy(send), net::in_a_copy(send), send()}.size()), 4);
}

TEST_F(SilentGroup, CopiesOfAClientKeepTheIdOfACallThatWaitsForItsThread) {
  std::array<int, 2> ends{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), 0);
  std::latch in_callback(1);
  std::latch submitted(1);
  std::latch ended(1);
  pid_t copy = -1;
  RequestId id;
  Client client(options_);
  client.submit(hold(), [&](Reply&& /*reply*/) {
    in_callback.count_down();
    submitted.wait();
    copy = fork();
    if (copy != 0) return;
    // The copy shares the client's descriptors, so it waits until the original is done.
    alarm(30);
    if (char go = 0; read(ends[1], &go, 1) != 1) _exit(1);
  });
  in_callback.wait();
  client.submit(hold(), [&](Reply&& reply) {
    id = reply.id;
    if (copy == 0) _exit(write(ends[1], &id, sizeof id) == sizeof id ? 0 : 1);
    ended.count_down();
  });
  submitted.count_down();
  ended.wait();
  close(ends[1]);
  RequestId of_the_copy;
  ASSERT_EQ(send(ends[0], "g", 1, MSG_NOSIGNAL), 1);
  ASSERT_EQ(read(ends[0], &of_the_copy, sizeof of_the_copy), sizeof of_the_copy);
  EXPECT_EQ(of_the_copy, id);
  close(ends[0]);
  waitpid(copy, nullptr, 0);
}

struct IdsOfAProcess : Ids {
  IdsOfAProcess() : Ids(std::nullopt) {}
  RequestId next(uint64_t event, Instant now) { return with_draw(event, burst.draw(now), now); }
  // Makes the event a busy one, before it has answered.
  void rush(uint64_t event) {
    for (int call = 0; call < 20; ++call) next(event, {});
  }
  Burst burst;
};

TEST(MadeUpIds, AreKeysUntilTheEventHasAnsweredInAFormatWithStrands) {
  IdsOfAProcess ids;
  ids.rush(kEvent);
  ids.on_answer(kEvent, wire::kStrandFormat - 1);
  ids.on_answer(kEvent + 1, wire::kStrandFormat);
  const RequestId key = ids.next(kEvent, {});
  EXPECT_EQ(key.counter, 0);
  EXPECT_NE(ids.next(kEvent, {}), key);
  ids.on_answer(kEvent, wire::kStrandFormat);
  EXPECT_EQ(ids.next(kEvent, {}).counter, 1);
}

TEST(MadeUpIds, AreKeysWhileAnEventsCallsAreFarApartAndLeaveNoGapInItsStrand) {
  IdsOfAProcess ids;
  ids.on_answer(kEvent, wire::kStrandFormat);
  Instant now;
  uint64_t counted = 0;
  for (const Duration gap : {1s, 0s, 1s, 0s}) {
    RequestId id;
    for (int call = 0; call < 20; ++call) {
      id = ids.next(kEvent, now += gap);
      counted += id.counter != 0 ? 1 : 0;
    }
    EXPECT_EQ(id.counter, gap == 0s ? counted : 0);
  }
}

TEST(MadeUpIds, OfABusyEventStayOnItsStrandAmongVeryManyQuietOnes) {
  IdsOfAProcess ids;
  ids.rush(kEvent);
  ids.on_answer(kEvent, wire::kStrandFormat);
  std::set<RequestId> keys;
  Instant now;
  for (uint64_t turn = 1; turn <= 1000; ++turn) {
    ASSERT_EQ(ids.next(kEvent, now += 10ms).counter, turn);
    for (uint64_t serial = 10 * turn; serial < 10 * turn + 20; ++serial) {
      const RequestId key = ids.next(api::event_id(serial, 0), now);
      ASSERT_TRUE(key.counter == 0 && keys.insert(key).second);
      ids.on_answer(api::event_id(serial, 0), wire::kStrandFormat);
    }
  }
}

TEST(MadeUpIds, OfCopiesDifferInTheirDrawsAndSoonInTheirStrands) {
  IdsOfAProcess ids;
  ids.rush(kEvent);
  ids.on_answer(kEvent, wire::kStrandFormat);
  const Uid strand = wire::strand_of(ids.next(kEvent, {}));
  ids.burst.end();
  IdsOfAProcess copy = ids;
  for (uint32_t counter = 2; counter <= wire::kStrandLength; ++counter) {
    const RequestId id = ids.next(kEvent, {});
    ASSERT_EQ(std::pair(wire::strand_of(id), id.counter), std::pair(strand, uint64_t{counter}));
    ASSERT_NE(copy.next(kEvent, {}), id);
  }
  EXPECT_NE(wire::strand_of(copy.next(kEvent, {})), wire::strand_of(ids.next(kEvent, {})));
}

TEST(MadeUpIds, ThatCollideAfterAllEndAsUnknown) {
  const Bytes reused = encode(api::Result{api::Status::kIdReused});
  EXPECT_EQ(judge({.result = reused}, {}, /*fresh=*/true, false).outcome, Outcome::kUnknown);
  EXPECT_EQ(judge({.result = reused}, {}, /*fresh=*/false, false).outcome, Outcome::kNotDone);
}

TEST_F(SilentGroup, AMissingKeyIsAnError) {
  options_.keys.sale.reset();
  EXPECT_THROW(Client{options_}, config::Error);
}

TEST(Outcomes, NotDoneTakesARefusalOrAnIdThatWasNeverSent) {
  using channel::Ending;
  for (const Ending ending : {Ending::kShed, Ending::kTimedOut, Ending::kClosed}) {
    EXPECT_EQ(judge({.ending = ending, .sent = false}, {}, true, false).outcome, Outcome::kNotDone);
    EXPECT_EQ(judge({.ending = ending, .sent = true}, {}, true, false).outcome, Outcome::kUnknown);
    EXPECT_EQ(judge({.ending = ending, .sent = false}, {}, false, false).outcome,
              Outcome::kUnknown);
  }
  const auto retried = [](const api::Result& result) {
    return judge({.sent = true, .result = encode(result)}, {}, false, false).outcome;
  };
  EXPECT_EQ(retried(api::Held{}), Outcome::kDone);
  EXPECT_EQ(retried(api::Conflict{{{7, 2}}}), Outcome::kNotDone);
  EXPECT_EQ(retried(api::Status::kSoldOut), Outcome::kNotDone);
  EXPECT_EQ(retried(api::Status::kEventArchived), Outcome::kUnknown);
  EXPECT_EQ(judge({.sent = true, .result = Bytes{0xff}}, {}, true, false).outcome,
            Outcome::kUnknown);
}

TEST(Keys, OnlyOneSpellingOfAnIdIsCounted) {
  const std::string client = "tessera:0123456789abcdef00000000000000ff:";
  EXPECT_EQ(id_from_key(client + "7"), (RequestId{{.high = 0x0123456789abcdef, .low = 0xff}, 7}));
  for (const char* counter : {"07", "0", "7 ", "", "9007199254740992"})
    EXPECT_EQ(id_from_key(client + counter).counter, 0U) << counter;
}

TEST(Keys, HashAsPublishedSoThatAnyVersionCanRetryThem) {
  // SHA-256("abc") begins ba7816bf8f01cfea 414140de5dae2223.
  EXPECT_EQ(id_from_key("abc"), (RequestId{{0xeacf018fbf1678ba, 0x2322ae5dde404141}, 0}));
}

}  // namespace
}  // namespace tessera::client
