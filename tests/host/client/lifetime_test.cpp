// A client may live as long as its program does, and end wherever its last owner does.
#include <gtest/gtest.h>
#include <sys/wait.h>

#include <future>
#include <thread>

#include "tessera/host/client/client.h"
#include "tessera/host/client/embedded_client.h"
#include "tessera/host/config/address.h"
#include "tessera/host/net/socket.h"

namespace tessera::client {
namespace {

// A group that never answers, and a client that has a last word for it.
template <class Kind>
struct Shop {
  ~Shop() {
    if (client) farewell(*client);
  }

  net::Socket replica{{config::kLoopback, 0}, kMiB};
  Options options{.cluster = {.groups = {{{config::to_string(replica.address())}}}},
                  .keys = config::generate_keys()};
  std::shared_ptr<Kind> client;
  std::function<void(Kind&)> farewell = [](Kind&) {};
};

Request brief_purchase() {
  return {.event = api::event_id(1, 0),
          .command = api::Purchase{},
          .payload = Bytes(8 * kKiB),
          .timeout = 100ms};
}

// Each death test then starts a process in which OpenSSL has not been used.
class Lifetime : public testing::Test {
 protected:
  Lifetime() { GTEST_FLAG_SET(death_test_style, "threadsafe"); }
};

template <class Kind>
void exit_with_a_static(void (*call)(Kind&)) {
  static Shop<Kind> shop;
  shop.client = std::make_shared<Kind>(shop.options);
  call(*shop.client);
  shop.farewell = [call](Kind& client) {
    call(client);
    Kind another(shop.options);  // It has yet to derive its keys.
    call(another);
    std::fputs("farewell", stderr);
  };
  std::exit(0);
}

TEST_F(Lifetime, AStaticClientWorksAtExit) {
  const auto call = [](Client& client) { client.call(brief_purchase()); };
  EXPECT_EXIT(exit_with_a_static<Client>(call), testing::ExitedWithCode(0), "farewell");
}

TEST_F(Lifetime, AStaticEmbeddedClientWorksAtExit) {
  const auto call = [](EmbeddedClient& client) {
    client.submit(brief_purchase(), [](Reply&&) {});
    while (client.open_calls() > 0) client.poll();
  };
  EXPECT_EXIT(exit_with_a_static<EmbeddedClient>(call), testing::ExitedWithCode(0), "farewell");
}

TEST_F(Lifetime, ItsLastOwnerMayBeACallback) {
  const Shop<Client> shop;
  auto client = std::make_shared<Client>(shop.options);
  std::promise<void> dropped;
  const auto other = std::make_shared<std::promise<Cause>>();
  std::future<Cause> cause = other->get_future();
  Request patient = brief_purchase();
  patient.timeout = 1h;
  client->submit(patient, [other](Reply&& reply) {
    // Only as its thread ends, so that the test outlasts the client.
    thread_local const std::shared_ptr<void> teller(
        nullptr, [other, cause = reply.cause](void*) { other->set_value(cause); });
  });
  client->submit(brief_purchase(),
                 [client, gone = dropped.get_future().share()](Reply&&) { gone.wait(); });
  client.reset();
  dropped.set_value();
  EXPECT_EQ(cause.get(), Cause::kClosed);
}

// A sanitizer's own locks do not survive a fork beside a running thread.
#if !defined(__SANITIZE_THREAD__) && !defined(__SANITIZE_ADDRESS__)
void fork_beside_a_first_call() {
  const Shop<Client> shop;
  Client parent(shop.options);
  parent.submit(brief_purchase(), [](Reply&&) {});
  for (int worker = 0; worker < 40; ++worker, std::this_thread::sleep_for(200us)) {
    if (fork() != 0) continue;
    alarm(30);
    Client(shop.options).call(brief_purchase());
    _exit(0);
  }
  int failures = 0;
  for (int status = 0; wait(&status) > 0;) failures += status == 0 ? 0 : 1;
  _exit(failures);
}

TEST_F(Lifetime, OneMayBeMadeAfterAForkBesideTheFirstCall) {
  EXPECT_EXIT(fork_beside_a_first_call(), testing::ExitedWithCode(0), "");
}
#endif

}  // namespace
}  // namespace tessera::client
