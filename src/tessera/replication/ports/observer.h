#pragma once

#include <string_view>

#include "tessera/replication/wire/ids.h"

namespace tessera {

enum class Role : uint8_t { kLearner, kFollower, kCandidate, kLeader };

// Whether a replica's disk is known to hold all that it has promised. The host keeps this where a
// restored disk cannot bring it back.
enum class Proof : uint8_t {
  kNone,
  kNewest,
  kShort = 5,  // None, and a peer has shown the disk to be an old one. So no vouch will do.
};

// What a replica makes of the operator's word that its machine has only rebooted.
enum class VouchAnswer : uint8_t {
  kTaken,
  kNeedless,    // It has a proof.
  kNotWaiting,  // It may yet hear its witnesses, so the operator asks again soon.
  kNoVote,
  kShort,  // As Proof::kShort.
  kDiverged,
};

// What a replica tells its host. Calls come on the replica's thread, and must not call back in.
class Observer {
 public:
  virtual ~Observer() = default;

  virtual void role_changed(Role role, Term term, std::string_view reason) = 0;
  // Something rare that belongs in the operator's log.
  virtual void note(std::string_view event) = 0;
  // For the next start to find, unless the disk is then an older one.
  virtual void proof_changed(Proof proof) = 0;
  // The host must close its files to releases without that format, durably, and then call
  // Replica::on_pledged. A host that starts its replica pledged is never asked.
  virtual void pledge_wanted(uint8_t /*format*/) {}
  // The disk holds less than this incarnation once acknowledged. The replica has gone silent. The
  // host must set the files aside and start a new incarnation.
  virtual void must_rejoin(std::string_view reason) = 0;
  // The disk is an old one. Until its proof is kNewest again, each start must have Proof::kShort.
  virtual void shown_short(std::string_view /*reason*/) {}
  // Its history or its state differs from another replica's, so it takes no further part. The host
  // must keep the files, and keep it stopped through restarts, until an operator has decided.
  virtual void diverged(std::string_view reason) = 0;
};

}  // namespace tessera
