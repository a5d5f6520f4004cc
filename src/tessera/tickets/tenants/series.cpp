// What a tenant does for the dates of a series.
#include "tessera/base/hooks.h"
#include "tessera/tickets/inventory/reads.h"
#include "tessera/tickets/inventory/tied_writes.h"
#include "tessera/tickets/results/saved.h"
#include "tessera/tickets/tenants/tenant.h"

namespace tessera::tenants {

Tenant::Dates& Tenant::dates() const {
  if (!dates_) dates_ = std::make_unique<Dates>();
  return *dates_;
}

const Show& Tenant::look_up_date(api::EventId event) const {
  if (own_.archived_) return own_;
  const auto [entry, is_new] = dates().shows.try_emplace(event, lane(), event);
  if (is_new) entry->second.results_.reload();
  return *(dates_->recent_place(event) = &entry->second);
}

Show& Tenant::place_show(api::EventId event) {
  return api::is_date(event) ? dates().shows.try_emplace(event, lane(), event).first->second : own_;
}

void Tenant::recall_dates() {
  if (!api::is_series(id())) return;
  const std::shared_ptr<const state::View> view = lane().store.view();
  const api::EventId last = api::date_id(id(), UINT16_MAX);
  for (api::EventId after = id(); after < last;) {
    after = results::first_saved_event(*view, after + 1).value_or(UINT64_MAX);
    if (after < UINT64_MAX && api::tenant_of(after) == id()) std::ignore = date(after);
  }
}

bool Tenant::unload_date(Show& date) {
  if (residence().in_transit() || !date.results_.unload()) return false;
  dates_->erase(date.id());
  return true;
}

Chore Tenant::long_load() const {
  Chore all = own_.long_load();
  if (!dates_) return all;
  for (const auto& [id, show] : dates_->shows) {
    if (Chore next = show.long_load()) {
      all = [before = std::move(all), next = std::move(next)] {
        if (before) before();
        next();
      };
    }
  }
  return all;
}

std::vector<Show*> Tenant::shows() {
  std::vector<Show*> all{&own_};
  if (!dates_) return all;
  for (auto& [id, show] : dates_->shows) all.push_back(&show);
  std::ranges::sort(all, {}, &Show::id);
  return all;
}

void Tenant::link(Show& show) {
  if (!api::in_series(show.id())) return;
  show.seats_->join(dates().series);
  if (&show == &own_) dates_->series.own = &show.seats_->state();
}

// A gateway needs them to read a package's retry, and to write its stored answer, even a refusal.
void Tenant::keep_labels(const Show& date) const {
  if (&date == &own_ || !date.seats_ || !own_.seats_) return;
  const inventory::Event& seats = *date.seats_;
  const api::PackedManifest labels{
      seats.state().revision() == 0 ? seats.first_layout().packed : seats.packed_manifest()(),
      past_prices_of(seats)};
  lane().store.put(inventory::labels_key(date.id()), encode(api::Result{labels}));
}

void Tenant::archive(api::EventId event) {
  Show& archived = show_to_change(event);
  if (&archived == &own_) {
    drop_dates();
  } else if (archived.seats_) {
    archived.seats_->leave(dates_->series);
  }
  archived.archive();
}

void Tenant::give_up_date(api::EventId event, UnixMs now) {
  // Releasing its packages writes to feeds, whose next cursors the cluster may have given out.
  for (Show* show : shows()) {
    if (show->seats_) show->seats_->leap(now);
  }
  Turn turn(*this, show_to_change(event));
  const auto neighbours = [&turn](api::EventId other) { return turn.neighbour(other); };
  inventory::TiedWrite(*turn.seats(), neighbours, turn.cipher(), {}, now).release_packages();
  turn.tend_neighbours(now);
  keep_labels(show(event));
  archive(event);
}

void Tenant::drop_dates() {
  recall_dates();
  if (!dates_) return;
  for (auto& [id, show] : dates_->shows) show.drop();
  dates_ = nullptr;
}

bool Tenant::has_erased() const {
  return own_.has_erased() || (dates_ && std::ranges::any_of(dates_->shows, [](const auto& date) {
                                 return date.second.has_erased();
                               }));
}

std::vector<const inventory::Event*> Tenant::events() const {
  std::vector<const inventory::Event*> live{own_.seats()};
  if (dates_) {
    for (const auto& [id, show] : dates_->shows) live.push_back(show.seats());
  }
  std::erase(live, nullptr);
  return live;
}

Checksum Tenant::likeness() const {
  uint64_t sum = inventory::likeness_of(*own_.seats_).value;
  if (!dates_) return {sum};
  for (const auto& [id, show] : dates_->shows) {
    if (show.seats_) sum += inventory::likeness_of(*show.seats_).value;
    if (show.archived_) sum += checksum_of(encode(id)).value;
  }
  return {sum};
}

// A date can be created, or get its first stored refusal, while its series is being copied. It then
// goes through the stages that it has missed, all in one round.
bool Tenant::ship_dates(inventory::CopyStage stage, Round& round) {
  using enum inventory::CopyStage;
  for (Show* show : shows()) {
    // The series' bulk has the labels of those that were archived before it.
    if (show->archived_ && !std::exchange(show->copying().stage, stage) && stage != kBulk)
      round.add_labels(show->id());
    if (show->archived_ && round.is_last()) round.add_archived(show->id());
    if (show == &own_ || show->archived_) continue;
    std::optional<inventory::CopyStage>& sent = show->copying().stage;
    if (stage == kBulk) sent.reset();
    // Without seats it has only results, and nothing to load.
    const inventory::CopyStage goal = show->seats_ ? stage : std::min(stage, kMore);
    do {
      if (!sent && stage != kBulk) TESSERA_MARK("date joins a move late");
      sent = sent ? std::min(goal, inventory::stage_after(*sent)) : kBulk;
      std::optional<Round> part = show->ship(*sent, {}, std::nullopt);
      if (!part) return false;
      round.add_date(std::move(*part));
    } while (sent != goal);
  }
  return true;
}

inventory::Event* Turn::neighbour(api::EventId event) {
  if (api::tenant_of(event) != tenant_.id()) return nullptr;
  Show* show = tenant_.find_show(event);
  if (show == nullptr || !show->seats_) return nullptr;
  neighbours_.push_back(show);
  return show->seats_.get();
}

void Turn::tend_neighbours(UnixMs now) {
  for (Show* show : neighbours_) {
    if (!show->seats_) continue;
    // A package's hold time may be shorter than its date's.
    if (show->alarm_ > show->seats_->next_expiry(now).value_or(UINT64_MAX)) show->alarm_.reset();
    show->tend(now);
  }
}

}  // namespace tessera::tenants
