// What a move copies. It goes in rounds, and each round in crates: items encoded end to end.
#pragma once

#include <deque>
#include <list>
#include <variant>

#include "tessera/tickets/api/load.h"
#include "tessera/tickets/inventory/copy.h"
#include "tessera/tickets/results/trail.h"

namespace tessera::tenants {

// A key under the event, without that prefix.
struct Pair {
  ByteView suffix;
  ByteView value;
};

// The pairs so far are all that the store had. Later ones are changes.
struct Whole {};

// The last item. The target starts the event if its copy is alike.
struct Complete {
  using Growable = void;
  Checksum likeness;
  Stamp frozen_at;
  bool pinned = false;
  api::Rate rate;
};

// A key that an earlier round had, and the source has since erased.
struct Gone {
  ByteView suffix;
};

// The rest of the crate, up to the next of these, is for this date of the series.
struct OfDate {
  api::DateNumber date = 0;
  bool archived = false;  // Nothing follows for it then.
};

// The order is the encoding, so new ones go last.
using Item = std::variant<Pair, Whole, results::Streak, Complete, Gone, OfDate>;

// What the event has gained since the last round. Any one thread may pack it.
class Round {
 public:
  Round(api::EventId event, std::shared_ptr<const state::View> view,
        const inventory::CopyUpdate& update, inventory::CopyStage stage, results::Trail trail,
        api::Rate rate, std::optional<Complete> complete);

  // For a series, before the first crate. Its dates go first.
  void add_date(Round date);
  void add_labels(api::EventId date) { ranges_.push_front(inventory::labels_range(date)); }
  void add_archived(api::EventId date) { archived_.push_back(api::date_of(date)); }

  // The next crate, which takes no further item past `bytes`, or that much replay_work. Empty at
  // the end. It may wait for the disk, and throw state::Error.
  Bytes pack(size_t bytes);
  // What the last crate has for the target to replay, as bytes of outcomes. The rest it only
  // stores.
  [[nodiscard]] size_t replay_work() const { return replay_work_; }
  // About how much of that the event makes.
  [[nodiscard]] size_t replay_work_per_s() const;
  // What the target needs before the next round, or its other events will wait.
  [[nodiscard]] Duration pause() const { return pause_; }
  [[nodiscard]] bool is_last() const { return is_last_; }

 private:
  Bytes pack_dates(size_t bytes);
  void pack_range(size_t bytes, Bytes& crate);

  api::EventId event_;
  std::shared_ptr<const state::View> view_;
  std::vector<Bytes> gone_;
  std::deque<inventory::KeyRange> ranges_;
  bool replayed_;
  bool whole_;
  Duration pause_;
  results::Trail trail_;
  api::Rate rate_;
  std::optional<Complete> complete_;
  bool is_last_;
  size_t replay_work_ = 0;
  std::list<Round> dates_;
  std::vector<api::DateNumber> archived_;
};

}  // namespace tessera::tenants
