#pragma once

#include <map>

#include "tessera/tools/bench/pulse.h"
#include "tessera/tools/bench/steward.h"
#include "tessera/tools/workload/popularity.h"

namespace tessera::bench {

struct Placement {
  uint32_t slot = 0;
  api::EventId event = 0;
};

// What the first share tells all shares after each pulse.
struct Bulletin {
  std::vector<Placement> opened;  // If there are any, the lineup gets its next version.
  std::vector<Placement> closed;  // Nobody has business with these now: read back and archive.
  bool finished = false;
};

// Decides which events are on sale. Only the first share has one.
class Programme {
 public:
  // The references must outlive it.
  Programme(const Plan& plan, const workload::Popularity& popularity, Steward& steward);

  // Creates the first events, and blocks until they exist. They make version 1 of the lineup.
  Bulletin open();
  // Takes the sum of all shares' pulses. Starts to replace the events that have sold enough.
  Bulletin advance(const Pulse& pulse, Duration at);

  [[nodiscard]] uint64_t events_replaced() const { return events_replaced_; }

 private:
  struct OnSale {
    uint32_t slot = 0;
    int64_t sold = 0;
  };
  struct Leaving {
    Placement placement;
    uint64_t version = 0;  // The first one without it.
  };

  void create(uint32_t slot, Duration at);
  std::vector<Placement> publish();

  const Plan& plan_;
  const workload::Popularity& popularity_;
  Steward& steward_;
  std::string name_prefix_;  // New for each run, so that one cluster can take many.
  Lineup lineup_;
  uint64_t version_ = 0;
  std::vector<uint32_t> generations_;
  std::map<api::EventId, OnSale> on_sale_;  // Those whose successor has not been ordered.
  std::vector<Placement> created_;
  std::vector<Leaving> leaving_;
  uint64_t events_replaced_ = 0;
};

}  // namespace tessera::bench
