#pragma once

#include <cstdint>

#include "tessera/base/wait_histogram.h"
#include "tessera/replication/wire/stages.h"

// X(name, help). All count from the start of the run, and only grow.
#define TESSERA_REPLICA_COUNTERS(X)                                                            \
  X(malformed, "Authentic messages that made no sense and were dropped")                       \
  X(bodies_shed, "Datagrams of new bodies that a full pool turned away")                       \
  X(bodies_abandoned, "Bodies dropped before they were ordered, as no caller waited any more") \
  X(requests_relayed, "Requests that it packed into bodies for thin clients")                  \
  X(bodies_logged, "Bodies whose commands were written to the log")                            \
  X(requests_applied, "Requests in applied entries")                                           \
  X(payloads_ordered, "Applied bodies that have payloads apart from their commands")           \
  X(payloads_logged, "Bodies whose separate payloads were written to the log")                 \
  X(replies, "Bodies answered")                                                                \
  X(replies_as_leader, "Bodies answered while leading")                                        \
  X(standby_replies, "Bodies answered in place of a quiet replier")                            \
  X(probe_replies, "Bodies answered after a client's probe")                                   \
  X(replies_expired, "Bodies left unanswered because no majority logged the payloads")         \
  X(repairs_asked, "Requests made for a missing part of a body")                               \
  X(repairs_served, "Such requests served")                                                    \
  X(repairs_served_as_leader, "Such requests served while leading")                            \
  X(keepers_replaced, "Payloads fetched in place of a slow or dead keeper")                    \
  X(elections, "Elections that this replica stood in")                                         \
  X(checkpoints, "Checkpoints made durable")                                                   \
  X(transfer_bytes_in, "Bytes received for catch-up and snapshots")                            \
  X(transfer_bytes_out, "Bytes sent for catch-up and snapshots")                               \
  X(slots_fenced, "Receive slots freed by a new term or a restarted sender")                   \
  X(slots_timed_out, "Receive slots freed for lack of progress")                               \
  X(snapshots_installed, "Snapshots received and installed")                                   \
  X(longest_transfer_stall_us, "The longest that the receive slots got nothing of use")        \
  X(requests_shed, "About how many requests clients have shed unsent, by their word")          \
  X(answers_fetched, "Answers made on the threads that read the disk")                         \
  X(fetches_refused, "Answers not made, because the queue for those threads was too long")

namespace tessera {

// By Stage. A replica counts those from kEntry to kKeeper. Every release reads this in the middle
// of a report, so it must not grow.
using StageWaits = std::array<WaitHistogram, 9>;

struct Counters {
  using Growable = void;
#define TESSERA_FIELD(name, help) uint64_t name = 0;
  TESSERA_REPLICA_COUNTERS(TESSERA_FIELD)
#undef TESSERA_FIELD
};

}  // namespace tessera
