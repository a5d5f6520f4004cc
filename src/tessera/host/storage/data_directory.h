// A replica's files, and the decision whether they can be trusted. A host starts like this:
//
//   DataDirectory directory(disk, options);
//   for (;;) {
//     open the service in directory.state_folder(), and make a Recovery from its checkpoint
//     OpenedLog log = directory.open_log([&](auto... record) { return recovery.add(record...); });
//     if (the service opened && log.parts && recovery.finish()) break;
//     close the service and the log, then directory.rejoin(why);
//   }
//   ThreadedLog or SteppedLog takes log.parts; the replica takes directory.incarnation()
#pragma once

#include <functional>

#include "tessera/host/storage/disk.h"
#include "tessera/host/storage/identity.h"
#include "tessera/host/storage/log_reader.h"

namespace tessera::storage {

struct LogParts;

struct OpenedLog {
  std::shared_ptr<LogParts> parts;  // Null if the log cannot be trusted.
  std::string problem;              // Why not.
  bool torn_tail = false;           // A write that was never reported was found cut short.
  bool vouched = false;             // This is the first start since a vouch.
};

struct DirectoryOptions {
  Path folder;
  // Outside `folder`, so that it is not copied or rolled back with it. Replicas may share it.
  Path marks_folder;
  Owner owner;
  // Settings::log_bytes. A few KiB work on a FakeDisk.
  uint64_t log_bytes = 0;
  // Never repeats itself, also across restarts.
  std::function<uint64_t()> random;
  // For a change of `marks_folder`: where the mark was, and is taken from if it is still there.
  std::optional<Path> move_mark_from;
  // Called before a founder's first start, because a copy of its directory looks just the same.
  // Returns how the group has shown a history, or nothing if it is new. It may block or throw.
  // Leave it out only if the group is known to be new.
  std::function<std::string()> find_history;
};

// Makes the directory of a founding replica: one small file. Only a new cluster may do this.
// Throws Refusal if the folder already belongs to a replica.
void found(Disk& disk, const Path& folder, const Owner& owner);

// Where a directory keeps the service's files. The service creates that folder.
Path state_folder_of(const Path& folder);

// Whether the folder claims a log to go on from. It takes one small read, and verifies nothing.
bool may_resume(Disk& disk, const Path& folder);

// Which incarnation votes in this replica's place, from an entry on.
struct Voter {
  Index since{};
  Incarnation incarnation = Incarnation::kFounder;
};

// Each returns nothing if what it reads does not say.
struct VoterReaders {
  std::function<std::optional<Voter>(const Path& state_folder)> checkpoint;
  std::function<std::optional<Voter>(RecordKind, Index, ByteView)> record;
};

// Takes the operator's word that a stopped replica's files are its newest: a founder need not hear
// the others, and any other gets a new mark. Files that were set aside come back if the vote is
// still theirs, and a divergence is forgotten. Returns the highest index in the log. Throws Refusal
// if there is no such directory, no files in it have the vote, or their log is damaged. If it is
// cut short, call it again.
Index vouch(Disk& disk, DirectoryOptions options, const VoterReaders& readers);

// Reads the log of a replica that is not running, and changes nothing. Without its mark, damage in
// the newest segment looks like a torn tail. Throws Refusal unless `folder` is an idle data
// directory.
FoundLog inspect_log(Disk& disk, const Path& folder, const std::optional<Path>& marks_folder,
                     const RecordVisitor& visit);

// Every call blocks, and may throw DiskError.
class DataDirectory {
 public:
  // Creates the folders if need be and takes the lock. Rejoins at once if the directory is empty,
  // or its identity or mark is damaged, missing, a copy or from another life. Throws Refusal,
  // having changed nothing, if it is in use, another replica's, or in a newer format.
  DataDirectory(Disk& disk, DirectoryOptions options);

  [[nodiscard]] Incarnation incarnation() const { return identity_.incarnation; }
  [[nodiscard]] Path state_folder() const { return state_folder_of(options_.folder); }
  // Why this object last rejoined, or empty if it has not.
  [[nodiscard]] const std::string& rejoin_reason() const { return rejoin_reason_; }

  // Why the replica stopped for good, in this run or an earlier one.
  [[nodiscard]] const std::optional<std::string>& divergence() const { return divergence_; }
  // Lasts until a vouch. These files may hold the only copy of some orders, so from now on
  // whatever would rejoin throws Refusal instead. It may run beside an open log.
  void record_divergence(std::string reason);

  // Streams the records, oldest first, makes them durable, and lays out missing segments. If there
  // is a problem, forget the records and rejoin. No earlier log may still be open.
  OpenedLog open_log(const RecordVisitor& visit);

  // Sets the log and the state aside and starts empty, as a new incarnation. Neither may be open.
  // If it is cut short, the next start does it again.
  void rejoin(std::string reason);
  // Call once the group has admitted this incarnation. It may run beside an open log, on any
  // thread.
  void drop_set_aside();

 private:
  std::string find_reason_to_rejoin();
  std::string take_over_mark();
  void move_aside(Incarnation successor);
  void begin_life();

  Disk& disk_;
  DirectoryOptions options_;
  std::unique_ptr<Lock> lock_;
  Identity identity_;
  std::string rejoin_reason_;
  std::optional<std::string> divergence_;
};

}  // namespace tessera::storage
