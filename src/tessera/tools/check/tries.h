// Checks that each request ID took effect once, whatever number of tries it had.
#pragma once

#include <map>

#include "tessera/tools/check/itinerary.h"
#include "tessera/tools/check/line.h"
#include "tessera/tools/check/merge.h"

namespace tessera::check {

// What the steps of one event's check work with.
struct Inquiry {
  uint64_t event;
  Spool& spool;
  const Exchange& exchange;
  Itinerary itinerary;
  MarkWriter& marks;
  Verdict& verdict;

  static Mark mark_of(const Recorded& call) { return {call.stamp, call.sent_us, call.ended_us}; }
  void add_mark(const Recorded& call) { itinerary.add(mark_of(call), marks, verdict); }
  void report(Flaw flaw, const Recorded& call, std::string_view problem);
};

// What the replay must know before it begins.
struct Foresight {
  bool reads_feed = false;
  Disclosures disclosures;
  // For each event with an Archive whose own answer is lost: when the first of them was sent.
  std::map<api::EventId, int64_t> unanswered_archives_us;
};

// Takes the event's chunks of tries. Reduces the tries of each ID to the one request that took
// effect, and puts those back in the spool, to be replayed with the event's other calls.
Foresight join_tries(std::vector<Chunk> chunks, Inquiry& inquiry);

}  // namespace tessera::check
