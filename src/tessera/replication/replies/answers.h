// Runs bodies through the service. These functions are for the apply and fetch threads.
#pragma once

#include "tessera/replication/consensus/log.h"
#include "tessera/replication/ports/service.h"

namespace tessera::replies {

// Some of one body's answers.
struct Answers {
  Bytes parcel;  // Encoded wire::ParcelAnswers.
  std::vector<std::pair<uint16_t, LateAnswer>> late;
  uint8_t format = 0;  // Of the body's entry.

  // Moves the late answers into the parcel.
  void fetch();
};

struct BodyAnswers {
  Answers writes;
  bool has_reads = false;
  std::optional<Answers> reads;  // Only where they ran, and only until they are sent.
};

struct AppliedEntry {
  consensus::EntryPtr entry;
  std::vector<BodyAnswers> bodies;
  size_t requests = 0;
  Checksum state;  // The service's sample afterwards.
};

// Applies the writes, and the reads of the bodies whose bits are set in `answered_here`.
AppliedEntry apply_entry(Service& service, consensus::EntryPtr entry, uint64_t answered_here);
// Runs a body's reads afresh, on the state as it is at `stamp`, by the rules of `format`.
void run_reads(Service& service, ByteView core, bool from_operator, Stamp stamp, uint8_t format,
               Answers& answers);

}  // namespace tessera::replies
