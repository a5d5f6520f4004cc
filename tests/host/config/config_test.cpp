#include <gtest/gtest.h>

#include "host/config/scratch.h"
#include "tessera/host/config/address.h"
#include "tessera/host/config/cluster.h"
#include "tessera/host/config/error.h"
#include "tessera/host/config/keys.h"
#include "tessera/host/config/settings.h"
#include "tessera/host/config/text_file.h"

namespace tessera::config {
namespace {

namespace fs = std::filesystem;

template <class Action>
testing::AssertionResult fails_with(std::string_view expected, Action action) {
  try {
    action();
    return testing::AssertionFailure() << "no error; expected " << expected;
  } catch (const Error& error) {
    const std::string_view text = error.what();
    return testing::AssertionResult(text.find(expected) != std::string_view::npos) << text;
  }
}

TEST(ClusterFile, AnEditChangesOnlyItsGroupsText) {
  const Scratch scratch;
  const std::string head = "version = 1  # Café\nid = '" + std::string(32, 'a') + "'\n";
  const std::string tail = "[settings]\ncopies = 'auto'  # The default";
  for (const char* groups :
       {"[[group]]\nreplicas = ['a:10']  # Zürich\n[[group]]\r\nreplicas = [\r\n 'b:10',\r\n]\r\n",
        "group = [{replicas = ['a:10']}, {replicas = ['b:10']}]  # Zürich\n"}) {
    replace_text(scratch / "file", (head + groups).append(tail));
    const std::vector<Group> wanted{{{"c:10"}}, {.retired = true}, {{"d:10"}}, {{"e:10"}}};
    edit_cluster(scratch / "file", [&](Cluster& cluster) { cluster.groups = wanted; });
    EXPECT_EQ(load_cluster(scratch / "file").groups, wanted);
    const std::string text = read_text(scratch / "file");
    for (const std::string& kept : {head, tail, std::string("# Zürich")})
      EXPECT_NE(text.find(kept), std::string::npos) << text;
  }
}

TEST(ClusterFile, ComesBackAsItWasSaved) {
  const Scratch scratch;
  Cluster saved{random_uid(),
                {Group{{"localhost:7000", "127.0.0.1:7003", "nowhere.invalid:7000"}},
                 Group{{"127.0.0.1:8000"}}}};
  assign(saved.settings, "copies=all");
  assign(saved.settings, "heartbeat_ms=40");
  save_cluster(saved, scratch / "cluster.toml");

  const Cluster loaded = load_cluster(scratch / "cluster.toml");
  EXPECT_EQ(loaded.id, saved.id);
  ASSERT_EQ(loaded.groups.size(), 2);
  EXPECT_EQ(loaded.groups[0].names[0], "localhost:7000");
  EXPECT_EQ(loaded.groups[0].names, saved.groups[0].names);
  EXPECT_EQ(loaded.settings.copies, Copies::kAll);
  EXPECT_EQ(loaded.settings.heartbeat, 40ms);
  EXPECT_EQ(changed_settings(loaded.settings).size(), 2);
}

TEST(ClusterFile, EachMistakeIsNamed) {
  const std::string head = "version = 1\nid = '000102030405060708090a0b0c0d0e0f'\n";
  const std::string group = "[[group]]\nreplicas = ['127.0.0.1:7000']\n";
  const auto replicas = [&](const char* list) { return head + "[[group]]\nreplicas = " + list; };
  const auto setting = [&](const char* line) { return head + group + "[settings]\n" + line; };
  const std::vector<std::pair<std::string, std::string>> mistakes{
      {"", "version = 1"},
      {"version = 2", "version = 1"},
      {"version = 1\nid = [", "cluster.toml:2"},
      {"version = 1\nid = 'abc'\n" + group, "32 hexadecimal"},
      {head, "at least one [[group]]"},
      {head + "colour = 1\n" + group, "unknown key 'colour' on line 3"},
      {head + "settings = 1\n" + group, "must be a table"},
      {head + group + "leader = 0", "unknown key 'leader'"},
      {head + group + group, "overlap"},
      {replicas("[]"), "needs replicas"},
      {replicas("[7000]"), "needs replicas"},
      {replicas("['127.0.0.1']"), "HOST:PORT"},
      {replicas("['127.0.0.1:65535']"), "HOST:PORT"},
      {replicas("['[::1]:7000']"), "neither a host name nor an IPv4 address"},
      {replicas("[':7000']"), "neither a host name nor an IPv4 address"},
      {replicas("['a:10', 'A:12', 'b:10']"), "a:10 and a:12 overlap"},
      {replicas("['0.0.0.0:7000']"), "0.0.0.0"},
      {replicas("['127.0.0.1:10', '127.0.0.1:20']"), "odd number"},
      {replicas("['127.0.0.1:10', '127.0.0.1:12', '127.0.0.1:20']"), "overlap"},
      {setting("heartbeat = 5"), "unknown setting 'heartbeat'"},
      {setting("heartbeat_ms = -5"), "from 1 to"},
      {setting("heartbeat_ms = 2.5"), "whole number"},
      {setting("heartbeat_ms = 1000"), "three times"},
      {setting("max_datagram_bytes = 70000"), "from 1200 to 65507"},
      {setting("copies = 'some'"), "one of auto, all, majority"},
      {std::string(2 * kMiB, '#'), "larger than"},
  };
  const Scratch scratch;
  const fs::path file = scratch / "cluster.toml";
  EXPECT_TRUE(fails_with("cannot read", [&] { load_cluster(file); }));
  for (const auto& [text, expected] : mistakes) {
    replace_text(file, text);
    EXPECT_TRUE(fails_with(expected, [&] { load_cluster(file); }));
  }
}

TEST(Settings, AnAssignmentNeedsAnEqualsSign) {
  Settings settings;
  EXPECT_TRUE(fails_with("KEY=VALUE", [&] { assign(settings, "copies"); }));
}

TEST(KeyFiles, AWebHostNeedsAndLoadsOnlyTheSaleKey) {
  const Scratch scratch;
  const Keys keys = generate_keys();
  save_keys(keys, scratch / "keys");
  EXPECT_EQ(fs::status(scratch / "keys/sale.key").permissions(), fs::perms{0600});
  EXPECT_EQ(load_keys(scratch / "keys", Holder::kReplica).service, keys.service);

  fs::remove(scratch / "keys/replica.key");
  const Keys web_host = load_keys(scratch / "keys", Holder::kSale);
  EXPECT_EQ(web_host.sale, keys.sale);
  EXPECT_FALSE(web_host.operators || web_host.replica || web_host.service);
  EXPECT_TRUE(fails_with("replica.key", [&] { load_keys(scratch / "keys", Holder::kReplica); }));
}

TEST(KeyFiles, AreNeverOverwrittenAndMustBePrivateAndWellFormed) {
  const Scratch scratch;
  const fs::path folder = scratch / "keys";
  save_keys(generate_keys(), folder);
  EXPECT_TRUE(fails_with("exists", [&] { save_keys(generate_keys(), folder); }));

  fs::permissions(folder / "sale.key", fs::perms{0644});
  EXPECT_TRUE(fails_with("chmod 600", [&] { load_keys(folder, Holder::kSale); }));
  for (const std::string& text :
       {std::string(), std::string(62, 'a'), std::string(66, 'a'), std::string(64, 'z')}) {
    fs::remove(folder / "sale.key");
    create_text(folder / "sale.key", text, 0600);
    EXPECT_TRUE(fails_with("64 hexadecimal", [&] { load_keys(folder, Holder::kSale); }));
  }
}

}  // namespace
}  // namespace tessera::config
