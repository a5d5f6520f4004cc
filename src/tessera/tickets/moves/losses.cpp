#include "tessera/tickets/moves/losses.h"

#include "tessera/tickets/moves/standing.h"
#include "tessera/tickets/moves/stored.h"

namespace tessera::moves {

Losses::Losses(state::Store& store) : store_(store) {
  const std::shared_ptr<const state::View> view = store.view();
  if (const auto saved = view->get(state::Key::global(kLossesTable)))
    all_ = decode_stored<std::vector<api::Loss>>(*saved);
  if (const auto saved = view->get(state::Key::global(kFindingsTable)))
    findings_ = decode_stored<std::vector<api::Finding>>(*saved);
}

void Losses::save() { store_.put(state::Key::global(kLossesTable), encode(all_)); }

bool Losses::add(const api::Loss& loss) {
  if (!api::add_loss(all_, loss)) return false;
  save();
  return true;
}

void Losses::skip_through(uint64_t serial) {
  if (skipped().empty() || skipped().back().through != 0) return;
  for (api::SkippedSerials& range : all_.front().skipped) {
    if (range.through == 0) range.through = serial;
  }
  save();
}

void Losses::note(std::span<const api::Finding> findings) {
  findings_.insert(findings_.end(), findings.begin(), findings.end());
  std::sort(findings_.begin(), findings_.end());
  findings_.erase(std::unique(findings_.begin(), findings_.end()), findings_.end());
  findings_.resize(std::min(findings_.size(), api::kMaxFindings));
  store_.put(state::Key::global(kFindingsTable), encode(findings_));
}

void Losses::forget_findings() {
  if (!std::exchange(findings_, {}).empty()) store_.erase(state::Key::global(kFindingsTable));
}

void Losses::forget_all() {
  forget_findings();
  if (!std::exchange(all_, {}).empty()) store_.erase(state::Key::global(kLossesTable));
}

Checksum Losses::digest() const {
  return all_.empty() ? Checksum{} : checksum_of(encode(all_, findings_));
}

}  // namespace tessera::moves
