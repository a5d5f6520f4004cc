#include "tessera/host/server/threaded_machine.h"

#include <future>

#include "tessera/tickets/moves/custody.h"
#include "tessera/tickets/state/error.h"

namespace tessera::server {
namespace {

// A read waits milliseconds behind the log's writes, and repeats bring a thousand a second.
constexpr size_t kFetchThreads = 8;

}  // namespace

ThreadedMachine::ThreadedMachine(std::shared_ptr<state::Backend> backend, DigestingService service,
                                 net::Mailbox& home, Recorder record)
    : home_(home),
      record_(std::move(record)),
      backend_(std::move(backend)),
      service_(std::move(service)),
      apply_("apply", home),
      fetch_("fetch", home, kFetchThreads),
      checkpoint_("checkpoint", home),
      files_("snapshot", home) {
  read_ahead_.use(service_.page_finder());
  apply_.post([this] { apply_reads_.time_this_thread(); });
}

void ThreadedMachine::stop() {
  // All queues go before any thread is awaited, because an install makes two wait for each other.
  const std::array workers{&apply_, &fetch_, &checkpoint_, &files_};
  for (Worker* worker : workers) worker->stop();
  for (Worker* worker : workers) worker->join();
  read_ahead_.stop();
  home_.discard_tasks();
  jobs_.clear();
}

void ThreadedMachine::submit(std::unique_ptr<Job> job) {
  const auto held = jobs_.insert(jobs_.end(), std::move(job));
  if (!(*held)->needs_service()) return fetch(held);
  apply_.post([this, held] {
    if ((*held)->run(service_)) {
      fetch(held);
    } else {
      finish_at_home(held);
    }
    service_.take_due_digests();
    for (auto& chore : service_.custody().take_chores()) fetch_.post(std::move(chore));
  });
}

void ThreadedMachine::fetch(Jobs::iterator job) {
  fetch_.post([this, job] {
    (*job)->fetch();
    finish_at_home(job);
  });
}

void ThreadedMachine::finish_at_home(Jobs::iterator job) {
  const auto finish = [this, job] {
    (*job)->finish();
    jobs_.erase(job);
  };
  home_.post(finish, (*job)->awaited() ? Instant{} : net::now() + 1ms);
}

void ThreadedMachine::checkpoint(Bytes meta, std::function<void()> durable) {
  apply_.post([this, meta = std::move(meta), durable = std::move(durable)]() mutable {
    checkpoint_.post(
        [this, meta, save = service_.freeze(meta), durable = std::move(durable)]() mutable {
          save();
          record_(meta);
          home_.post(std::move(durable));
        });
  });
}

void ThreadedMachine::digest_at(Index index, DigestingService::DigestTaken taken) {
  apply_.post([this, index, taken = std::move(taken)] {
    service_.digest_at(index, [this, taken](const admin::Answered<admin::StateDigest>& digest) {
      home_.post([taken, digest] { taken(digest); });
    });
  });
}

void ThreadedMachine::open(uint64_t id, std::function<void(Snapshot)> opened) {
  files_.post([this, id, opened = std::move(opened)]() mutable {
    const auto& frozen = exports_[id] = backend_->export_newest();
    home_.post([opened = std::move(opened), snapshot = frozen->snapshot()]() mutable {
      opened(std::move(snapshot));
    });
  });
}

void ThreadedMachine::read(uint64_t id, std::string file, uint64_t offset, uint32_t size,
                           std::function<void(Bytes)> done) {
  files_.post([this, id, file = std::move(file), offset, size, done = std::move(done)]() mutable {
    Bytes bytes;
    try {
      bytes = exports_.at(id)->read(file, offset, size);
    } catch (const state::Damaged&) {  // found_damage() tells of it.
    }
    home_.post(
        [done = std::move(done), bytes = std::move(bytes)]() mutable { done(std::move(bytes)); });
  });
}

void ThreadedMachine::close(uint64_t id) {
  files_.post([this, id] { exports_.erase(id); });
}

void ThreadedMachine::verify(std::function<void(std::string)> done) {
  files_.post([this, done = std::move(done)]() mutable {
    std::string damage;
    try {
      backend_->verify();
    } catch (const state::Damaged& found) {
      damage = found.what();
    }
    home_.post([done = std::move(done), damage] { done(damage); });
  });
}

uint64_t ThreadedMachine::free_bytes() {
  if (net::now() >= free_bytes_due_) {
    free_bytes_due_ = kNever;
    files_.post([this] {
      home_.post([this, bytes = backend_->free_bytes()] {
        free_bytes_ = bytes;
        free_bytes_due_ = net::now() + 20ms;
      });
    });
  }
  return free_bytes_;
}

void ThreadedMachine::discard_staged() {
  files_.post([this] { backend_->discard_staged(); });
}

void ThreadedMachine::stage(std::string file, uint64_t offset, Bytes bytes,
                            std::function<void()> done) {
  files_.post([this, file = std::move(file), offset, bytes = std::move(bytes),
               done = std::move(done)]() mutable {
    backend_->stage(file, offset, bytes);
    home_.post(std::move(done));
  });
}

void ThreadedMachine::unstage(std::string file) {
  files_.post([this, file = std::move(file)] { backend_->unstage(file); });
}

void ThreadedMachine::trust_staged(bool trusted) {
  files_.post([this, trusted] { backend_->trust_staged(trusted); });
}

// An install has a place in two orders: among the jobs, and among the staging calls. So the files
// thread stands still at its place while the apply thread installs. If either task is dropped by a
// stop, its broken promise releases the other.
void ThreadedMachine::install(Snapshot snapshot, std::function<void(bool)> done) {
  std::promise<void> staged;
  std::promise<void> installed;
  std::future<void> all_staged = staged.get_future();
  files_.post([staged = std::move(staged), over = installed.get_future()]() mutable {
    staged.set_value();
    over.wait();
  });
  apply_.post([this, all_staged = std::move(all_staged), installed = std::move(installed),
               snapshot = std::move(snapshot), done = std::move(done)]() mutable {
    all_staged.get();
    const bool intact = service_.install(snapshot);
    if (intact) record_(snapshot.meta);
    if (intact) needs_gap_unmarked_ = service_.gap_takes_lost_cursor();
    home_.post([this, finder = service_.page_finder(), done = std::move(done), intact] {
      read_ahead_.use(finder);
      done(intact);
    });
    installed.set_value();
  });
}

}  // namespace tessera::server
