#pragma once

#include <list>

#include "tessera/host/server/digesting_service.h"
#include "tessera/host/server/read_ahead.h"
#include "tessera/host/server/worker.h"
#include "tessera/replication/ports/machine.h"

namespace tessera::server {

// Runs a replica's slow work on other threads. All calls are made on the replica's thread, and
// completions and errors come back to it through `home`.
class ThreadedMachine final : public Machine, public Snapshots {
 public:
  // Takes the `meta` of each checkpoint and install, on their threads, before the replica hears.
  using Recorder = std::function<void(ByteView meta)>;

  ThreadedMachine(
      std::shared_ptr<state::Backend> backend, DigestingService service, net::Mailbox& home,
      Recorder record = [](ByteView /*meta*/) {});
  ~ThreadedMachine() override { stop(); }

  void submit(std::unique_ptr<Job> job) override;
  void checkpoint(Bytes meta, std::function<void()> durable) override;
  [[nodiscard]] bool needs_gap_unmarked() const override { return needs_gap_unmarked_; }
  [[nodiscard]] bool wants_read_ahead() override { return read_ahead_.wanted(); }
  void read_ahead(const Request& request) override { read_ahead_.add(request); }

  void open(uint64_t id, std::function<void(Snapshot)> opened) override;
  void read(uint64_t id, std::string file, uint64_t offset, uint32_t size,
            std::function<void(Bytes)> done) override;
  void close(uint64_t id) override;
  void verify(std::function<void(std::string)> done) override;
  [[nodiscard]] uint64_t free_bytes() override;
  void discard_staged() override;
  void stage(std::string file, uint64_t offset, Bytes bytes, std::function<void()> done) override;
  void unstage(std::string file) override;
  void trust_staged(bool trusted) override;
  void install(Snapshot snapshot, std::function<void(bool)> done) override;

  void digest_at(Index index, DigestingService::DigestTaken taken);
  // Runs `work` on the apply thread, between two entries. Unlike the rest, any thread may call it.
  void visit(std::function<void(moves::Custody&)> work) {
    apply_.post([this, work = std::move(work)] { work(service_.custody()); });
  }
  void on_apply_thread(Worker::Task task) { apply_.post(std::move(task)); }
  // Where such work posts what it has for the replica's thread.
  [[nodiscard]] net::Mailbox& home() const { return home_; }
  // For disk work that nothing waits for.
  void in_background(Worker::Task task) { files_.post(std::move(task)); }
  // Throws if the state has failed in work that nobody waits for. Call a few times a second.
  void report_failure() const { backend_->report_failure(); }
  [[nodiscard]] bool found_damage() const { return backend_->found_damage(); }

  // Ends the threads, and destroys all jobs and all that is in `home`. Later calls do nothing.
  void stop();

 private:
  using Jobs = std::list<std::unique_ptr<Job>>;

  void fetch(Jobs::iterator job);
  void finish_at_home(Jobs::iterator job);

  net::Mailbox& home_;
  Recorder record_;
  std::shared_ptr<state::Backend> backend_;
  Jobs jobs_;  // Owned here, so that even at a stop they are destroyed on the replica's thread.
  DigestingService service_;                                          // Belongs to `apply_`.
  std::map<uint64_t, std::shared_ptr<const state::Export>> exports_;  // Belongs to `files_`.
  std::atomic<bool> needs_gap_unmarked_ = service_.gap_takes_lost_cursor();
  uint64_t free_bytes_ = 0;
  Instant free_bytes_due_;  // kNever while `files_` is asking the disk.
  os::ReadClock apply_reads_;
  ReadAhead read_ahead_{backend_, apply_reads_, home_};
  Worker apply_;
  Worker fetch_;       // Answers that need the disk.
  Worker checkpoint_;  // Makes a frozen state durable.
  Worker files_;       // Snapshots, going out and coming in.
};

}  // namespace tessera::server
