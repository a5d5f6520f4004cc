#include "tessera/tickets/state/store.h"

#include <atomic>

#include "tessera/base/check.h"
#include "tessera/tickets/state/backend.h"
#include "tessera/tickets/state/daybook.h"
#include "tessera/tickets/state/overlay.h"
#include "tessera/tickets/state/recent_bulk.h"

namespace tessera::state {

struct Store::Parts {
  std::shared_ptr<Backend> backend;
  Daybook daybook;
  std::shared_ptr<ChunkPool> pool = std::make_shared<ChunkPool>();
  // A `finish` may keep its memory. With one pool, apply would then get the slow first touches.
  std::shared_ptr<ChunkPool> jobs_pool = std::make_shared<ChunkPool>();
  std::shared_ptr<Batch> open = std::make_shared<Batch>(pool);
  // Each of these three views adds to the one before.
  std::shared_ptr<const View> durable = backend->view();
  std::shared_ptr<const View> frozen = durable;
  std::shared_ptr<const View> latest;  // Null once out of date.
  // Null unless a job is pending. The job sets it.
  std::shared_ptr<std::atomic<bool>> committed;

  RecentBulk recent{RecentBulk::kBytes};
  uint64_t shreddings = 0;

  // Lets go of the frozen batch once the backend has it.
  void notice_commit() {
    if (!committed || !committed->load()) return;
    committed = nullptr;
    frozen = durable = backend->view();
    latest = nullptr;
  }

  Batch& writable() {
    notice_commit();
    latest = nullptr;
    return *open;
  }

  // Keeps `recent` in step with the put or the erasure that was just made.
  void follow_last_write() {
    const Batch::Write& write = *open->last();
    if (!is_bulk(write.key())) return;
    const uint64_t event = number_in(bytes_of(write.key()), 1);
    const uint64_t number = number_in(bytes_of(write.key()), Key::kEventBytes + 1);
    if (write.action != Batch::Action::kPut) return recent.erase(event, number);
    recent.put(event, number, bytes_of(write.value()), open->bulk());
  }
};

Store::Store(std::shared_ptr<Backend> backend)
    : parts_(new Parts{std::move(backend), Daybook(*this)}) {}

Store::~Store() = default;

void Store::put(const Key& key, ByteView value) {
  parts_->writable().put(key, value);
  parts_->follow_last_write();
}

void Store::erase(const Key& key) {
  parts_->writable().erase(key);
  parts_->follow_last_write();
}

void Store::shred(const Key& key) {
  parts_->writable().shred(key);
  parts_->follow_last_write();
  ++parts_->shreddings;
}

void Store::drop_event(uint64_t event) {
  parts_->writable().drop_event(event);
  parts_->recent.drop_event(event);
  for (const Tail::Kind kind : {Tail::kJournal, Tail::kKeys}) parts_->daybook.close({event, kind});
  ++parts_->shreddings;
}

uint64_t Store::shreddings() const { return parts_->shreddings; }

void Store::tidy() { parts_->notice_commit(); }

std::optional<ByteView> Store::recent_bulk(uint64_t event, uint64_t number) {
  return parts_->recent.get(event, number);
}

std::shared_ptr<const View> Store::view() {
  parts_->notice_commit();
  if (!parts_->latest) parts_->latest = std::make_shared<Overlay>(parts_->frozen, parts_->open);
  return parts_->latest;
}

const std::shared_ptr<const View>& Store::durable_view() {
  parts_->notice_commit();
  return parts_->durable;
}

Daybook& Store::daybook() { return parts_->daybook; }

const std::shared_ptr<ChunkPool>& Store::pool() const { return parts_->pool; }

CheckpointJob Store::freeze(Bytes meta, std::function<void(Batch&)> finish) {
  Parts& parts = *parts_;
  parts.daybook.save();
  parts.frozen = view();
  TESSERA_CHECK(!parts.committed);
  parts.committed = std::make_shared<std::atomic<bool>>(false);
  return [backend = parts.backend, pool = parts.jobs_pool, committed = parts.committed,
          batch = std::exchange(parts.open, std::make_shared<Batch>(parts.pool)),
          meta = std::move(meta), finish = std::move(finish)] {
    Batch prepared(pool);
    if (finish) finish(prepared);
    backend->commit(std::array<const Batch*, 2>{batch.get(), &prepared}, meta);
    committed->store(true);
  };
}

}  // namespace tessera::state
