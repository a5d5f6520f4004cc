#pragma once

#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include "tessera/tickets/tenants/residence.h"
#include "tessera/tickets/tenants/show.h"

namespace tessera::tenants {

// What lives in one group and moves as one: its events, each with its seats and stored results, and
// the residence that says where they are. It is their only owner, and no call takes one of the
// three anywhere without the others. It bears the ID of its own event, and a series has its dates
// too.
//
// It is deterministic, and changes nothing outside itself but its lane.
class alignas(kCacheLineBytes) Tenant {
 public:
  Tenant(Lane& lane, api::EventId id) : own_(lane, id) {}

  [[nodiscard]] api::EventId id() const { return own_.id(); }
  // The event must be one of its own. An unknown date gets a vacant one, which may wait for the
  // disk, and lasts at least until the next sweep. An archived series stands for all its dates.
  [[nodiscard]] const Show& show(api::EventId event) const {
    return api::is_date(event) ? date(event) : own_;
  }
  // Those that are live or dormant, in an order that differs between replicas.
  [[nodiscard]] std::vector<const inventory::Event*> events() const;
  // As in Show, for any of its events.
  [[nodiscard]] bool has_erased() const;
  // Null if it has had nothing to do with moves here.
  [[nodiscard]] const Residence* record() const { return record_.get(); }
  [[nodiscard]] Residence residence() const {
    if (record_) return *record_;
    Residence born = birth_residence(id(), lane().group);
    if (born.stay == Stay::kHere && !own_.is_vacant()) born.epoch = lane().first_epoch;
    return born;
  }

  // ---- Applying. No request may be given to one that is frozen or arriving. ----

  // Answers a write exactly once. For a new ID it calls `decide`, and keeps the result. An archived
  // event keeps nothing, and says so.
  void apply(const Request& request, Stamp stamp, AnswerSink& sink,
             absl::FunctionRef<api::Result(Turn&)> decide, Foreseen* foreseen = nullptr);

  // ---- Shipping ----

  // What its seats and results have gained since the last round of this attempt. Empty if this
  // replica no longer has all of that. It changes nothing that another replica would have to know.
  std::optional<Round> ship(inventory::CopyStage stage, api::Rate rate);
  // While it arrives: takes an item of a round, but for the last. It may wait for the disk, and may
  // return a chore. `event` is its own at the start of a crate, and follows the items from there.
  Chore receive(const Item& item, api::EventId& event);
  // While it arrives: a chore that ends once its images are loaded. Null unless that may take long.
  [[nodiscard]] Chore long_load() const;
  // Whether it has received all that its source had.
  [[nodiscard]] bool is_complete(const Complete& complete) const {
    return own_.seats_ && likeness() == complete.likeness;
  }
  // Before the event is created: takes the stored refusals of the group where it was reserved.
  void inherit(api::EventId event, const results::Streak& refusals) {
    show_to_change(event).results_.adopt_unknown(refusals);
  }
  // Ends its move, if it has one. It must not be frozen.
  void call_off_move();

  // ---- Settling and dropping. Its events follow from its residence. ----

  // It stays, and `next` has other details; or it freezes, and its events fall dormant; or it is
  // away or begins to arrive, and all that it had is dropped. A new epoch ends any shipping.
  void settle(Residence next);
  // The one way from frozen or arriving to here, since its dormant events need a time.
  void resume(Residence next, Waking waking);
  // All that it had is dropped, and its events count as archived here.
  void settle_archived(Residence next);
  // For a backup's copy, or after a loss: at the time `now` it comes to rest in the group `home`.
  void settle_in(GroupId home, uint64_t epoch, bool archived, UnixMs now);
  // For such a copy too: it archives a live date.
  void give_up_date(api::EventId event, UnixMs now);
  // After a loss, for all its live events, and for one.
  void leap_revisions(UnixMs now);
  void pause(api::EventId event, UnixMs now);

 private:
  friend class Tenants;
  friend class Turn;

  struct Dates {
    absl::node_hash_map<api::EventId, Show> shows;
    inventory::Series series;
    // Spares most requests a search of `shows`.
    std::array<const Show*, 256> recent{};

    const Show*& recent_place(api::EventId event) {
      return recent[api::date_of(event) % recent.size()];
    }
    void erase(api::EventId event) {
      recent_place(event) = nullptr;
      shows.erase(event);
    }
  };

  [[nodiscard]] Lane& lane() const { return *own_.lane_; }
  [[nodiscard]] const Show& date(api::EventId event) const {
    const Show* known = dates_ ? dates_->recent_place(event) : nullptr;
    return known != nullptr && known->id() == event ? *known : look_up_date(event);
  }
  Show& show_to_change(api::EventId event) { return const_cast<Show&>(show(event)); }
  // The same, or null in place of a new one.
  Show* find_show(api::EventId event) {
    if (!api::is_date(event) || own_.archived_) return &own_;
    const auto found = dates().shows.find(event);
    return found == dates_->shows.end() ? nullptr : &found->second;
  }

  // In series.cpp.
  [[nodiscard]] Dates& dates() const;
  [[nodiscard]] const Show& look_up_date(api::EventId event) const;
  // At a start: as show_to_change, but a new one does not look for stored results.
  Show& place_show(api::EventId event);
  // Brings back the dates that have left memory with their refusals. It may wait for the disk.
  void recall_dates();
  // Gives back the memory of a vacant date, unless a move or the store still needs it.
  bool unload_date(Show& date);
  // By ID, so its own comes first.
  std::vector<Show*> shows();
  // For one that has just got its seats.
  void link(Show& show);
  // Comes before it is archived.
  void keep_labels(const Show& date) const;
  void archive(api::EventId event);
  void drop_dates();
  [[nodiscard]] Checksum likeness() const;
  bool ship_dates(inventory::CopyStage stage, Round& round);

  // As Results::claim, but it knows which writes are filed otherwise than they were sent. The stamp
  // becomes the one to file it with.
  static bool claim_id(Show& show, const Request& request, Stamp& stamp, AnswerSink& sink,
                       results::Claim& claim);

  void save_record(Residence next);
  void set_record(Residence next);
  // Whether it has nothing, its dates apart, but refusals from before its creation.
  [[nodiscard]] bool is_vacant() const {
    return !record_ && !api::is_group_scope(id()) && own_.is_vacant();
  }

  std::unique_ptr<Residence> record_;
  mutable std::unique_ptr<Dates> dates_;  // Only of a series.
  Show own_;
};

}  // namespace tessera::tenants
