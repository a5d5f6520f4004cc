#include "tessera/host/net/atlas.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <condition_variable>
#include <map>
#include <thread>

#include "host/config/scratch.h"
#include "tessera/host/config/keys.h"
#include "tessera/host/os/clock.h"

namespace tessera::net {
namespace {

// Hangs on the host "slow" until the test ends.
struct NameServer {
  std::vector<uint32_t> look_up(const std::string& host) {
    std::unique_lock lock(mutex);
    ++questions;
    if (host == "slow") closing.wait(lock, [this] { return closed; });
    if (records[host].empty()) throw std::runtime_error("no such host");
    return records[host];
  }

  void set(const std::string& host, std::vector<uint32_t> ips) {
    const std::lock_guard lock(mutex);
    records[host] = std::move(ips);
  }

  std::mutex mutex;
  std::condition_variable closing;
  bool closed = false;
  std::map<std::string, std::vector<uint32_t>> records{{"a", {1}}, {"b", {2}}};
  std::atomic<int> questions = 0;
};

class Atlases : public testing::Test {
 protected:
  void TearDown() override {
    const std::lock_guard lock(server_->mutex);
    server_->closed = true;
    server_->closing.notify_all();
  }

  Atlas atlas_of(std::vector<std::string> names, Duration max_age = 1ms) {
    return Atlas({.groups = {{std::move(names)}}}, {.max_age = max_age, .resolver = &resolver_});
  }

  template <class Condition>
  static bool eventually(Condition condition) {
    const Instant deadline = os::now() + 30s;
    while (!condition() && os::now() < deadline) std::this_thread::sleep_for(1ms);
    return condition();
  }

  std::shared_ptr<NameServer> server_ = std::make_shared<NameServer>();
  Resolver resolver_{std::bind_front(&NameServer::look_up, server_)};
};

TEST_F(Atlases, LiteralAddressesAskNobody) {
  Atlas atlas = atlas_of({"10.0.0.1:7000"});
  atlas.await_names();
  EXPECT_EQ(atlas.resolve("10.0.0.1:7000"), (Address{0x0a000001, 7000}));
  EXPECT_EQ(atlas.resolve("nonsense"), Address{});
  EXPECT_EQ(server_->questions, 0);
}

// The sanitizers' own locks do not survive a fork amid other threads' work.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
TEST_F(Atlases, AChildLooksUpWhatWasUnderWayAtItsFork) {
  // The system answers for these without a name server.
  for (int last = 1; last <= 200; ++last) {
    const auto resolves = [host = "127.0.0." + std::to_string(last)] {
      return !Resolver::of_process().find(host, 1h).ips.empty();
    };
    resolves();
    const pid_t child = fork();
    if (child == 0) {
      alarm(60);
      _exit(eventually(resolves) ? 0 : 1);
    }
    int status = -1;
    waitpid(child, &status, 0);
    ASSERT_EQ(status, 0);
  }
}
#endif

TEST_F(Atlases, ANameThatHangsHoldsUpNoOtherAndIsReported) {
  Atlas atlas = atlas_of({"slow:10", "a:10", "b:10"});
  atlas.await_names();
  EXPECT_EQ(atlas.addresses(0), (std::vector<Address>{{}, {1, 10}, {2, 10}}));
  EXPECT_NE(atlas.problem_with("slow:10").find("has not answered"), std::string::npos);
  server_->set("a", {3});
  EXPECT_TRUE(eventually([&] { return atlas.resolve("a:10").ip == 3; }));
}

TEST_F(Atlases, ALookUpThatGetsNoThreadSaysSoAndIsTriedAgain) {
  pthread_attr_t usual;
  pthread_attr_t impossible;
  pthread_getattr_default_np(&usual);
  pthread_attr_init(&impossible);
  pthread_attr_setstacksize(&impossible, size_t{1} << 60);
  pthread_setattr_default_np(&impossible);
  Atlas atlas = atlas_of({"a:10"});
  const std::string problem = atlas.problem_with("a:10");
  pthread_setattr_default_np(&usual);
  pthread_attr_destroy(&usual);
  pthread_attr_destroy(&impossible);
  EXPECT_NE(problem.find("cannot start a thread"), std::string::npos) << problem;
  EXPECT_TRUE(eventually([&] { return atlas.resolve("a:10").ip == 1; }));
}

TEST_F(Atlases, ManyShareOneLookUp) {
  for (int client = 0; client < 1000; ++client)
    atlas_of({"a:10", "a:20", "b:10"}, 1h).await_names();
  EXPECT_EQ(server_->questions, 2);
}

TEST_F(Atlases, AnAddressOutlastsAFailureAndARotation) {
  Atlas atlas = atlas_of({"a:10"});
  atlas.await_names();
  server_->set("a", {});
  ASSERT_TRUE(eventually([&] { return !atlas.problem_with("a:10").empty(); }));
  EXPECT_EQ(atlas.problem_with("a:10"),
            "a:10 does not resolve (no such host), and was last at 0.0.0.1");
  server_->set("a", {5, 1});
  ASSERT_TRUE(eventually([&] { return atlas.problem_with("a:10").empty(); }));
  EXPECT_EQ(atlas.resolve("a:10"), (Address{1, 10}));
}

TEST_F(Atlases, TakeAChangedFileOnlyIfItIsTheSameClusters) {
  const Scratch scratch;
  const std::filesystem::path file = scratch / "cluster.toml";
  const Uid id = config::random_uid();
  const config::Group other{{"b:20"}};
  config::save_cluster({id, {{{"a:10"}}}}, file);
  Atlas atlas(config::load_cluster(file), {.file = file, .resolver = &resolver_});

  config::save_cluster({id, {{{"b:10"}}, other}}, file);
  atlas.refresh();
  const std::vector<config::Cluster> wrong{{config::random_uid(), {{{"a:10"}}, other}},
                                           {id, {{{"a:10"}}}},
                                           {id, {{{"a:10", "a:20", "a:30"}}, other}}};
  for (const config::Cluster& cluster : wrong) {
    config::save_cluster(cluster, file);
    atlas.refresh();
    EXPECT_NE(atlas.file_problem(), "");
    EXPECT_EQ(atlas.group_count(), 2);
    EXPECT_EQ(atlas.name_of(0, 0), "b:10");
  }
  config::save_cluster({id, {{{"a:10"}}, other}}, file);
  atlas.refresh();
  EXPECT_EQ(atlas.file_problem(), "");
  EXPECT_EQ(atlas.name_of(0, 0), "a:10");
}

}  // namespace
}  // namespace tessera::net
