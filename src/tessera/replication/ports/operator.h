#pragma once

#include <string_view>

#include "tessera/base/time.h"

namespace tessera {

// The surroundings of an operator's command, which is plain blocking code. Each command's ports add
// the calls that it makes. The simulator runs a command on a stack of its own, and cuts it short by
// throwing from a port.
class OperatorPorts {
 public:
  virtual ~OperatorPorts() = default;

  virtual Instant now() = 0;
  virtual UnixMs wall_clock() = 0;
  virtual uint64_t draw() = 0;
  virtual void pause(Duration time) = 0;
  // One line of progress, for the operator.
  virtual void say(std::string_view line) = 0;
};

}  // namespace tessera
