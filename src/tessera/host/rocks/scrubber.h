#pragma once

#include <condition_variable>
#include <thread>

#include "tessera/host/rocks/frozen_files.h"

namespace tessera::state {

// Reads all of a state's files in the background, slowly, about once a day. Damage to what nobody
// asks for would otherwise wait until the other copies were needed, or damaged too.
class Scrubber {
 public:
  using Newest = std::function<std::unique_ptr<const FrozenFiles>()>;

  // It calls `newest` for each step, so that it keeps no erased data on the disk for long.
  // That gives null if there is no state.
  Scrubber(Newest newest, FirstFailure& damage) : newest_(std::move(newest)), damage_(damage) {}

  // Has a pass begin then, or as soon after as the one under way has ended.
  void begin_after(Duration wait);
  // Throws if the disk has failed a read.
  void report_failure() const { failure_.rethrow(); }

 private:
  void run(const std::stop_token& stop);
  void pass(const std::stop_token& stop);

  Newest newest_;
  FirstFailure& damage_;
  FirstFailure failure_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::optional<Duration> asked_;
  std::jthread thread_{std::bind_front(&Scrubber::run, this)};
};

}  // namespace tessera::state
