#include "tessera/host/server/digesting_service.h"

#include "tessera/host/server/recover.h"

namespace tessera::server {

void DigestingService::begin_entry(const EntryStart& entry) {
  take_due_digests();
  applied_ = entry.index;
  service_->begin_entry(entry);
}

bool DigestingService::install(const Snapshot& snapshot) {
  if (!service_->install(snapshot)) return false;
  applied_ = meta_or_rejoin(snapshot.meta).index;
  take_due_digests();
  return true;
}

void DigestingService::digest_at(Index index, DigestTaken taken) {
  if (index > applied_ && waiting_.size() >= kMaxWaitingDigests) {
    return taken({.error = "too many digests are waiting"});
  }
  waiting_.emplace(index == Index{} ? applied_ : index, std::move(taken));
  take_due_digests();
}

void DigestingService::take_due_digests() {
  while (!waiting_.empty() && waiting_.begin()->first <= applied_) {
    const auto due = waiting_.extract(waiting_.begin());
    if (due.key() == applied_) {
      due.mapped()({.value = admin::StateDigest{applied_, service_->state_digest()}});
    } else {
      due.mapped()({.error = "it has already applied " + std::to_string(number(applied_))});
    }
  }
}

}  // namespace tessera::server
