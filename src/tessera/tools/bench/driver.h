#pragma once

#include <condition_variable>
#include <future>
#include <mutex>

#include "tessera/tools/bench/plan.h"
#include "tessera/tools/bench/pulse.h"
#include "tessera/tools/bench/tally.h"
#include "tessera/tools/workload/popularity.h"

namespace tessera::bench {

// One thread's part of the load.
struct Part {
  uint32_t stream = 0;                // Differs between all the threads of a run.
  uint32_t thread = 0;                // Within its process, from 0.
  std::vector<double> client_shares;  // Of the whole rate.
};

// Deals this process's clients out to threads, so that the threads carry similar loads.
std::vector<Part> divide_load(const Plan& plan, unsigned cores);

// A thread that offers its part of the load, and then settles the outcomes left unknown.
class Driver {
 public:
  // The references must outlive it.
  Driver(const Plan& plan, const workload::Popularity& popularity, Part part, check::Spool& spool);
  // Abandons a run that is under way.
  ~Driver();

  // Blocks until the thread has its clients and its memory. Throws what the thread threw.
  void wait_prepared();
  // Versions count from 1. The first must come before start().
  void set_lineup(Lineup lineup, uint64_t version);
  void start(Instant at);
  // Throws what the thread threw.
  Pulse pulse();
  // Blocks until the thread has ended, and its records are in the spool.
  Tally finish();

 private:
  class Loop;

  // What the thread and its owner tell each other, a few times a second.
  struct Mailbox {
    std::mutex mutex;
    std::condition_variable changed;
    bool prepared = false;
    bool abandoned = false;
    std::exception_ptr failure;
    std::optional<Instant> start;
    Lineup lineup;
    uint64_t lineup_version = 0;
    Pulse pulse{.lineup_version = 0, .finished = false};
  };

  Mailbox mailbox_;
  std::future<Tally> thread_;
};

}  // namespace tessera::bench
