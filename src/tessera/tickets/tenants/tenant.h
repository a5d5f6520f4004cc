#pragma once

#include <absl/container/inlined_vector.h>

#include "tessera/tickets/tenants/residence.h"
#include "tessera/tickets/tenants/show.h"

namespace tessera::tenants {

// What lives in one group and moves as one: its events, each with its seats and stored results, and
// the residence that says where they are. It is their only owner, and no call takes one of the
// three anywhere without the others. Today each has one event, whose ID it bears.
//
// It is deterministic, and changes nothing outside itself but its lane.
class alignas(kCacheLineBytes) Tenant {
 public:
  Tenant(Lane& lane, api::EventId id) { shows_.emplace_back(lane, id); }

  [[nodiscard]] api::EventId id() const { return shows_.front().id(); }
  // The event must be one of its own.
  [[nodiscard]] const Show& show(api::EventId event) const { return shows_[place_of(event)]; }
  // Null if it has had nothing to do with moves here.
  [[nodiscard]] const Residence* record() const { return record_.get(); }
  [[nodiscard]] Residence residence() const {
    return record_ ? *record_ : birth_residence(id(), lane().group);
  }

  // ---- Applying. No request may be given to one that is frozen or arriving. ----

  // Answers a write exactly once. For a new ID it calls `decide`, and keeps the result. An archived
  // event keeps nothing, and says so.
  void apply(const Request& request, Stamp stamp, AnswerSink& sink,
             absl::FunctionRef<api::Result(Turn&)> decide);

  // ---- Shipping ----

  // What its seats and results have gained since the last round of this attempt. Empty if this
  // replica no longer has all of that. It changes nothing that another replica would have to know.
  std::optional<Round> ship(inventory::CopyStage stage, api::Rate rate);
  // While it arrives: takes an item of a round, but for the last. It may wait for the disk, and may
  // return a chore.
  Chore receive(const Item& item) { return shipped().receive(item); }
  // While it arrives: a chore that ends once its image is loaded. Null unless that may take long.
  Chore long_load() { return shipped().long_load(); }
  // Whether it has received all that its source had.
  [[nodiscard]] bool is_complete(const Complete& complete);
  // Before its event is created: takes the stored refusals of the group where it was reserved.
  void inherit(const results::Streak& refusals) { shipped().results_.adopt_unknown(refusals); }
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
  // For a backup's copy, whose time is `now`: it comes to rest in the group `home`.
  void settle_in(GroupId home, uint64_t epoch, bool archived, UnixMs now);

 private:
  friend class Tenants;

  [[nodiscard]] Lane& lane() const { return *shows_.front().lane_; }
  [[nodiscard]] size_t place_of(api::EventId event) const {
    if (shows_.size() == 1) return 0;
    return std::ranges::lower_bound(shows_, event, {}, &Show::id) - shows_.begin();
  }
  // The items of a round name no event, so a move can carry only one.
  Show& shipped();
  void save_record(Residence next);
  void set_record(Residence next);
  // Whether it has nothing but the refusals of writes to events that do not exist.
  [[nodiscard]] bool is_vacant() const;

  std::unique_ptr<Residence> record_;
  absl::InlinedVector<Show, 1> shows_;  // By ID. Never empty.
};

}  // namespace tessera::tenants
