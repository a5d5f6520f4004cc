// tessera backup, tessera verify-backup, tessera restore, tessera dump-log
#include <fmt/format.h>

#include <iostream>

#include "tessera/frontends/cli/cluster_flags.h"
#include "tessera/frontends/cli/commands.h"
#include "tessera/frontends/cli/following.h"
#include "tessera/frontends/cli/init.h"
#include "tessera/host/config/layout.h"
#include "tessera/host/storage/data_directory.h"
#include "tessera/host/storage/real_disk.h"
#include "tessera/tickets/json/results.h"
#include "tessera/tools/audit/log_printer.h"
#include "tessera/tools/backup/draft_folder.h"
#include "tessera/tools/backup/restore.h"
#include "tessera/tools/backup/stored_orders.h"
#include "tessera/tools/backup/take.h"

namespace tessera::cli {
namespace {

void print_groups(const backup::Contents& contents) {
  for (size_t group = 0; group < contents.groups.size(); ++group) {
    if (contents.groups[group].retired()) continue;
    const Snapshot& snapshot = contents.groups[group].snapshot;
    const CheckpointMeta checkpoint = backup::checkpoint_of(snapshot);
    uint64_t bytes = 0;
    for (const SnapshotFile& file : snapshot.files) bytes += file.size;
    fmt::print("  group {}: {} bytes, through index {} at {}\n", group, bytes,
               number(checkpoint.index), json::time_text(checkpoint.time));
  }
}

backup::Path scratch_from(const std::string& flag) {
  return flag.empty() ? std::filesystem::temp_directory_path() : backup::Path(flag);
}

void add_backup(CLI::App& app) {
  struct Flags {
    ClusterFlags cluster;
    std::string folder;
    FollowFlags following;
    std::optional<std::string> key_file;
    std::string scratch;
  };
  const auto flags = std::make_shared<Flags>();
  CLI::App& command = *app.add_subcommand("backup", "Copy a running cluster into a new folder");
  command.add_option("folder", flags->folder, "Where to write the backup")->required();
  flags->cluster.add_to(command);
  flags->following.add_to(command);
  command.add_option("--key-file", flags->key_file,
                     "Encrypt with this file's 64 hexadecimal digits");
  command
      .add_option("--scratch", flags->scratch,
                  "A folder with room for the backup before it is encrypted (default: the "
                  "temporary folder)")
      ->needs("--key-file")
      ->excludes("--follow");
  command.callback([flags] {
    const backup::Cipher cipher = cipher_from(flags->key_file);
    if (flags->following.follow)
      return follow(flags->following, flags->cluster, flags->folder, cipher);
    backup::DraftFolder::remove_all_on_signals();
    const backup::Contents contents = backup::take(
        client::load_options(flags->cluster.file, KeyKind::kOperator, flags->cluster.key_folder()),
        flags->folder,
        [](const std::string& warning) { std::cerr << "tessera: " << warning << '\n'; }, cipher,
        cipher.has_key() ? scratch_from(flags->scratch) : backup::Path());
    fmt::print("Wrote and verified {}.\n", flags->folder);
    print_groups(contents);
  });
}

void add_verify(CLI::App& app) {
  struct Flags {
    BackupFlags backup;
    std::string scratch;
  };
  const auto flags = std::make_shared<Flags>();
  CLI::App& command = *app.add_subcommand("verify-backup", "Check a backup, without its cluster");
  flags->backup.add_to(command);
  command.add_option("--scratch", flags->scratch,
                     "A folder with room for the largest group, and for all of a following or "
                     "an encrypted backup (default: the temporary folder)");
  command.callback([flags] {
    backup::DraftFolder::remove_all_on_signals();
    const backup::Path scratch = scratch_from(flags->scratch);
    const ChosenBackup chosen(flags->backup, scratch / "tessera-point");
    backup::verify(chosen.folder, chosen.contents, scratch);
    fmt::print("{} is intact.\n{}", flags->backup.folder, chosen.extent);
    print_groups(chosen.contents);
  });
}

void require_format(const backup::Contents& contents, unsigned format) {
  for (const backup::SavedGroup& group : contents.groups) {
    if (group.retired()) continue;
    const unsigned saved = std::max(kOldestFormat, backup::checkpoint_of(group.snapshot).format);
    if (saved == format) continue;
    throw std::runtime_error(
        fmt::format("the backup has a group in format {}, not {}, and a restore keeps that. Leave "
                    "out --log-format. To raise the format afterwards, run: tessera upgrade finish",
                    saved, format));
  }
}

void add_restore(CLI::App& app) {
  struct Flags {
    BackupFlags backup;
    InitFlags init;
    bool accept_loss = false;
  };
  const auto flags = std::make_shared<Flags>();
  CLI::App& command = *app.add_subcommand("restore", "Found a new cluster with a backup's state");
  flags->backup.add_to(command);
  flags->init.add_to(command);
  command.add_flag("--accept-loss", flags->accept_loss,
                   "Restore a backup that lacks a group, without that group's events");
  command.get_option("--groups")->description("It must be as in the backup")->default_str("");
  command.get_option("--log-format")->description("It must be as in the backup")->default_str("");
  command.callback([flags, &command] {
    backup::DraftFolder::remove_all_on_signals();
    InitFlags& init = flags->init;
    const ChosenBackup chosen(flags->backup, init.folder);
    const backup::Contents& contents = chosen.contents;
    if (command.count("--groups") == 0) {
      init.founding.groups =
          std::ranges::count(contents.groups, false, &backup::SavedGroup::retired);
    }
    if (command.count("--log-format") > 0) require_format(contents, init.founding.format);
    cluster::PortLeases ports(config::cluster_file_in(init.folder), init.founding.ports);
    const backup::Restored restored = backup::restore(
        chosen.folder, contents, init.folder, init.groups(ports),
        init.founding.applied_to(init.group_lists.empty() ? kLocalSettings : Settings{}),
        flags->accept_loss);
    for (const GroupId group : restored.lost) {
      fmt::print(stderr,
                 "Warning: the backup lacks group {}, which is now retired. An event that it had "
                 "is archived, or is as it was before it moved there.\n",
                 group);
    }
    fmt::print("Restored into {}, with new keys. The old cluster must never sell again.\n{}",
               init.folder, chosen.extent);
    print_founders(config::cluster_file_in(init.folder), restored.cluster, 0);
  });
}

void print_orders(api::EventId event, const api::SeatIndex& index, const api::OrderPage& page) {
  json::Object written = json::make_object();
  json::write_result(written, page, {}, &index);
  for (json::Value& order : written.at("orders").as_array()) {
    order.as_object()["event"] = json::event_text(event);
    std::cout << json::to_text(order.as_object()) << '\n';
  }
  if (!std::cout.flush()) throw std::runtime_error("cannot write the output");
}

void add_dump_log(CLI::App& app) {
  struct Flags {
    std::string folder;
    std::optional<std::filesystem::path> marks;
    bool bytes = false;
    bool orders = false;
    ClusterFlags cluster;
  };
  const auto flags = std::make_shared<Flags>();
  CLI::App& command =
      *app.add_subcommand("dump-log", "Print a stopped replica's log as JSON lines");
  command
      .add_option("data", flags->folder, "Its data directory, or a folder in that one's set-aside/")
      ->required();
  command.add_option_function<std::string>(
      "--marks", [flags](const std::string& folder) { flags->marks = folder; },
      "Its marks folder, to check that the log is complete");
  command.add_flag("--bytes", flags->bytes, "Add commands and payloads, in base64");
  command.add_flag("--orders", flags->orders,
                   "Print the checkpoint's orders instead. It needs a replica's keys");
  flags->cluster.add_to(command);
  command.callback([flags] {
    if (flags->orders) {
      backup::DraftFolder::remove_all_on_signals();
      const config::Keys keys =
          config::load_keys(flags->cluster.key_folder(), config::Holder::kReplica);
      return backup::read_stored_orders(flags->folder, keys.service_secret(),
                                        std::filesystem::temp_directory_path(), print_orders);
    }
    storage::RealDisk disk(storage::RealDisk::Writes::kNone);
    audit::LogPrinter printer(std::cout, flags->bytes);
    const storage::FoundLog log = storage::inspect_log(
        disk, flags->folder, flags->marks, std::bind_front(&audit::LogPrinter::print, &printer));
    if (!std::cout.flush()) throw std::runtime_error("cannot write the output");
    if (!log.problem.empty()) throw std::runtime_error(log.problem);
    if (!log.torn.empty()) std::cerr << "tessera: left out a write that was cut short\n";
  });
}

}  // namespace

void add_backup_commands(CLI::App& app) {
  add_backup(app);
  add_verify(app);
  add_restore(app);
  add_dump_log(app);
}

}  // namespace tessera::cli
