// What `backup`, `verify-backup` and `restore` do for a following backup.
#pragma once

#include "tessera/frontends/cli/cluster_flags.h"
#include "tessera/tools/backup/contents.h"
#include "tessera/tools/backup/draft_folder.h"

namespace tessera::cli {

struct FollowFlags {
  bool follow = false;
  uint32_t every_s = 2;
  uint32_t keep_s = 0;
  std::optional<std::string> key_file;

  void add_to(CLI::App& command);
};

// Until the process is ended.
void follow(const FollowFlags& flags, const ClusterFlags& cluster, const backup::Path& folder);

// Which backup to read.
struct BackupFlags {
  std::string folder;
  std::optional<std::string> at;
  std::optional<std::string> key_file;

  void add_to(CLI::App& command);
};

// A single backup as it is, or a following one's point, unpacked beside `scratch_name`.
struct ChosenBackup {
  ChosenBackup(const BackupFlags& flags, const backup::Path& scratch_name);

  std::optional<backup::DraftFolder> unpacked;
  backup::Path folder;
  backup::Contents contents;
  std::string extent;  // For a point, lines that say what it covers.
};

}  // namespace tessera::cli
