#pragma once

#include "tessera/host/admin/responder.h"
#include "tessera/host/server/backup_source.h"
#include "tessera/host/server/host.h"
#include "tessera/host/server/link.h"
#include "tessera/host/server/set_aside.h"
#include "tessera/host/server/stop_meter.h"
#include "tessera/host/server/threaded_machine.h"

namespace tessera::server {

// Carries out an operator's requests, on the replica's thread.
class OperatorHandler {
 public:
  OperatorHandler(const Host& host, Link& link, ThreadedMachine& machine, replica::Replica& replica,
                  const SetAsideFiles& set_aside);

  void on_datagram(const Datagram& datagram, Instant now) { responder_.on_datagram(datagram, now); }
  // Call a few times a second.
  void tidy(Instant now);

  [[nodiscard]] admin::Status status() const;
  // Whether the life is to end, so that its files can be deleted.
  [[nodiscard]] bool is_over(Instant now) const { return deleting_ && now >= backup_until_; }
  // With the injected offset.
  [[nodiscard]] UnixMs wall_clock() const { return net::wall_clock() + clock_offset_ms_; }

 private:
  template <class R>
  using Respond = std::function<void(admin::Answered<typename R::Answer>)>;

  void dispatch(const admin::Request& request, const admin::Responder::Respond& respond);
  void handle(const admin::GetStatus& request, const Respond<admin::GetStatus>& respond) const;
  void handle(const admin::GetDigest& request, const Respond<admin::GetDigest>& respond);
  void handle(const admin::HandOver& request, const Respond<admin::HandOver>& respond);
  void handle(const admin::Replace& request, const Respond<admin::Replace>& respond);
  void handle(const admin::Tutor& request, const Respond<admin::Tutor>& respond);
  void handle(const admin::GetWhereabouts& request,
              const Respond<admin::GetWhereabouts>& respond) const;
  void handle(const admin::Checkpoint& request, const Respond<admin::Checkpoint>& respond);
  void handle(const admin::Faults& faults, const Respond<admin::Faults>& respond);
  void handle(const admin::OpenBackup& request, const Respond<admin::OpenBackup>& respond);
  void handle(const admin::ReadBackup& request, const Respond<admin::ReadBackup>& respond);
  void handle(const admin::CloseBackup& request, const Respond<admin::CloseBackup>& respond);
  void handle(const admin::CheckState& request, const Respond<admin::CheckState>& respond);
  void handle(const admin::Dismiss& request, const Respond<admin::Dismiss>& respond) const;
  void handle(const admin::DeleteFiles& request, const Respond<admin::DeleteFiles>& respond);
  void handle(const admin::Pledge& request, const Respond<admin::Pledge>& respond);
  void handle(const admin::Vouch& request, const Respond<admin::Vouch>& respond);
  void handle(const admin::NoteBackup& request, const Respond<admin::NoteBackup>& respond);
  void handle(const recovery::Call& call, const Respond<recovery::Call>& respond) const;

  const Host& host_;
  Link& link_;
  ThreadedMachine& machine_;
  replica::Replica& replica_;
  const SetAsideFiles& set_aside_;
  BackupSource backups_;
  admin::Responder responder_;
  int64_t clock_offset_ms_ = 0;
  bool deleting_ = false;
  Instant backup_until_{};
  uint64_t requests_applied_ = 0;  // At the last tidy.
  StopMeter stop_meter_;
  struct Gauge;
  std::shared_ptr<Gauge> gauge_;
};

}  // namespace tessera::server
