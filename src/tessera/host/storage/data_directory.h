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
#include "tessera/host/storage/proof.h"

namespace tessera::storage {

class Mark;
struct LogParts;

struct OpenedLog {
  std::shared_ptr<LogParts> parts;  // Null if the log cannot be trusted.
  std::string problem;              // Why not.
  bool torn_tail = false;           // A write that was never reported was found cut short.
  Proof proof = Proof::kNone;
};

// For a container whose only volume is its data directory.
constexpr const char* kMarksWithinData = "own-marks";

struct DirectoryOptions {
  Path folder;
  // Outside `folder`, so that it is not copied or rolled back with it. Replicas may share it. The
  // one exception is kMarksWithinData.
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
  // Where the proof is kept. Without it no start has one.
  std::shared_ptr<Memory> memory;
  // As the cluster file has it, or zero to take any.
  size_t group_size = 0;
  // This process has just held the directory for a recovery, so it knows what that has left there.
  bool follows_hold = false;
};

// Makes the directory of a founding replica: one small file. Only a new cluster may do this.
// Throws Refusal if the folder already belongs to a replica.
void found(Disk& disk, const Path& folder, const Owner& owner, Stage stage = Stage::kFounded,
           uint8_t format = kLogFormat, uint8_t group_size = 0);

// Throws Refusal if the folder's identity does not fit `options`, or its files do not fit that
// identity. It changes nothing.
void check_fit(Disk& disk, const DirectoryOptions& options);
// Throws Refusal if another process has it.
std::unique_ptr<Lock> take_lock(Disk& disk, const Path& path);
// Throws Refusal if the two differ.
void check_group_size(size_t stored, size_t in_cluster_file);
// Whether a replica has run in that data directory, as far as laying out its log.
bool has_log(Disk& disk, const Path& folder);
// The files and folders of a data directory that a start relies on, if they exist.
std::vector<Path> parts_of(const Path& folder);

// Where a directory keeps the service's files. The service creates that folder.
Path state_folder_of(const Path& folder);

// Streams a log's records, and returns what is wrong with it, or nothing.
using LogSource = std::function<std::string(const RecordVisitor&)>;

// Reads the log of a replica that is not running, and changes nothing. Without its mark, a torn
// tail counts as a problem too. Throws Refusal unless `folder` is an idle data directory, or one of
// the folders that it has set aside.
FoundLog inspect_log(Disk& disk, const Path& folder, const std::optional<Path>& marks_folder,
                     const RecordVisitor& visit);

// Every call blocks, and may throw DiskError.
class DataDirectory {
 public:
  // Creates the folders if need be and takes the lock. Rejoins at once if the directory is empty,
  // or its identity or mark is damaged, missing, a copy or from another life. Throws Refusal,
  // having changed nothing, if it or its mark is in use, it is in a newer format, an earlier
  // release has left it in the middle of a move, or check_fit fails. Throws Fenced for a fenced
  // incarnation.
  DataDirectory(Disk& disk, DirectoryOptions options);

  [[nodiscard]] Incarnation incarnation() const { return identity_.incarnation; }
  [[nodiscard]] const Lineage& lineage() const { return identity_.lineage; }
  [[nodiscard]] uint8_t pledged() const { return identity_.pledged; }
  // From now on only a release that has this format opens the directory. It may run beside an open
  // log.
  void pledge(uint8_t format);
  [[nodiscard]] Path state_folder() const { return state_folder_of(options_.folder); }
  // Why this object last rejoined, or empty if it has not.
  [[nodiscard]] const std::string& rejoin_reason() const { return rejoin_reason_; }

  // Why the replica stopped for good, in this run or an earlier one.
  [[nodiscard]] const std::optional<std::string>& divergence() const { return divergence_; }
  // Lasts until a recovery. These files may hold the only copy of some orders, so from now on
  // whatever would rejoin throws Refusal instead. It may run beside an open log.
  void record_divergence(std::string reason);

  // The group has shown these files to be old ones, so neither a vouch nor a fence counts for them.
  // It may run beside an open log.
  void record_lack(std::string_view reason);
  // It has caught up since. Any thread may call it.
  void forget_lack();

  // Streams the records, oldest first, makes them durable, and lays out missing segments. If there
  // is a problem, forget the records and rejoin. No earlier log may still be open.
  OpenedLog open_log(const RecordVisitor& visit);

  // For the next start. It may run beside an open log.
  void set_proof(Proof proof) { proof_->set(proof); }

  // Sets the log and the state aside and starts empty, as a new incarnation. Neither may be open.
  // If it is cut short, the next start does it again.
  void rejoin(std::string reason);
  // Deletes the mark, the log and the state, which takes no free space. None may be open, now or
  // later. Set-aside folders stay, since they may hold the last copy of a sale.
  void erase();

  // These three may run beside an open log, on any thread. Each folder has the files of one earlier
  // life, with its state in state_folder_of(folder).
  [[nodiscard]] std::vector<Path> set_aside_folders() const;
  // Visits all the records that can still be read there.
  void salvage(const Path& aside, const RecordVisitor& visit) const;
  // Call once the group has admitted this incarnation, and has all that the folder holds.
  void drop(const Path& aside);

 private:
  std::string find_reason_to_rejoin();
  std::string take_over_mark();
  std::string move_mark(const Mark& mark, const Path& from, const Path& to);
  Proof find_proof(Mark& mark, const FoundLog& found);
  std::string take_over_founding();
  void begin_life();
  void lock_new_mark();

  Disk& disk_;
  DirectoryOptions options_;
  std::unique_ptr<Lock> lock_;
  std::unique_ptr<Lock> mark_lock_;
  std::shared_ptr<ProofRecord> proof_ = std::make_shared<ProofRecord>(options_.memory);
  Identity identity_;
  std::string rejoin_reason_;
  std::optional<std::string> divergence_;
};

}  // namespace tessera::storage
