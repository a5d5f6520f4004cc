#include <gtest/gtest.h>

#include <set>

#include "tessera/tickets/results/short_contents.h"
#include "tickets/results/fixture.h"

namespace tessera::results {
namespace {

std::vector<Checksum> short_contents_of(std::span<const Request> requests,
                                        std::string_view secret = "secret") {
  ShortContents hasher(bytes_of(secret));
  std::vector<Checksum> contents(requests.size());
  for (size_t i = 0; i < requests.size(); ++i) hasher.add(requests[i], contents[i]);
  hasher.finish();
  return contents;
}

// Stored results depend on it. `openssl enc -aes-128-cbc` gives the same.
TEST(ShortContents, AreThoseOfFormat6) {
  const Request request{.command = bytes_of("twenty-three characters"),
                        .payload_size = 1,
                        .payload_digest = {{1, 2, 3}}};
  ASSERT_TRUE(ShortContents::takes(request));
  EXPECT_EQ(short_contents_of({&request, 1})[0].value, 7166227609735942898U);
  EXPECT_NE(short_contents_of({&request, 1}, "other"), short_contents_of({&request, 1}));
  EXPECT_FALSE(ShortContents::takes({.command = bytes_of("twenty-four characters..")}));
}

TEST(ShortContents, DependOnEveryByteAndOnNoOtherRequest) {
  std::vector<Bytes> commands;
  for (size_t size = 0; size <= 23; ++size) {
    commands.emplace_back(size);
    for (size_t at = 0; at < size; ++at) commands.emplace_back(size)[at] = 1;
  }
  std::vector<Request> requests;
  for (const Bytes& command : commands) {
    requests.push_back({.command = command});
    for (size_t word = 0; word < Digest().words.size(); ++word) {
      requests.push_back({.command = command, .payload_size = 1});
      requests.back().payload_digest.words[word] = 1;
    }
  }
  const std::vector<Checksum> together = short_contents_of(requests);
  EXPECT_EQ(std::set(together.begin(), together.end()).size(), requests.size());
  for (size_t i = 0; i < requests.size(); ++i)
    ASSERT_EQ(short_contents_of({&requests[i], 1})[0], together[i]);
}

// The second order is that of a group that has been handed the refusals of one that has switched.
TEST_F(ResultsTest, ARetryAcrossTheSwitchToShortContentsIsKnown) {
  uint64_t event = 0;
  for (const auto& [first, then] : {std::pair(5, 6), std::pair(6, 5)}) {
    for (const RequestId& id :
         {RequestId{{7, 1}, 1}, RequestId{{7, 1}, 0}, wire::id_on_strand(1, 2, 1)}) {
      format_ = first;
      const Answer original = send(++event, id, "c", 1);
      format_ = then;
      for (int saved = 0; saved < 2; ++saved, age()) {
        EXPECT_TRUE(same(send(event, id, "c", 1), original));
        EXPECT_EQ(send(event, id, "d", 1).result, kReused);
        EXPECT_EQ(send(event, id, "c", 2).result, kReused);
      }
    }
  }
}

}  // namespace
}  // namespace tessera::results
