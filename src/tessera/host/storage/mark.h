// The mark: how far the log had come when the replica last told anyone. It lives outside the data
// directory, and so exposes a directory that was rolled back.
#pragma once

#include "tessera/host/storage/identity.h"
#include "tessera/host/storage/log_reader.h"
#include "tessera/host/storage/proof.h"

namespace tessera::storage {

Path mark_file(const Path& marks_folder, const Owner& owner);

// Two blocks, written in turn, so that a torn write leaves the one before. A third holds the file's
// own birth, and so exposes a mark that was restored along with the directory.
//
// A block may also carry a copy of the log's next frame. That mark can be synced at the same time
// as the frame: if only the mark reaches the disk, the log is made whole from it.
class Mark {
 public:
  // Atomically replaces the file with the mark of a log that ends there.
  static Mark reset(Disk& disk, const Path& file, Checksum life, const LogEnd& end = {});
  // Empty if the file is missing or damaged, or belongs to another life.
  static std::optional<Mark> open(Disk& disk, const Path& file, Checksum life);

  // Whether `vacate`, of an earlier release, has closed that file.
  static bool was_vacated(Disk& disk, const Path& file);

  // Includes the carried frame.
  [[nodiscard]] LogEnd end() const;
  // The frame at end(), or nothing.
  [[nodiscard]] ByteView carried() const { return carried_; }
  // The largest frame that it can carry.
  [[nodiscard]] size_t room() const;
  // A vacated mark counts as a copy too: it may be older than the replica's last word.
  [[nodiscard]] bool is_copy() const { return origin() != Origin::kOriginal; }
  // Atomically replaces that file with an original that says the same.
  void write_anew(Disk& disk, const Path& file) const { write(disk, file, slot_, carried_); }
  // Writes and syncs. The log must already be synced as far as `synced`. `next` is nothing, or the
  // frame after that, which must stay in the same segment and trim none.
  void move_to(const LogEnd& synced, ByteView next = {});
  // For the frames of a start, once it has moved the mark. So the log shows whether the frames past
  // the mark were written here.
  [[nodiscard]] uint64_t make_salt(uint64_t random) const;
  // Why the log cannot vote with this mark, or nothing. It must have been read against this one.
  [[nodiscard]] std::string find_misfit(const FoundLog& log) const;
  // Whether such a log has been written under this mark before the mark was rolled back.
  [[nodiscard]] bool was_bypassed(const FoundLog& log) const;
  // A killed process may have left its last write unsynced. Call before the first move_to, which
  // overwrites the other block.
  void sync();
  // Has the record follow this mark from now on, which must be synced. Returns its proof: the one
  // that is given, or else whatever the record said of this very mark.
  Proof lead(std::shared_ptr<ProofRecord> record, std::optional<Proof> given = {});

 private:
  enum class Origin : uint8_t { kOriginal, kCopy, kVacated };
  struct Slot {
    Checksum life;
    uint64_t count = 0;  // Of writes. Its lowest bit picks the block.
    LogEnd end;
  };

  Mark(std::unique_ptr<File> file, size_t block_bytes, const Slot& slot);
  static void write(Disk& disk, const Path& file, const Slot& slot, ByteView carried);
  static void write_slot(File& file, size_t block_bytes, const Slot& slot, ByteView carried);
  void read_carried();
  [[nodiscard]] bool has_foreign_writes(const FoundLog& log) const;
  static Origin origin_of(File& file, size_t block_bytes);
  [[nodiscard]] Origin origin() const { return origin_of(*file_, block_bytes_); }
  [[nodiscard]] Checksum slot_digest() const;
  [[nodiscard]] Checksum whole_digest() const;

  std::unique_ptr<File> file_;
  size_t block_bytes_;
  Slot slot_;
  Bytes carried_;
  std::shared_ptr<ProofRecord> record_;
};

// Judges the log against the mark, and visits no record.
FoundLog read_log(Disk& disk, const Path& segments_folder, Checksum life, const Mark& mark);

}  // namespace tessera::storage
