#pragma once

#include "tessera/tickets/results/recorder.h"
#include "tessera/tickets/results/trail.h"

namespace tessera::results {

// All the outcomes that a recorder has at one moment, saved or not, but for those of one scope.
// Some may come twice. It may be handed to another thread.
class Remains {
 public:
  Remains(Recorder& recorder, uint64_t left_out);

  // The next ones, of about this size. None means the end. It may wait for the disk.
  std::vector<EventStreak> take(size_t bytes);

 private:
  std::vector<EventStreak> unsaved_;
  std::shared_ptr<const state::View> view_;
  uint64_t left_out_;
  // Where the store is to be read next. Absent at its end.
  std::optional<uint64_t> event_ = 0;
  Bytes suffix_;
};

}  // namespace tessera::results
