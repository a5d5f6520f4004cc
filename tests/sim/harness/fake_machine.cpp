#include "sim/harness/fake_machine.h"

#include "sim/harness/violation.h"
#include "tessera/base/codec.h"

namespace tessera::sim {
namespace {

// Digesting a whole state is the dearest check, so only these indexes get it.
constexpr uint64_t kStateCheckEvery = 64;

class CopyingSink final : public AnswerSink {
 public:
  explicit CopyingSink(AnswerSink& sink) : sink_(sink) {}

  void answer(Stamp stamp, ByteView result) override {
    copy = {stamp, copy_of(result)};
    sink_.answer(stamp, result);
  }
  void defer(LateAnswer late) override {
    copy = late();
    sink_.defer(std::move(late));
  }

  Answer copy;

 private:
  AnswerSink& sink_;
};

}  // namespace

Index checkpoint_index(const std::optional<Bytes>& meta) {
  return meta ? decode_meta(*meta).value().index : Index{};
}

FakeMachine::FakeMachine(Scheduler& scheduler, Process& process, const Paces& paces, Oracle& oracle,
                         Life life, std::shared_ptr<state::Backend> backend,
                         std::unique_ptr<StateMachine> state, Duration snapshot_time)
    : scheduler_(scheduler),
      process_(process),
      paces_(paces),
      oracle_(oracle),
      life_(life),
      backend_(std::move(backend)),
      state_(std::move(state)),
      apply_(scheduler, process, paces.apply),
      checkpoints_(scheduler, process, paces.state),
      outgoing_(scheduler, process, paces.state),
      staging_(scheduler, process, paces.state),
      fetchers_{Lane(scheduler, process, paces.state), Lane(scheduler, process, paces.state)},
      applied_(checkpoint_index(backend_->meta())),
      snapshot_time_(snapshot_time) {}

void FakeMachine::submit(std::unique_ptr<Job> job) {
  const auto held = jobs_.insert(jobs_.end(), std::move(job));
  const Action finish = [this, held] {
    const std::unique_ptr<Job> finished = std::move(*held);
    jobs_.erase(held);
    finished->finish();
  };
  const auto fetches = std::make_shared<bool>();
  apply_.push([this, held, fetches] { *fetches = (*held)->run(*this); });
  apply_.push([this, held, fetches, finish] {
    if (!*fetches) return process_.post(finish);
    scheduler_.random().element(fetchers_).push([this, held, finish] {
      (*held)->fetch();
      process_.post(finish);
    });
  });
}

void FakeMachine::checkpoint(Bytes meta, std::function<void()> durable) {
  require(!checkpointing_ && !installing_, "port: a checkpoint overlaps other work");
  checkpointing_ = true;
  apply_.push([this, meta = std::move(meta), durable = std::move(durable)] {
    const Index index = checkpoint_index(meta);
    require(index == applied_, "port: a checkpoint of {} is labelled {}", number(applied_),
            number(index));
    checkpoints_.push([this, index, durable, job = state_->freeze(meta)] {
      job();
      scheduler_.trace(2, "r{} checkpoint at {}", life_.id, number(index));
      oracle_.checkpointed(life_, index);
      process_.post([this, durable] {
        checkpointing_ = false;
        durable();
      });
    });
  });
}

void FakeMachine::open(uint64_t id, std::function<void(Snapshot)> opened) {
  outgoing_.push([this, id, opened = std::move(opened)] {
    const auto [held, is_new] = exports_.emplace(id, backend_->export_newest());
    require(is_new, "port: snapshot {} is opened twice", id);
    process_.post([opened, snapshot = held->second->snapshot()] { opened(snapshot); });
  });
}

void FakeMachine::read(uint64_t id, std::string file, uint64_t offset, uint32_t size,
                       std::function<void(Bytes)> done) {
  outgoing_.push([=, this, file = std::move(file), done = std::move(done)] {
    require(exports_.contains(id), "port: a read of a closed snapshot");
    const state::Export& source = *exports_.at(id);
    const auto holds_range = [&](const SnapshotFile& listed) {
      return listed.name == file && offset <= listed.size && size <= listed.size - offset;
    };
    require(std::ranges::any_of(source.snapshot().files, holds_range),
            "port: a read outside a snapshot's files");
    process_.post([done, bytes = source.read(file, offset, size)] { done(bytes); });
  });
}

void FakeMachine::close(uint64_t id) {
  outgoing_.push([this, id] { exports_.erase(id); });
}

void FakeMachine::verify(std::function<void(std::string)> done) {
  outgoing_.push([this, done = std::move(done)] {
    backend_->verify();
    process_.post([done] { done({}); });
  });
}

uint64_t FakeMachine::staged_bytes() const {
  uint64_t bytes = 0;
  for (const auto& [name, size] : staged_sizes_) bytes += size;
  return bytes;
}

uint64_t FakeMachine::free_bytes() {
  const uint64_t room = room_();
  return room - std::min(room, staged_bytes());
}

void FakeMachine::unstage(std::string file) {
  staged_sizes_.erase(file);
  staging_.push([this, file = std::move(file)] { backend_->unstage(file); });
}

void FakeMachine::discard_staged() {
  staging_began_ = scheduler_.now();
  staged_sizes_.clear();
  staging_.push([this] { backend_->discard_staged(); });
}

void FakeMachine::stage(std::string file, uint64_t offset, Bytes bytes,
                        std::function<void()> done) {
  staged_sizes_[file] = std::max(staged_sizes_[file], offset + bytes.size());
  staging_.push(
      [this, offset, file = std::move(file), bytes = std::move(bytes), done = std::move(done)] {
        backend_->stage(file, offset, bytes);
        const Duration left = staging_began_ + snapshot_time_ - scheduler_.now();
        left > 0us ? process_.after(left, done) : process_.post(done);
      });
}

void FakeMachine::install(Snapshot snapshot, std::function<void(bool)> done) {
  require(!checkpointing_ && !installing_, "port: an install overlaps other work");
  installing_ = true;
  staged_sizes_.clear();
  apply_.push([this, snapshot = std::move(snapshot), done = std::move(done)] {
    staging_.drain();
    const bool installed = state_->install(snapshot);
    scheduler_.trace(1, "r{} install at {}: {}", life_.id, number(checkpoint_index(snapshot.meta)),
                     installed);
    if (installed) {
      applied_ = checkpoint_index(backend_->meta());
      oracle_.checkpointed(life_, applied_);
      oracle_.reached_state(applied_, state_->state_digest());
    }
    staging_.push([this, done, installed] {
      process_.post([this, done, installed] {
        installing_ = false;
        done(installed);
      });
    });
  });
}

void FakeMachine::begin_entry(const EntryStart& entry) {
  const Index index = entry.index;
  require(index == applied_ + 1, "agreement: replica {} applies {} after {}", life_.id,
          number(index), number(applied_));
  if (number(applied_) % kStateCheckEvery == 0) {
    oracle_.reached_state(applied_, state_->state_digest());
  }
  applied_ = index;
  oracle_.applied_entry(life_, entry);
  state_->begin_entry(entry);
}

void FakeMachine::write(const Request& request, Stamp stamp, AnswerSink& sink) {
  apply_.stall(paces_.per_request);
  if (std::exchange(skips_write_, false)) return sink.answer(stamp, Bytes(2));
  CopyingSink copying(sink);
  state_->write(request, stamp, copying);
  oracle_.applied_write(request, stamp, copying.copy);
}

void FakeMachine::read(const Request& request, Stamp stamp, AnswerSink& sink) {
  apply_.stall(paces_.per_request);
  state_->read(request, stamp, sink);
}

}  // namespace tessera::sim
