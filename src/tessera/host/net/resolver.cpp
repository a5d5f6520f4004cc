#include "tessera/host/net/resolver.h"

#include <algorithm>
#include <csignal>
#include <deque>
#include <map>
#include <mutex>
#include <thread>

#include "tessera/base/check.h"
#include "tessera/host/os/clock.h"
#include "tessera/host/os/resolve.h"

namespace tessera::net {
namespace {

// The thread takes no signal, since the program may be about to block some and wait for them.
template <class Work>
std::error_code start_detached(Work work) {
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  std::error_code refusal;
  try {
    std::thread(std::move(work)).detach();
  } catch (const std::system_error& error) {
    refusal = error.code();
  }
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  return refusal;
}

}  // namespace

struct Resolver::Shared {
  struct Host {
    Resolution known;
    Instant looked_up;
    bool under_way = false;
  };

  void work() {
    pthread_setname_np(pthread_self(), "resolver");
    std::unique_lock lock(mutex);
    while (!waiting.empty()) {
      const std::string name = std::move(waiting.front());
      waiting.pop_front();
      lock.unlock();
      Resolution found;
      try {
        found.ips = look_up(name);
      } catch (const std::runtime_error& error) {
        found.problem = error.what();
      }
      lock.lock();
      Host& host = hosts[name];
      if (found.ips.empty()) found.ips = host.known.ips;
      // A name server may rotate its answers.
      const auto in_use =
          std::ranges::find(found.ips, host.known.ips.empty() ? 0 : host.known.ips[0]);
      if (in_use != found.ips.end()) std::iter_swap(found.ips.begin(), in_use);
      host = {std::move(found), os::now()};
    }
    --threads;
  }

  LookUp look_up;
  std::mutex mutex;
  std::map<std::string, Host> hosts;
  std::deque<std::string> waiting;
  size_t threads = 0;
};

Resolver::Resolver(LookUp look_up) : shared_(std::make_shared<Shared>()) {
  shared_->look_up = std::move(look_up);
}

Resolver& Resolver::of_process() {
  // Never destroyed, since a client may outlive the other statics.
  static auto* const resolver = new Resolver(os::resolve_all);
  // The child of a fork has none of the threads, and one of them may have held the mutex.
  static const int refused =
      pthread_atfork(nullptr, nullptr, [] { std::construct_at(resolver, os::resolve_all); });
  TESSERA_CHECK(refused == 0);
  return *resolver;
}

Resolution Resolver::find(const std::string& host, Duration max_age) {
  Shared& shared = *shared_;
  const Instant now = os::now();
  const std::lock_guard lock(shared.mutex);
  const auto [entry, first] = shared.hosts.try_emplace(host);
  auto& [known, looked_up, under_way] = entry->second;
  if (first) known.awaited_since = now;
  if (!known.problem.empty()) max_age = std::min(max_age, kRetryGap);
  const bool due = !under_way && (first || now - looked_up >= max_age);
  if (due) {
    under_way = true;
    shared.waiting.push_back(host);
  }
  const bool wants_thread = due || (shared.threads == 0 && !shared.waiting.empty());
  if (!wants_thread || shared.threads == kMaxThreads) return known;
  if (const std::error_code refusal = start_detached([held = shared_] { held->work(); });
      !refusal) {
    ++shared.threads;
  } else if (under_way && shared.threads == 0) {
    return {known.ips, "cannot start a thread to look it up: " + refusal.message(),
            known.awaited_since};
  }
  return known;
}

}  // namespace tessera::net
