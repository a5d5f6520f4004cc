#include "tessera/host/admin/rotation.h"

#include <gtest/gtest.h>

namespace tessera::admin {
namespace {

TEST(RestOfRotation, NamesTheReplicaThatWasGivenAWrongFile) {
  const KeyStatus right{.in_use = 1, .second = 2, .second_is_next = true};
  const KeyStatus wrong{.in_use = 3, .second = 4};
  for (ReplicaId odd = 0; odd < 3; ++odd) {
    Roll roll;
    for (ReplicaId id = 0; id < 3; ++id)
      roll[{0, id}].value = Status{.keys = {id == odd ? wrong : right}};
    const std::vector<std::string> expected{
        "g0-r" + std::to_string(odd) + " lacks the newest sale.key",
        "the next step is: tessera keys switch sale"};
    EXPECT_EQ(rest_of_rotation(roll), expected);
  }
}

}  // namespace
}  // namespace tessera::admin
