#pragma once

#include "tessera/host/server/server.h"
#include "tessera/host/server/worker.h"

namespace tessera::server {

// For a directory that has no record of its group's size. Throws storage::Refusal if a voter that
// answers promptly has another size than the cluster file. Returns whether any voter has answered.
bool check_size_with_the_others(const Options& options);

// For a replica that has only the cluster file's word for its group's size. It asks the others
// until a voter answers, and has the mailbox throw storage::Refusal if that one has another size.
class SizeCheck {
 public:
  SizeCheck(const Options& options, net::Mailbox& home);
  // Call now and then, on the mailbox's thread.
  void poll();

 private:
  const Options& options_;
  net::Mailbox& home_;
  bool due_ = true;
  Worker worker_;
};

}  // namespace tessera::server
