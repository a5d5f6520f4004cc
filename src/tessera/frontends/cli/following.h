// What `backup`, `verify-backup` and `restore` do for a following or an encrypted backup.
#pragma once

#include "tessera/frontends/cli/cluster_flags.h"
#include "tessera/tools/backup/cipher.h"
#include "tessera/tools/backup/draft_folder.h"

namespace tessera::cli {

struct FollowFlags {
  bool follow = false;
  uint32_t every_s = 2;
  uint32_t keep_s = 0;

  void add_to(CLI::App& command);
};

backup::Cipher cipher_from(const std::optional<std::string>& key_file);

// Until the process is ended.
void follow(const FollowFlags& flags, const ClusterFlags& cluster, const backup::Path& folder,
            const backup::Cipher& cipher);

// Which backup to read.
struct BackupFlags {
  std::string folder;
  std::optional<std::string> at;
  std::optional<std::string> key_file;

  void add_to(CLI::App& command);
};

// A plain single backup as it is, or a trail's point, unpacked beside `scratch_name`.
struct ChosenBackup {
  ChosenBackup(const BackupFlags& flags, const backup::Path& scratch_name);

  std::optional<backup::DraftFolder> unpacked;
  backup::Path folder;
  backup::Contents contents;
  std::string extent;  // For a point, lines that say what it covers.
};

}  // namespace tessera::cli
