#include "tessera/host/server/read_ahead.h"

#include <system_error>

#include "tessera/tickets/results/read_ahead.h"
#include "tessera/tickets/state/error.h"

namespace tessera::server {
namespace {

// About as many reads as a network volume serves at once.
constexpr size_t kReaders = 64;
constexpr size_t kMostLookUps = 4096;
// Long enough that one read from the page cache does not fill it.
constexpr Duration kLookEvery = 2ms;
// After a limit on threads has refused them.
constexpr Duration kTryThreadsAgain = 10s;

}  // namespace

bool ReadAhead::wanted() {
  const Instant now = os::now();
  if (now >= looked_ + kLookEvery) {
    const Duration total = applying_.total();
    held_up_ = 2 * (total - std::exchange(read_for_, total)) > now - std::exchange(looked_, now);
  }
  if (!held_up_ || waiting_ >= kMostLookUps || now < threads_due_) return false;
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
  ++waiting_;
  readers_->post([this, finder = finder_, caller, free_form = request.id.counter == 0] {
    try {
      results::read_ahead(*backend_->view(), *finder, caller, free_form);
    } catch (const state::Error&) {  // The apply thread finds it too, if it needs those bytes.
    }
    --waiting_;
  });
}

}  // namespace tessera::server
