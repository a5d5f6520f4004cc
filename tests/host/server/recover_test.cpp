#include "tessera/host/server/recover.h"

#include <gtest/gtest.h>

#include "host/config/scratch.h"
#include "tessera/host/rocks/rocks_backend.h"

namespace tessera::server {
namespace {

TEST(Vouch, TellsAHollowReplicaFromACopyThatLacksItsState) {
  Options options{.keys = config::generate_keys()};
  options.cluster.groups.push_back({{"a:1", "b:1", "c:1"}});
  const CheckpointMeta foothold{.index = Index{50}, .membership = founding_membership(3)};
  const storage::LogSource log = [&](const storage::RecordVisitor& visit) {
    return visit(RecordKind::kRestart, foothold.index, encode_meta(foothold)) ? "" : "senseless";
  };
  const Scratch scratch;
  const auto try_start = [&] {
    return voter_readers(options, [](UnixMs) {}).try_start(scratch / "state", log);
  };
  EXPECT_EQ(try_start(), "its state is missing");
  std::filesystem::create_directory(scratch / "state");
  for (int tries = 0; tries < 2; ++tries) EXPECT_EQ(try_start(), "its state is missing");
  state::open_rocks_backend(scratch / "state");
  EXPECT_EQ(try_start(), "");
}

}  // namespace
}  // namespace tessera::server
