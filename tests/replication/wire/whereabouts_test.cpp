#include <gtest/gtest.h>

#include "tessera/base/codec.h"
#include "tessera/replication/wire/client_messages.h"

namespace tessera::wire {
namespace {

TEST(MembersAsk, WithoutWhereaboutsIsAsThePreviousReleaseSentIt) {
  EXPECT_EQ(encode(ToReplica(MembersAsk{})), (Bytes{4, 0}));
}

TEST(MembersAsk, GetsAllWhereaboutsInTwoRounds) {
  std::vector<Whereabouts> all;
  for (GroupId group = 0; group < 100; ++group) all.push_back({group, Generation{7}});
  MembersAsk ask;
  for (const size_t told : {8, 92, 0}) {
    const auto received = decode<ToReplica>(encode(ToReplica(ask)));
    ASSERT_TRUE(received);
    const std::vector<Whereabouts> news = std::get<MembersAsk>(*received).news_among(all);
    EXPECT_EQ(news.size(), told);
    for (const Whereabouts& heard : news) ask.known.push_back(heard.version());
  }
}

}  // namespace
}  // namespace tessera::wire
