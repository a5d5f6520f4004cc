#include "tessera/host/net/gazetteer.h"

#include <gtest/gtest.h>

#include <fstream>

#include "tessera/host/os/random.h"

namespace tessera::net {
namespace {

class Gazetteers : public testing::Test {
 protected:
  using Names = std::vector<std::string>;

  void TearDown() override { std::filesystem::remove_all(folder_); }

  // Of a group of one that was founded at "first:1".
  static Whereabouts at(const std::string& name, uint64_t since, uint64_t generation = 0,
                        GroupId group = 1) {
    return {
        group, Generation{generation}, {Index{since}, {Member{}.moved({tag_of("first:1")}, name)}}};
  }
  static std::string name_in(const Gazetteer& gazetteer, GroupId group = 1) {
    return gazetteer.names_given(group, {"first:1"}).at(0);
  }

  const std::filesystem::path folder_ = testing::TempDir() + std::to_string(os::draw());
  const std::filesystem::path file_ = folder_ / "state/whereabouts";
};

TEST_F(Gazetteers, NeverGoBackToEarlierMembersOrGenerations) {
  Gazetteer gazetteer;
  gazetteer.learn(at("b:1", 20));
  gazetteer.learn(at("a:1", 10));
  EXPECT_EQ(name_in(gazetteer), "b:1");
  gazetteer.learn(at("c:1", 5, 7));
  gazetteer.learn(at("d:1", 99));
  EXPECT_EQ(name_in(gazetteer), "c:1");
}

TEST_F(Gazetteers, KeepTheirNamesWhenOnlyAGenerationIsKnown) {
  Gazetteer gazetteer;
  gazetteer.learn(at("a:1", 10));
  gazetteer.learn({1, Generation{7}, founding_membership(1)});
  gazetteer.learn(at("b:1", 99));
  EXPECT_EQ(name_in(gazetteer), "a:1");
  gazetteer.learn(at("c:1", 5, 7));
  EXPECT_EQ(name_in(gazetteer), "c:1");
}

TEST_F(Gazetteers, LeaveANameAloneThatTheGroupHasNotLeft) {
  Gazetteer gazetteer;
  gazetteer.learn(at("a:1", 10));
  EXPECT_EQ(gazetteer.names_given(1, {"alias:1"}), Names{"alias:1"});
  EXPECT_EQ(gazetteer.names_given(1, {"first:1", "x:1", "y:1"}), (Names{"first:1", "x:1", "y:1"}));
}

TEST_F(Gazetteers, ProcessesThatShareAFileKeepEachOthersNews) {
  Gazetteer one(file_);
  Gazetteer other(file_);
  one.learn(at("b:1", 20));
  other.learn(at("a:1", 10));
  other.learn(at("z:1", 10, 0, 2));
  const Gazetteer restarted(file_);
  EXPECT_EQ(name_in(restarted), "b:1");
  EXPECT_EQ(name_in(restarted, 2), "z:1");
}

TEST_F(Gazetteers, WriteNothingForAGroupThatHasNeverMoved) {
  Gazetteer{file_}.learn({.members = founding_membership(3)});
  EXPECT_FALSE(std::filesystem::exists(folder_));
}

TEST_F(Gazetteers, TakeADamagedFileForEmpty) {
  Gazetteer{file_}.learn(at("a:1", 10));
  std::fstream{file_}.seekp(-2, std::ios::end) << "??";
  EXPECT_EQ(name_in(Gazetteer(file_)), "first:1");
}

TEST_F(Gazetteers, GoOnWithoutAFileThatCannotBeWritten) {
  std::ofstream{folder_} << "no folder";
  Gazetteer gazetteer(file_);
  gazetteer.learn(at("a:1", 10));
  EXPECT_EQ(name_in(gazetteer), "a:1");
  EXPECT_TRUE(gazetteer.problem().starts_with("cannot write"));
}

}  // namespace
}  // namespace tessera::net
