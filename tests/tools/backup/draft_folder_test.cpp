#include "tessera/tools/backup/draft_folder.h"

#include <gtest/gtest.h>

#include <fstream>

#include "host/config/scratch.h"

namespace tessera::backup {
namespace {

namespace fs = std::filesystem;

TEST(DraftFolder, WhatAnInnerDraftLeftIsNotPublished) {
  const Scratch scratch;
  DraftFolder draft(scratch / "saved");
  std::ofstream(draft.path() / "contents") << "kept";
  const fs::path left = DraftFolder(draft.path() / "copy").path();
  // As if its removal had failed.
  fs::create_directory(left);
  std::ofstream(left / "blob") << "an erased payload";
  draft.publish();
  EXPECT_TRUE(fs::exists(scratch / "saved" / "contents"));
  EXPECT_FALSE(fs::exists(scratch / "saved" / left.filename()));
}

}  // namespace
}  // namespace tessera::backup
