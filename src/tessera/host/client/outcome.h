// The rules that tell done, not done and unknown apart. "Not done" takes proof.
#pragma once

#include "tessera/host/client/request.h"
#include "tessera/replication/channel/call.h"

namespace tessera::client {

// One call. `fresh` says that this client made the ID up for it, so that no earlier try can have
// won. `harmless` says that no copy of the call can have changed its event before an archive.
Reply judge(const channel::Completion& completion, RequestId id, bool fresh, bool harmless);

// Why a call was shed, as the front ends say it.
struct Shedding {
  std::string_view code;
  std::string_view title;
};
Shedding shedding_of(const Reply& reply);

// For a request that is not sent. Its outcome is that of a first try.
Reply rejection(api::Status status, std::string detail = "");

// A creation, an archiving or an acknowledgement is repeated without a key, so any call may follow
// one that took effect. This makes each reply without an answer unknown.
Callback as_a_repeat(Callback done);

// What a caller asked for, with all its steps: the look-ups before it, its writes, and the reads
// that show its result. A step's reply comes back with the outcome that the whole has if it ends
// there.
class Operation {
 public:
  enum class Tries : uint8_t {
    kFirst,  // It has no key, so this is its only try.
    kKeyed,  // An earlier try may have taken effect, here or on another host.
  };

  explicit Operation(Tries tries = Tries::kFirst) : tries_(tries) {}

  [[nodiscard]] Reply after_write(Reply reply);
  // Its writes so far went to an event that has been archived, and it turns to another.
  void start_over() { may_have_effect_ = false; }
  // Also for a rejection. It loses its stamp, which would say that the write was logged.
  [[nodiscard]] Reply after_look_up(Reply reply) const;
  // For a spreadsheet that is refused. Another release may have read it, so that is no proof if the
  // cluster `may_have_it`.
  [[nodiscard]] Reply after_bad_file(bool may_have_it) const;

 private:
  Tries tries_;
  bool may_have_effect_ = false;  // By a step of this try.
};

}  // namespace tessera::client
