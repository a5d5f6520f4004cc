#include "tessera/host/server/read_ahead.h"

#include <system_error>

#include "tessera/tickets/results/read_ahead.h"
#include "tessera/tickets/state/error.h"

namespace tessera::server {
namespace {

// About as many reads as a network volume serves at once.
constexpr size_t kReaders = 64;
constexpr size_t kMostLookUps = 4096;
// After a limit on threads has refused them.
constexpr Duration kTryThreadsAgain = 10s;

}  // namespace

bool ReadAhead::wanted() {
  const Instant now = os::now();
  if (!rule_.wanted(now, applying_.total()) || waiting_ >= kMostLookUps || now < threads_due_)
    return false;
  try {
    if (!readers_) readers_.emplace("read-ahead", home_, kReaders);
  } catch (const std::system_error&) {
    threads_due_ = now + kTryThreadsAgain;
  }
  return readers_.has_value();
}

void ReadAhead::add(const Request& request) {
  const results::Caller caller = results::caller_of(request);
  if (!readers_ || std::exchange(last_, caller) == caller) return;
  // Waking a reader for each new key would cost more than applying it, and starve the apply thread.
  const bool free_form = request.id.counter == 0;
  const bool needs_a_reader = !free_form || finder_->may_need_read(caller);
  rule_.count(needs_a_reader);
  if (!needs_a_reader) return;
  ++waiting_;
  readers_->post([this, finder = finder_, caller, free_form] {
    try {
      results::read_ahead(*backend_->view(), *finder, caller, free_form);
    } catch (const state::Error&) {  // The apply thread finds it too, if it needs those bytes.
    }
    --waiting_;
  });
}

}  // namespace tessera::server
