#pragma once

#include <future>

#include "tessera/base/hooks.h"
#include "tessera/tickets/results/results.h"
#include "tessera/tickets/tenants/cargo.h"
#include "tessera/tickets/tenants/lane.h"

namespace tessera::tenants {

// Any thread may run it, at any time or never. It only spares a later call its work.
using Chore = std::function<void()>;

// A dormant event's time goes from `was` to `now`. Its holds age only from `ages_from` on.
struct Waking {
  UnixMs was = 0;
  UnixMs now = 0;
  UnixMs ages_from = now;
};

class Tenant;

// One event within its tenant: its seats and its stored results. It can have results and no seats,
// since refusals from before its creation are kept, and so are the answers of a group's own scope.
class Show {
 public:
  Show(Lane& lane, api::EventId id);

  [[nodiscard]] api::EventId id() const { return results_.event(); }
  // Null unless it is live, or dormant.
  [[nodiscard]] const inventory::Event* seats() const { return seats_.get(); }
  [[nodiscard]] bool archived() const { return archived_; }
  // Whether it has deleted a payload.
  [[nodiscard]] bool has_erased() const {
    return archived_ || (seats_ && !seats_->state().erased().empty());
  }

 private:
  // What happens to it is its tenant's decision. The table only loads it and does its upkeep.
  friend class Tenant;
  friend class Tenants;
  friend class Turn;

  using Seats = std::unique_ptr<inventory::Event>;
  // How far a copy has come, on this replica.
  struct Copying {
    inventory::CopyMark sent;
    std::optional<inventory::CopyStage> stage;  // That a date has reached.
    // The first thread to wait for `loading` does the work, which may outlive the group.
    std::shared_future<void> loading;
    std::shared_ptr<Seats> loaded;
    bool large = false;
  };

  // Whether it has nothing but the refusals of writes from before its creation.
  [[nodiscard]] bool is_vacant() const { return !seats_ && !archived_ && !dormant_; }
  void set_seats(Seats seats);

  // Any threads may call it at once.
  static Seats load_seats(state::Store& store, inventory::Layouts& layouts, const state::View& view,
                          api::EventId id);

  // As in Tenant.
  std::optional<Round> ship(inventory::CopyStage stage, api::Rate rate,
                            std::optional<Complete> complete);
  // Comes before the first item of a copy.
  void clear_for_copy();
  Chore receive(const Item& item);
  [[nodiscard]] Chore long_load() const;
  void stop_copying();
  void put_to_sleep();
  void wake(Waking waking);
  // Its payloads leave the disk too, since this group will not hear if they are erased.
  void drop();
  void archive();

  // Notes the work that a change of the seats may have left: an expiry, a round of its waiting
  // list, and a page to save.
  void tend(UnixMs now) {
    if (seats_->list() != nullptr) [[unlikely]]
      tend_list(now);
    if (!alarm_) {
      if (const std::optional<UnixMs> next = seats_->next_expiry(now)) set_alarm(*next);
    }
    if (unsaved_ || seats_->journal().saved()) return;
    const bool many = lane_->unsaved.size() >= state::events_saved_alone(TESSERA_SIMULATED) &&
                      lane_->format >= state::kDaybookFormat;
    many || seats_->journal().has_tail() ? seats_->note() : enlist(unsaved_, lane_->unsaved);
  }
  void enlist(bool& listed, std::vector<api::EventId>& list) const {
    if (!listed) list.push_back(id());
    listed = true;
  }
  void set_alarm(UnixMs time);
  // These two are in rounds.cpp.
  void tend_list(UnixMs now);
  void set_round(std::optional<UnixMs> time);
  void save_presence(inventory::Presence presence);
  Copying& copying();
  void begin_load();

  // A request needs all but the end of the results.
  Lane* lane_;
  Seats seats_;
  std::optional<UnixMs> alarm_;  // Its other alarms in the lane are void.
  bool archived_ = false;
  bool dormant_ = false;  // Without seats, it is a date whose copy has begun to arrive.
  // Whether it is in the lane's list of that name.
  bool unsaved_ = false;
  bool unswept_ = false;
  results::Results results_;
  std::unique_ptr<Copying> copying_;
  std::optional<UnixMs> round_;  // As in the lane.
};

// What a write with a new ID may do to its event. No request changes seats in any other way.
class Turn {
 public:
  // Null if the event does not exist.
  [[nodiscard]] inventory::Event* seats() {
    touched_ = show_.seats_ != nullptr;
    return show_.seats_.get();
  }
  [[nodiscard]] const inventory::HoldCipher& cipher() const { return show_.lane_->cipher; }
  // The write's command, if that is decoded already.
  [[nodiscard]] Foreseen::Command command() const { return command_; }
  [[nodiscard]] inventory::Layouts& layouts() const { return *show_.lane_->layouts; }

  // A live event of the same tenant, or null.
  [[nodiscard]] inventory::Event* neighbour(api::EventId event);
  [[nodiscard]] const Tenant& tenant() const { return tenant_; }

  inventory::Event& create(std::shared_ptr<const inventory::Layout> layout);
  // For a change after which a hold may fall due sooner.
  void reset_alarm() { show_.alarm_.reset(); }
  // Once the write has been answered, the event is archived. Any move ends, unless it is a date.
  void archive() { archives_ = true; }

 private:
  friend class Tenant;
  Turn(Tenant& tenant, Show& show) : tenant_(tenant), show_(show) {}
  void tend_neighbours(UnixMs now);

  Tenant& tenant_;
  Show& show_;
  Foreseen::Command command_;
  absl::InlinedVector<Show*, 8> neighbours_;  // That it has asked for.
  bool touched_ = false;
  bool archives_ = false;
};

}  // namespace tessera::tenants
