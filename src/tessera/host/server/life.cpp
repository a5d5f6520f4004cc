#include "tessera/host/server/life.h"

#include <spdlog/spdlog.h>

#include "tessera/host/admin/names.h"
#include "tessera/host/os/generation.h"
#include "tessera/host/os/priority.h"
#include "tessera/host/server/checkpoint_record.h"
#include "tessera/host/server/hold.h"
#include "tessera/replication/replica/agreement.h"

namespace tessera::server {
namespace {

// A group with no other leader to offer must not hold up a stop.
constexpr Duration kLongestDrain = 2s;
constexpr Duration kStatusPeriod = 250ms;
// Waking for each body costs more than reading it, and costs its sender too.
constexpr Duration kLongestBodyWait = 1ms;

void log_divergence(std::string_view reason) {
  spdlog::error("stopped answering, and keeps its files until an operator has decided: {}", reason);
}

void check_generation(const Host& host) {
  if (os::machine_generation() != host.generation) throw MachineRestored();
}

}  // namespace

Life::Life(const Host& host, Link& link, Recovered recovered)
    : host_(host),
      link_(link),
      backend_(recovered.backend),
      machine_(std::move(recovered.backend), {std::move(recovered.service), recovered.checkpoint},
               mailbox_, std::bind_front(record_checkpoint, host.directory.state_folder())),
      log_(std::move(recovered.log), log_callbacks()),
      replica_({host.options.replica, host.directory.incarnation(), link_.run(),
                host.directory.pledged(), !host.directory.rejoin_reason().empty()},
               host.options.cluster.settings,
               {link_, host.whereabouts, log_, machine_, machine_, *this,
                forged_steps(host.whereabouts), &spill_},
               std::move(recovered.recovery), os::since_boot()),
      operator_handler_(host, link_, machine_, replica_, set_aside_) {
  follow_keys();
  link_.raise_generation(host.directory.lineage().generation);
  link_.set_peers(replica_.report().addresses);
  if (recovered.checkpoint == Index{} && host.directory.incarnation() != Incarnation::kFounder) {
    size_check_.emplace(host.options, mailbox_);
  }
  if (const std::optional<std::string>& reason = host.directory.divergence()) {
    replica_.stay_stopped(*reason);
    log_divergence(*reason);
  } else {
    spdlog::info("serving");
  }
}

Life::~Life() {
  link_.read_alone();
  link_.keep_errors(false);
  host_.disk.set_sync_delay({});  // Or the log would wait for an injected hang.
  machine_.stop();                // Jobs may point into the replica.
}

void Life::check_state_files() const {
  try {
    backend_->check_files();
  } catch (const state::Error& error) {
    throw storage::DiskError(error.what());  // The kind that stops a log.
  }
}

storage::ThreadedLog::Callbacks Life::log_callbacks() {
  return {.synced =
              [this](WriteId write, Duration mark_wait) {
                directory_watch_.check();
                state_watch_.run_if_due(backend_->names_have_changed());
                mailbox_.post([this, write, mark_wait] { replica_.on_synced(write, mark_wait); });
              },
          .failed =
              [this](const std::string& error) {
                mailbox_.post([error] { throw storage::DiskError(error); });
              },
          .began =
              [this] {
                hasten();
                // Each sync wakes them several times, and they would wait for a core each time.
                if (host_.options.cluster.settings.priority > 0) os::wake_first();
              }};
}

void Life::hasten() const {
  // A replica that rejoins begins a new life on the same thread.
  thread_local bool done = false;
  if (!std::exchange(done, true)) os::raise_priority(host_.options.cluster.settings.priority);
}

// Files that were taken away look like damage to whoever reads them. They may come back, so the
// replica then stops, and keeps its mark.
void Life::run(bool may_strand) {
  const auto check_files = [this] {
    directory_watch_.check();
    check_state_files();
  };
  try {
    serve(may_strand);
  } catch (const MustRejoin& reason) {
    check_files();
    host_.directory.record_lack(reason.what());
    throw;
  } catch (const state::Damaged&) {
    check_files();
    throw;
  }
}

void Life::serve(bool may_strand) {
  net::sharpen_timers();
  link_.keep_errors(true);
  hasten();
  machine_.on_apply_thread([this] {
    hasten();
    if (host_.options.cluster.settings.priority == 0) return;
    mailbox_.post([this, apply = gettid()] { pinning_.emplace(gettid(), apply); });
  });
  std::array<pollfd, 5> inputs{{{link_.socket(Link::Port::kData).fd(), POLLIN},
                                {link_.reader_fd(), POLLIN},
                                {link_.socket(Link::Port::kControl).fd(), POLLIN},
                                {host_.stop_fd, POLLIN},
                                {mailbox_.fd(), POLLIN}}};
  auto& [data, opened, control, stop, mail] = inputs;
  Instant stop_by = kNever;
  Instant publish_at{};
  Instant published{};
  for (;;) {
    const Instant due = turn(data.revents != 0 || data.events == 0, control.revents != 0,
                             (data.revents & POLLERR) != 0);
    const Instant now = net::now();
    if (now >= stop_by || (stop_by != kNever && replica_.drained())) return;
    if (now >= publish_at) {
      machine_.report_failure();
      if (machine_.found_damage()) replica_.check_state();
      if (may_strand && stop_by == kNever && replica_.stranded()) throw Stranded();
      if (!replica_.rests() || now >= published + 3 * kStatusPeriod) {
        publish_status();
        operator_handler_.tidy(now);
        published = now;
      }
      yield_to_later_generation(host_);
      if (operator_handler_.is_over(now)) return;
      follow_keys();
      link_.follow(host_.whereabouts.binding());
      data.fd = link_.socket(Link::Port::kData).fd();
      control.fd = link_.socket(Link::Port::kControl).fd();
      publish_at = now + kStatusPeriod;
    }
    link_.share_reading(now);
    const bool bodies_wait = link_.has_deep_buffer() && !bodies_left_ && replica_.bodies_can_wait();
    opened.fd = link_.reader_fd();
    opened.events = bodies_wait ? 0 : POLLIN;
    data.events = bodies_wait || opened.fd >= 0 ? 0 : POLLIN;
    const Instant read_by = bodies_left_ ? now : bodies_wait ? now + kLongestBodyWait : kNever;
    // While it rests little changes, so that upkeep waits for a turn that comes anyway.
    moving_.set_resting(replica_.rests());
    mailbox_.wait(inputs,
                  std::min({due, read_by, replica_.rests() ? kNever : publish_at, stop_by}));
    if (stop.revents != 0) {
      spdlog::info("told to stop: passing on leadership and reply duty");
      stop.fd = -1;
      stop_by = net::now() + kLongestDrain;
      tell_time();
      replica_.drain();
    }
  }
}

Instant Life::tell_time() {
  const Instant now = os::since_boot();
  replica_.set_time(now, operator_handler_.wall_clock());
  return now;
}

Instant Life::turn(bool data_ready, bool control_ready, bool errors_ready) {
  const Instant now = net::now();
  const Instant replicas_now = tell_time();
  const auto deliver = [this, now](const Datagram& datagram, bodies::Bundle* bundle) {
    check_generation(host_);
    if (admin::Responder::claims(datagram.message)) {
      operator_handler_.on_datagram(datagram, now);
    } else {
      replica_.on_datagram(datagram, bundle);
    }
  };
  // These would fail a read. They count after the statuses, which their sender sent before it
  // ended.
  const auto refusals = errors_ready ? link_.take_refusals() : std::vector<Address>();
  // Bodies come first, so that an entry finds the bodies that arrived before it.
  bodies_left_ = data_ready && link_.receive_data(deliver);
  if (control_ready) {
    // By the turn's clock a status might arrive before it was sent, and all later ones look late.
    link_.receive(Link::Port::kControl, [&](const Datagram& datagram) {
      tell_time();
      deliver(datagram, nullptr);
    });
  }
  yield_to_later_generation(link_);
  for (const Address to : refusals) replica_.on_refused(to);
  mailbox_.run_tasks();

  // Before it applies a successor's claim, or its mover would claim the move back.
  if (!replica_.leads()) moving_.set_leading(false);
  const Instant due = replica_.poll();
  check_generation(host_);
  if (rejoin_reason_) throw MustRejoin(*rejoin_reason_);
  link_.flush(replica_.leads());  // First, since the followers' disks start later than this one.
  log_.flush();
  // This thread may wait for the disk, since its peers have been warned by now.
  if (divergence_) record_divergence(*std::exchange(divergence_, {}));
  return due == kNever ? kNever : now + (std::max(due, replicas_now) - replicas_now);
}

// What a peer remembers of this replica is in that peer's log. Where two histories have met, the
// operator chooses whether that log stands, so it is no reason to doubt these files.
void Life::record_divergence(const std::string& reason) {
  host_.directory.record_divergence(reason);
  if (replica::Agreement::split_in(reason)) host_.directory.forget_lack();
}

void Life::follow_keys() {
  const config::Keys keys = host_.whereabouts.keys();
  link_.set_keys(keys);
  replica_.set_sale_keys(config::tag_of(keys.sale), config::tag_of(keys.second_of(KeyKind::kSale)));
}

void Life::publish_status() {
  admin::Status status = operator_handler_.status();
  if (status.report.ready && !std::exchange(was_ready_, true)) {
    spdlog::info("ready, at index {}", number(status.report.applied));
  }
  if (size_check_ && !was_ready_) size_check_->poll();
  if (set_aside_.can_be_judged(status.report)) {
    machine_.in_background(
        [this, history = replica_.history()] { set_aside_.drop_those_within(history); });
  }
  spill_.survey(status.report.checkpoint);
  link_.set_peers(status.report.addresses);
  host_.whereabouts.publish(replica_.history(), status.report.leader != kNoReplica);
  if (status.report.format >= net::kSaltFormat) link_.start_salting();
  moving_.set_leading(replica_.leads() && status.report.ready);
  if (!status.report.diverged.empty()) moving_.stop();
  log_problems(status);
  if (std::exchange(awaited_, status.report.awaited) != awaited_ && awaited_ != 0) {
    spdlog::warn("{}",
                 admin::describe_wait(host_.options.group, host_.options.replica, status.report));
  }
  host_.board.publish(std::move(status));
}

void Life::log_problems(const admin::Status& status) {
  std::vector<std::string> problems = status.unresolved;
  if (!status.file_problem.empty()) problems.push_back(status.file_problem);
  if (!status.key_problem.empty()) problems.push_back(status.key_problem);
  for (const std::string& problem : problems) {
    if (std::ranges::count(problems_, problem) == 0) spdlog::warn("{}", problem);
  }
  if (problems.empty() && !problems_.empty())
    spdlog::info("its cluster file and names are sound again");
  problems_ = std::move(problems);
}

void Life::role_changed(Role role, Term term, std::string_view reason) {
  spdlog::info("{} in term {}: {}", admin::name_of(role), static_cast<uint64_t>(term), reason);
}

void Life::note(std::string_view event) { spdlog::info("{}", event); }

void Life::proof_changed(Proof proof) {
  host_.directory.set_proof(proof);
  if (proof != Proof::kNewest) return;
  machine_.in_background([this] { host_.directory.forget_lack(); });
}

// It takes no part for now, so it may wait for the disk.
void Life::shown_short(std::string_view reason) { host_.directory.record_lack(reason); }

void Life::pledge_wanted(uint8_t format) {
  machine_.in_background([this, format] {
    host_.directory.pledge(format);
    spdlog::info("its files are now in format {}, which no earlier release opens", format);
    mailbox_.post([this, format] { replica_.on_pledged(format); });
  });
}

void Life::diverged(std::string_view reason) {
  log_divergence(reason);
  divergence_ = reason;
}

void Life::must_rejoin(std::string_view reason) { rejoin_reason_ = reason; }

}  // namespace tessera::server
