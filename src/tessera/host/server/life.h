#pragma once

#include "tessera/host/server/moving.h"
#include "tessera/host/server/operator_handler.h"
#include "tessera/host/server/pinning.h"
#include "tessera/host/server/recover.h"
#include "tessera/host/server/set_aside.h"
#include "tessera/host/server/size_check.h"
#include "tessera/host/server/spill_folder.h"
#include "tessera/host/storage/file_watch.h"
#include "tessera/host/storage/threaded_log.h"

namespace tessera::server {

// It has put its damaged state aside, and no peer can give it another.
struct Stranded : std::exception {};

// One run of the protocol, from recovery until a stop or a rejoin.
//
// The calling thread owns the sockets and the replica, and never waits for anything but input.
// The log's threads and the machine's do all that can block, and report through one mailbox.
class Life final : private Observer {
 public:
  Life(const Host& host, Link& link, Recovered recovered);
  ~Life() override;

  // Returns after a planned stop, or once its files are to be deleted. Throws MustRejoin,
  // state::Damaged, or a disk's error. Throws Stranded only if it `may_strand`.
  void run(bool may_strand = false);

 private:
  void role_changed(Role role, Term term, std::string_view reason) override;
  void note(std::string_view event) override;
  void proof_changed(Proof proof) override;
  void pledge_wanted(uint8_t format) override;
  void shown_short(std::string_view reason) override;
  void must_rejoin(std::string_view reason) override;
  void diverged(std::string_view reason) override;

  void serve(bool may_strand);
  storage::ThreadedLog::Callbacks log_callbacks();
  // The replica has a clock of its own, by which a suspension of the machine is a pause.
  Instant tell_time();
  // Returns when the next one is due.
  Instant turn(bool data_ready, bool control_ready, bool errors_ready);
  // For each thread that requests wait for.
  void hasten() const;
  void check_state_files() const;
  void record_divergence(const std::string& reason);
  void follow_keys();
  void publish_status();
  void log_problems(const admin::Status& status);

  const Host& host_;
  net::Mailbox mailbox_;
  Link& link_;
  std::optional<std::string> rejoin_reason_;
  std::optional<std::string> divergence_;  // Until it is on the disk.
  std::vector<std::string> problems_;      // As last logged.
  ReplicaSet awaited_ = 0;                 // As last logged.
  bool was_ready_ = false;
  bool bodies_left_ = false;  // The last turn did not empty the data socket.
  SetAsideFiles set_aside_{host_.directory};
  SpillFolder spill_{host_.directory.state_folder(), mailbox_};
  storage::DirectoryWatch directory_watch_{host_.disk, host_.options.data_folder};
  std::shared_ptr<const state::Backend> backend_;
  storage::PacedCheck state_watch_{[this] { check_state_files(); }};
  ThreadedMachine machine_;
  storage::ThreadedLog log_;
  replica::Replica replica_;
  OperatorHandler operator_handler_;
  Moving moving_{host_, machine_, mailbox_};
  std::optional<Pinning> pinning_;
  std::optional<SizeCheck> size_check_;
};

}  // namespace tessera::server
