#include "tessera/host/holding/held_directory.h"

#include <fmt/format.h>

#include "tessera/base/codec.h"
#include "tessera/host/storage/directory_parts.h"
#include "tessera/host/storage/examine.h"

namespace tessera::holding {

using storage::Stage;

HeldDirectory::HeldDirectory(storage::Disk& disk, storage::DirectoryOptions options,
                             const CheckpointIn& checkpoint_in)
    : disk_(disk), options_(storage::checked(std::move(options))) {
  lock_ = storage::take_lock(disk_, options_.folder);
  storage::check_fit(disk_, options_);
  mark_lock_ = storage::lock_mark(disk_, options_);
  const std::optional<storage::Identity> identity =
      storage::read_any_identity(disk_, options_.folder);
  if (!identity) {
    throw storage::Refusal(fmt::format("{} has no intact identity file", options_.folder.string()));
  }
  identity_ = *identity;
  if (identity_.stage == Stage::kFounding)
    storage::finish_founding(disk_, options_.folder, identity_);
  disk_.remove(founding_folder());
  fence_ = storage::read_fence(disk_, options_, identity_);
  holding_ = {.place = options_.owner.replica,
              .incarnation = identity_.incarnation,
              .lineage = identity_.lineage,
              .diverged = disk_.exists(options_.folder / storage::kDiverged),
              .doubt = "it has not run here",
              .run = options_.random()};
  read_logs(checkpoint_in);
}

void HeldDirectory::read_logs(const CheckpointIn& checkpoint_in) {
  const CheckpointMeta nothing{.membership = founding_membership(options_.group_size)};
  // A state is worth offering even if its log is lost, or has yet to begin.
  const auto without_log = [](const CheckpointMeta& checkpoint) {
    return recovery::digest_log(replica::Recovery(checkpoint), std::nullopt);
  };
  const CheckpointMeta own = checkpoint_in(options_.folder).value_or(nothing);
  state_ = storage::state_folder_of(options_.folder);
  offer(without_log(own), options_.folder);
  for (const storage::StoredLog& stored : storage::logs_in(disk_, options_.folder)) {
    const bool in_use = stored.identity.stage == Stage::kLive;
    const CheckpointMeta checkpoint =
        stored.folder == options_.folder ? own : checkpoint_in(stored.folder).value_or(nothing);
    replica::Recovery read(checkpoint);
    const storage::Examined found =
        storage::examine(disk_, options_, stored, std::bind_front(&replica::Recovery::add, &read));
    const bool follows = read.finish();
    recovery::ReadLog log =
        follows ? recovery::digest_log(std::move(read),
                                       in_use ? std::optional(identity_.lineage) : std::nullopt)
                : without_log(checkpoint);
    if (in_use) {
      holding_.doubt = !found.doubt.empty() ? found.doubt
                       : !follows           ? "entries are missing between its state and its log"
                                            : found.log.problem;
      holding_.stays = found.stays;
      holding_.receipts = log.vote.receipts;
      is_blank_ = holding_.doubt.empty() && log.summary.last == Index{};
    }
    offer(std::move(log), stored.folder);
  }
}

void HeldDirectory::offer(recovery::ReadLog log, const Path& folder) {
  holding_.term = std::max(holding_.term, log.vote.vote.term);
  // At a tie, the files in place are the likelier to be sound.
  const bool is_better = folder == options_.folder ? !holding_.log.is_better_than(log.summary)
                                                   : log.summary.is_better_than(holding_.log);
  if (!is_better) return;
  holding_.log = std::move(log.summary);
  tail_ = std::move(log.tail);
  state_ = storage::state_folder_of(folder);
}

recovery::Fence HeldDirectory::fence() const {
  if (!fence_) return {};
  return decode<recovery::Fence>(fence_->record)
      .value_or(recovery::Fence{.doubt = "its fence is damaged"});
}

void HeldDirectory::write_fence(const recovery::Fence& fence) {
  lock_->check();
  const uint64_t writes = fence_ ? fence_->writes + 1 : 1;
  fence_ = {identity_.incarnation, identity_.lineage.generation, writes, Incarnation::kNone,
            encode(fence)};
  storage::write_fence(disk_, options_, *fence_);
  if (identity_.pledged >= kGenerationsFormat) return;
  // An earlier release would overlook the fence.
  identity_.pledged = kGenerationsFormat;
  storage::write_identity(disk_, options_.folder, identity_);
}

void HeldDirectory::found(const Lineage& lineage, Incarnation incarnation) {
  storage::StoredFence fence = fence_.value();
  ++fence.writes;
  fence.founder = incarnation;
  storage::write_fence(disk_, options_, fence);
  begin(lineage, incarnation, Stage::kFounding);
}

// A newcomer keeps its incarnation, by which an operator may already have named it.
void HeldDirectory::join(const Lineage& lineage) {
  if (!is_blank_ || identity_.incarnation == Incarnation::kFounder) {
    return begin(lineage, storage::draw_incarnation(options_), Stage::kClearing);
  }
  lock_->check();
  identity_.lineage = lineage;
  storage::write_identity(disk_, options_.folder, identity_);
  storage::remove_fence(disk_, options_);
}

void HeldDirectory::begin(const Lineage& lineage, Incarnation incarnation, Stage stage) {
  lock_->check();
  if (identity_.stage == Stage::kClearing) {
    storage::finish_clearing(disk_, options_.folder, identity_.incarnation);
  }
  storage::set_aside(
      disk_, options_.folder, identity_,
      {options_.owner, incarnation, stage, std::max(identity_.pledged, kGenerationsFormat),
       static_cast<uint8_t>(options_.group_size), lineage});
}

}  // namespace tessera::holding
