#include "tessera/host/storage/mark.h"

#include <fmt/format.h>

#include "tessera/base/check.h"
#include "tessera/base/codec.h"
#include "tessera/host/storage/files.h"

namespace tessera::storage {
namespace {

// Room for the longest slot. A carried frame follows, in the rest of the block.
constexpr size_t kSlotBytes = 128;
// A birth in this version says that the mark is vacated.
constexpr uint8_t kVacatedVersion = 5;
static_assert(kVacatedVersion != kLayoutVersion && kVacatedVersion <= kFormatVersion);
// The bits of a count above these differ between the marks that an earlier release gave one life.
constexpr int kNameShift = 40;
// The parts of a salt that say which mark its start had, and how often that had been written.
constexpr uint64_t kSaltName = ~uint64_t{0} << 36;
constexpr uint64_t kSaltCount = 0xff;

uint64_t offset_of(uint64_t count, size_t block_bytes) {
  return count % 2 * round_up(kSlotBytes, block_bytes);
}

uint64_t offset_of_birth(size_t block_bytes) { return 2 * round_up(kSlotBytes, block_bytes); }

bool same_file(Birth recorded, Birth found) {
  if (recorded.has_reserve && !found.has_reserve) return false;
  // Times are the better witness: a copy often reuses the inode, and some file systems number their
  // inodes afresh at each mount.
  return recorded.time_ns != 0 && found.time_ns != 0 ? recorded.time_ns == found.time_ns
                                                     : recorded.inode == found.inode;
}

}  // namespace

Path mark_file(const Path& marks_folder, const Owner& owner) {
  return marks_folder / fmt::format("{:016x}{:016x}-g{}-r{}.mark", owner.cluster.high,
                                    owner.cluster.low, owner.group, owner.replica);
}

Mark::Mark(std::unique_ptr<File> file, size_t block_bytes, const Slot& slot)
    : file_(std::move(file)), block_bytes_(block_bytes), slot_(slot) {}

void Mark::write_slot(File& file, size_t block_bytes, const Slot& slot, ByteView carried) {
  const Bytes contents = encode(slot);
  const AlignedBuffer buffer(kSlotBytes, block_bytes);
  std::ranges::fill(buffer.span(), 0);
  std::ranges::copy(contents, buffer.span().begin() + sizeof(Envelope));
  wrap_in_place(Magic::kMark, buffer.span(), sizeof(Envelope) + contents.size(), block_bytes);
  std::copy(carried.begin(), carried.end(), buffer.span().begin() + kSlotBytes);
  file.write(offset_of(slot.count, block_bytes), buffer.span());
}

void Mark::write(Disk& disk, const Path& file, const Slot& slot, ByteView carried) {
  const size_t block_bytes = disk.block_bytes();
  replace_file(disk, file, [&](File& out) {
    write_slot(out, block_bytes, slot, carried);
    if (out.birth() == Birth{}) return;
    const auto write_birth = [&] {
      write_wrapped(out, offset_of_birth(block_bytes), Magic::kMark, encode(out.birth()),
                    block_bytes);
    };
    write_birth();  // The file must have its full size first.
    out.sync();
    out.reserve();
    write_birth();
  });
}

Mark Mark::reset(Disk& disk, const Path& file, Checksum life, const LogEnd& end) {
  const Slot slot{life, 0, end};
  write(disk, file, slot, {});
  return {disk.open(file), disk.block_bytes(), slot};
}

std::optional<Mark> Mark::open(Disk& disk, const Path& file, Checksum life) {
  if (!disk.exists(file)) return std::nullopt;
  auto in = disk.open(file);
  const size_t block_bytes = disk.block_bytes();
  std::optional<Slot> newest;
  for (const uint64_t turn : {0, 1}) {
    const auto contents =
        read_wrapped(*in, offset_of(turn, block_bytes), Magic::kMark, block_bytes);
    const auto slot = contents ? decode<Slot>(*contents) : std::nullopt;
    if (slot && (!newest || slot->count > newest->count)) newest = slot;
  }
  if (!newest || newest->life != life) return std::nullopt;
  Mark mark(std::move(in), block_bytes, *newest);
  mark.read_carried();
  return mark;
}

// A torn write may leave part of a frame, or an older one. Nobody was told of that write.
void Mark::read_carried() {
  const AlignedBuffer buffer(kSlotBytes, block_bytes_);
  const size_t size = file_->read(offset_of(slot_.count, block_bytes_), buffer.span());
  const ByteView rest = buffer.span().first(size).subspan(std::min(size, kSlotBytes));
  const auto frame = unwrap(Magic::kFrame, rest);
  FrameHeader header;
  if (frame && Reader(frame->contents).get(header) && header.previous == slot_.end.checksum) {
    carried_ = copy_of(rest.first(frame->size));
  }
}

LogEnd Mark::end() const {
  Envelope envelope;
  if (!Reader(carried_).get(envelope)) return slot_.end;
  return {slot_.end.frame + 1, envelope.checksum, slot_.end.first_segment};
}

size_t Mark::room() const { return round_up(kSlotBytes, block_bytes_) - kSlotBytes; }

Mark::Origin Mark::origin_of(File& file, size_t block_bytes) {
  const Birth birth = file.birth();
  uint8_t version = 0;
  const auto contents =
      read_wrapped(file, offset_of_birth(block_bytes), Magic::kMark, block_bytes, &version);
  Birth recorded;
  const bool has_record = contents && Reader(*contents).get(recorded);
  if (birth != Birth{} && (!has_record || !same_file(recorded, birth))) return Origin::kCopy;
  return version == kVacatedVersion ? Origin::kVacated : Origin::kOriginal;
}

bool Mark::was_vacated(Disk& disk, const Path& file) {
  return disk.exists(file) && origin_of(*disk.open(file), disk.block_bytes()) == Origin::kVacated;
}

void Mark::move_to(const LogEnd& synced, ByteView next) {
  TESSERA_CHECK(next.size() <= room());
  ++slot_.count;
  slot_.end = synced;
  carried_.assign(next.begin(), next.end());
  if (record_) record_->mark_is_moving(slot_digest());
  write_slot(*file_, block_bytes_, slot_, carried_);
  file_->sync();
  if (record_) record_->mark_has_moved(whole_digest());
}

// A frame's checksum stands for the whole log up to it.
Checksum Mark::slot_digest() const { return checksum_of(encode(slot_)); }
Checksum Mark::whole_digest() const { return checksum_of(encode(slot_, end())); }

uint64_t Mark::make_salt(uint64_t random) const {
  const Checksum name = checksum_of(encode(slot_.count >> kNameShift, file_->birth().time_ns));
  return (name.value & kSaltName) | (random & ~(kSaltName | kSaltCount)) |
         (slot_.count & kSaltCount);
}

// A start that is cut short in its first write has not moved the mark since it made its salt. At
// most it has written the slot again, with a copy of that frame, which a power cut has torn.
bool Mark::was_bypassed(const FoundLog& log) const {
  const auto is_forgotten = [own = make_salt(0)](uint64_t salt) {
    return ((own - salt) & kSaltCount) > 1;
  };
  return std::ranges::any_of(log.salts_past_mark, is_forgotten);
}

bool Mark::has_foreign_writes(const FoundLog& log) const {
  const auto is_foreign = [own = make_salt(0)](uint64_t salt) {
    return ((salt ^ own) & kSaltName) != 0;
  };
  return (log.salt_after_trimmed_mark && is_foreign(*log.salt_after_trimmed_mark)) ||
         std::ranges::any_of(log.salts_past_mark, is_foreign);
}

std::string Mark::find_misfit(const FoundLog& log) const {
  if (!log.problem.empty() || !has_foreign_writes(log)) return log.problem;
  return "the log has been written under another mark, so it was copied here";
}

Proof Mark::lead(std::shared_ptr<ProofRecord> record, std::optional<Proof> given) {
  record_ = std::move(record);
  const Proof proof = given ? *given : record_->proof_of(slot_digest(), whole_digest());
  record_->begin(whole_digest(), proof);
  return proof;
}

void Mark::sync() { file_->sync(); }

FoundLog read_log(Disk& disk, const Path& segments_folder, Checksum life, const Mark& mark) {
  const RecordVisitor ignore = [](auto...) { return true; };
  return read_log(disk, segments_folder, life, mark.end(), ignore, mark.carried());
}

}  // namespace tessera::storage
