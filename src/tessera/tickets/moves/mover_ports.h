#pragma once

#include "tessera/tickets/moves/custody.h"

namespace tessera::moves {

// What a mover needs of its host. No call blocks. Each completion runs later, on the mover's
// thread, and may come after the mover has gone.
class MoverPorts {
 public:
  virtual ~MoverPorts() = default;

  // As a client with the operator's key. No result means that the outcome is unknown.
  virtual void send(GroupId group, api::MoveStep step, Duration timeout,
                    std::function<void(std::optional<api::StepTaken>)> done) = 0;
  // Runs `work` on this replica's state, between two entries.
  virtual void visit(std::function<void(Custody&)> work, std::function<void()> done) = 0;
  // From the cluster file. Absent if it lacks the group, and empty if that is retired.
  virtual std::optional<std::vector<std::string>> names_of(GroupId group) = 0;
  // Lets `send` reach a group that the cluster file lacks.
  virtual void learn(const api::GroupNames& names) = 0;
  // For the operator's log.
  virtual void warn(const std::string& sentence) = 0;
};

}  // namespace tessera::moves
