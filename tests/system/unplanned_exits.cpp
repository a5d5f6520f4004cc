// Linked into every test program that can start a process: one that ends by itself fails the test.
#include <gtest/gtest.h>

#include "tessera/tools/cluster/process.h"

namespace tessera::cluster {
namespace {

class FailOnUnplannedExits : public testing::Environment {
  void SetUp() override {
    on_unplanned_exit([](const std::string& what) { ADD_FAILURE() << what; });
  }
};

[[maybe_unused]] const auto* const kRegistered =
    testing::AddGlobalTestEnvironment(new FailOnUnplannedExits);

}  // namespace
}  // namespace tessera::cluster
