// The replicated state machine: a group's tenants, behind the custody that knows which it has.
//
// A host implements ports/machine.h with this class and its backend:
//
//   at start            backend->meta(), then the constructor
//   checkpoint          freeze(meta) on the apply thread, then the job on another
//   open, read, close   backend->export_newest(), Export::read, dropping the Export
//   stage, discard      backend->stage, backend->discard_staged
//   install             install(snapshot) on the apply thread, after the last stage has returned
#pragma once

#include <memory>

#include "tessera/base/checksum.h"
#include "tessera/base/for_each.h"
#include "tessera/replication/ports/service.h"
#include "tessera/replication/wire/generation.h"
#include "tessera/tickets/state/backend.h"

namespace tessera::moves {
class Custody;
}

namespace tessera::service {

// One thread at a time calls it. Every call, job and LateAnswer may throw state::Damaged or
// state::DiskError, after which the service must not be used.
class TicketService final : public Service {
 public:
  // Loads the backend's newest durable checkpoint. `secret` keys the hold IDs: it is the same on
  // every replica of the group for good, and unknown to buyers. `for_each` loads the events, here
  // and at each install. Both throw WrongKey for a state that was made under another secret.
  TicketService(std::shared_ptr<state::Backend> backend, GroupId group, ByteView secret,
                ForEach for_each = in_turn);
  ~TicketService() override;

  void begin_entry(const EntryStart& entry) override;
  void begin_entry(Index index, UnixMs time) { begin_entry({index, time}); }
  void expect(std::span<const Request> requests) override;
  void write(const Request& request, Stamp stamp, AnswerSink& sink) override;
  void read(const Request& request, Stamp stamp, AnswerSink& sink) override;
  Checksum sample_state() override;
  std::optional<UnixMs> awaits_time() override;
  bool wants_steps() override;
  bool take_erasures() override;

  // Call between entries, once the last job has returned. The job makes the state as of now
  // durable, atomically with `meta`, while later entries are applied. It may outlive the service.
  [[nodiscard]] state::CheckpointJob freeze(Bytes meta);
  // Replaces the state with the backend's staged files, or returns false if they are damaged and
  // keeps it. It waits for the disk. No checkpoint's job may be pending.
  [[nodiscard]] bool install(const Snapshot& snapshot);

  // Call between entries. An install replaces it.
  [[nodiscard]] moves::Custody& custody();

  // As in moves::Custody, and also for the states that are installed later.
  void await_receipt();

  // As in tenants::Group and moves::Custody. A checkpoint must follow.
  uint64_t note_restore(UnixMs clock, uint64_t newest_event);
  void note_loss(Generation generation, Index last, UnixMs clock, GroupId groups);
  [[nodiscard]] uint64_t newest_event() const;
  [[nodiscard]] bool gap_takes_lost_cursor() const;

  // Equal on all replicas that have applied the same entries, whatever their checkpoints,
  // restarts and installs. Call between entries. It takes about a millisecond for each large
  // event.
  [[nodiscard]] Checksum state_digest();

 private:
  struct Parts;
  void apply(const Request& logged, Stamp stamp, AnswerSink& sink);

  std::shared_ptr<state::Backend> backend_;
  GroupId group_;
  Bytes secret_;
  ForEach for_each_;
  bool awaits_receipt_ = false;
  std::unique_ptr<Parts> parts_;
};

}  // namespace tessera::service
