#include "tessera/host/server/operator_handler.h"

#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <fstream>

#include "tessera/host/config/address.h"
#include "tessera/host/os/clock.h"
#include "tessera/host/server/hold.h"
#include "tessera/host/server/sales_tally.h"
#include "tessera/host/server/testimony.h"
#include "tessera/replication/recovery/holder.h"
#include "tessera/replication/recovery/logs.h"
#include "tessera/tickets/moves/custody.h"

namespace tessera::server {
namespace {

constexpr Duration kHungSync = 24h;
// For a backup, and the other replicas, to hear that its lease has ended.
constexpr Duration kBackupLinger = 2s;
constexpr uint64_t kRusageBlockBytes = 512;

uint64_t microseconds_in(timeval time) { return time.tv_sec * 1'000'000 + time.tv_usec; }

// ru_maxrss would also cover the process that started this one, up to its exec.
uint64_t peak_memory_bytes() {
  std::ifstream status("/proc/self/status");
  std::string word;
  while (status >> word && word != "VmHWM:") {
  }
  uint64_t kib = 0;
  status >> kib;
  return kib * kKiB;
}

// By this thread. It moves `mark` up to now.
Duration spent_since(Duration& mark) {
  const Duration before = std::exchange(mark, os::thread_time());
  return mark - before;
}

admin::Answered<admin::Done> done_unless(bool refused, const char* why) {
  if (refused) return {.error = why};
  return {.value = admin::Done{}};
}

}  // namespace

// The apply thread leaves the group's load here.
struct OperatorHandler::Gauge {
  std::mutex mutex;
  api::GroupLoad load;
  admin::Sales sales;
  admin::EventNotes notes;
  SalesTally tally;  // The apply thread's alone.
  // The processor time of each thread at the last reading. Each is that thread's alone.
  Duration replica_time{};
  Duration apply_time{};
  std::atomic<bool> backup = false;
  std::atomic<bool> asked = false;
};

OperatorHandler::OperatorHandler(const Host& host, Link& link, ThreadedMachine& machine,
                                 replica::Replica& replica, const SetAsideFiles& set_aside)
    : host_(host),
      link_(link),
      machine_(machine),
      replica_(replica),
      set_aside_(set_aside),
      backups_(machine, heritage_of(host.options.keys.service_secret())),
      responder_(host.options.replica, link.run(), link,
                 std::bind_front(&OperatorHandler::dispatch, this)),
      gauge_(std::make_shared<Gauge>()) {}

void OperatorHandler::tidy(Instant now) {
  backups_.close_idle(now);
  if (gauge_->backup) backup_until_ = now + kBackupLinger;
  const replica::Report report = replica_.report();
  const Counters& counters = report.counters;
  if (std::exchange(requests_applied_, counters.requests_applied) != counters.requests_applied)
    stop_meter_.keep_sampling();
  if (gauge_->asked.exchange(true)) return;
  moves::Meter::Usage usage{.shed = replica_.take_shed(),
                            .processor = spent_since(gauge_->replica_time),
                            .keeps_up = report.ready && !report.catching_up};
  machine_.visit([gauge = gauge_, usage = std::move(usage)](moves::Custody& custody) mutable {
    usage.processor = std::max(usage.processor, spent_since(gauge->apply_time));
    api::GroupLoad load = custody.load(net::now(), usage);
    const admin::Sales sales = gauge->tally.step(custody.holdings().tenants);
    const std::lock_guard lock(gauge->mutex);
    gauge->sales = sales;
    gauge->notes = gauge->tally.notes_for(load);
    gauge->load = std::move(load);
    gauge->backup = custody.has_backup();
    gauge->asked = false;
  });
}

admin::Status OperatorHandler::status() const {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  admin::HostCounters counters{
      .cpu_us = microseconds_in(usage.ru_utime) + microseconds_in(usage.ru_stime),
      .peak_memory_bytes = peak_memory_bytes(),
      .bytes_written = usage.ru_oublock * kRusageBlockBytes,
      .rejoins = host_.rejoins};
  link_.count(counters);
  admin::Status status{.run = link_.run(),
                       .incarnation = host_.directory.incarnation(),
                       .report = replica_.report(),
                       .host = counters,
                       .build = host_.options.build,
                       .datagram_bytes = static_cast<uint32_t>(link_.datagram_bytes()),
                       .file_problem = host_.whereabouts.file_problem()};
  status.keys = link_.key_statuses();
  status.key_problem = host_.whereabouts.key_problem();
  status.generation = host_.directory.lineage().generation;
  status.damage = replica_.damage();
  status.replica_key = config::tag_of(link_.keys().replica);
  status.keeps_no_proof = host_.keeps_no_proof;
  status.set_aside = set_aside_.status();
  status.unresolved = host_.whereabouts.unresolved(status.report.membership);
  if (status.report.format >= admin::kTimingFormat)
    status.timing = {replica_.answer_waits(), static_cast<uint64_t>(stop_meter_.stopped() / 1us)};
  const std::lock_guard lock(gauge_->mutex);
  status.load = gauge_->load;
  status.sales = gauge_->sales;
  status.notes = gauge_->notes;
  return status;
}

void OperatorHandler::dispatch(const admin::Request& request,
                               const admin::Responder::Respond& respond) {
  std::visit(
      [&]<class R>(const R& typed) {
        this->handle(typed, [respond](const admin::Answered<typename R::Answer>& answer) {
          respond(
              {answer.value ? std::optional(encode(*answer.value)) : std::nullopt, answer.error});
        });
      },
      request);
}

void OperatorHandler::handle(const admin::GetStatus& /*request*/,
                             const Respond<admin::GetStatus>& respond) const {
  const admin::Status now = status();
  host_.board.publish(now);  // So /readyz agrees with a command that has just seen it ready.
  respond({.value = now});
}

void OperatorHandler::handle(const admin::GetDigest& request,
                             const Respond<admin::GetDigest>& respond) {
  machine_.digest_at(request.at, respond);
}

void OperatorHandler::handle(const admin::HandOver& request,
                             const Respond<admin::HandOver>& respond) {
  if (request.to != kNoReplica && request.to >= host_.options.group_size()) {
    return respond({.error = "the group has no such replica"});
  }
  spdlog::info("an operator asks for a hand-over");
  respond(done_unless(!replica_.hand_over(request.to),
                      "it does not lead, or cannot hand over to that replica"));
}

void OperatorHandler::handle(const admin::Replace& request,
                             const Respond<admin::Replace>& respond) {
  const auto& [id, name, was, successor] = request;
  const std::string refusal = replica_.replace({id, name, was, successor});
  if (refusal.empty()) spdlog::info("an operator asks to move replica {} to {}", id, name);
  respond(done_unless(!refusal.empty(), refusal.c_str()));
}

void OperatorHandler::handle(const admin::Tutor& request, const Respond<admin::Tutor>& respond) {
  const std::string refusal = replica_.tutor(request.replacement);
  respond(done_unless(!refusal.empty(), refusal.c_str()));
}

void OperatorHandler::handle(const admin::GetWhereabouts& request,
                             const Respond<admin::GetWhereabouts>& respond) const {
  respond({.value = std::make_optional(host_.whereabouts.gazetteer()->of(request.group))});
}

void OperatorHandler::handle(const admin::Checkpoint& /*request*/,
                             const Respond<admin::Checkpoint>& respond) {
  if (host_.directory.divergence())
    return respond({.error = "it has diverged, and changes no file"});
  replica_.checkpoint([respond] { respond({.value = admin::Done{}}); });
}

void OperatorHandler::handle(const admin::Faults& faults, const Respond<admin::Faults>& respond) {
  if (!host_.options.allow_faults) {
    return respond({.error = "it was not started with --allow-faults"});
  }
  spdlog::warn("an operator has changed the injected faults");
  link_.set_faults(faults, replica_.report().addresses);
  host_.disk.set_sync_delay(faults.disk_hung ? kHungSync : faults.sync_delay_ms * 1ms);
  host_.disk.set_full(faults.disk_full);
  clock_offset_ms_ = faults.clock_offset_ms;
  respond({.value = admin::Done{}});
}

void OperatorHandler::handle(const admin::OpenBackup& /*request*/,
                             const Respond<admin::OpenBackup>& respond) {
  if (!replica_.damage().empty()) return respond({.error = replica_.damage()});
  spdlog::info("an operator takes a backup");
  backups_.open(net::now(), respond);
}

void OperatorHandler::handle(const admin::ReadBackup& request,
                             const Respond<admin::ReadBackup>& respond) {
  backups_.read(request, net::now(), respond);
}

void OperatorHandler::handle(const admin::CloseBackup& request,
                             const Respond<admin::CloseBackup>& respond) {
  backups_.close(request.id);
  respond({.value = admin::Done{}});
}

void OperatorHandler::handle(const admin::CheckState& /*request*/,
                             const Respond<admin::CheckState>& respond) {
  replica_.check_state();
  respond({.value = admin::Done{}});
}

void OperatorHandler::handle(const admin::Dismiss& /*request*/,
                             const Respond<admin::Dismiss>& respond) const {
  if (host_.directory.divergence())
    return respond({.error = "it has diverged, and changes no file"});
  host_.dismissed |= status().load.state == api::GroupState::kRetired;
  if (!host_.dismissed) return respond({.error = "it has not heard that its group has retired"});
  respond({.value = set_aside_.status()});
}

void OperatorHandler::handle(const admin::DeleteFiles& /*request*/,
                             const Respond<admin::DeleteFiles>& respond) {
  using enum admin::DeleteFiles::Answer;
  if (!host_.dismissed) return respond({.error = "it has not been dismissed"});
  deleting_ = true;
  respond({.value = gauge_->backup ? kAfterBackup : kUnderWay});
}

void OperatorHandler::handle(const admin::Pledge& request, const Respond<admin::Pledge>& respond) {
  if (host_.directory.divergence())
    return respond({.error = "it has diverged, and changes no file"});
  replica_.pledge(request.format);
  respond({.value = admin::Done{}});
}

void OperatorHandler::handle(const admin::Vouch& request, const Respond<admin::Vouch>& respond) {
  if (request.run != link_.run()) return respond({.error = "it has restarted meanwhile"});
  respond({.value = replica_.vouch()});
}

void OperatorHandler::handle(const admin::NoteBackup& request,
                             const Respond<admin::NoteBackup>& respond) {
  machine_.in_background(std::bind_front(note_backup, host_.options.data_folder, request.time));
  respond({.value = admin::Done{}});
}

void OperatorHandler::handle(const recovery::Call& call,
                             const Respond<recovery::Call>& respond) const {
  const storage::DataDirectory& directory = host_.directory;
  if (auto charter = recovery::stops_replica(call, directory.lineage().generation)) {
    throw MustHold(std::move(*charter));  // The holder answers when the call is sent again.
  }
  recovery::Holding holding =
      recovery::holding_of(replica_, host_.options.replica, directory.incarnation(),
                           directory.lineage(), host_.whereabouts);
  holding.groups = host_.whereabouts.groups().size();
  holding.groups_known = host_.whereabouts.groups_known();
  holding.has_set_aside = set_aside_.status() != admin::SetAside::kNone;
  const auto* survey = std::get_if<recovery::Survey>(&call.step);
  if (survey == nullptr || !survey->wants_testimony || holding.phase != recovery::Phase::kReady)
    return respond({.value = std::move(holding)});
  machine_.visit([&home = machine_.home(), holding, respond](moves::Custody& custody) mutable {
    holding.testimony = testimony_of(custody);
    home.post([holding = std::move(holding), respond] { respond({.value = holding}); });
  });
}

}  // namespace tessera::server
