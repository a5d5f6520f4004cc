#include "tessera/base/last_words.h"

#include <pthread.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <exception>

namespace tessera {
namespace {

std::atomic<void (*)()> flush_lines = nullptr;

[[noreturn]] void on_terminate() try {
  if (const std::exception_ptr error = std::current_exception()) std::rethrow_exception(error);
  tell_and_end("it was terminated", Exit::kAbort);
} catch (const std::exception& error) {
  tell_and_end(error.what(), Exit::kWithOne);
} catch (...) {
  tell_and_end("an unknown exception", Exit::kWithOne);
}

}  // namespace

void end_soon(Exit how) {
  static std::atomic_flag ending;
  if (ending.test_and_set()) return;
  void (*const abort_now)(int) = [](int) { std::abort(); };
  void (*const exit_now)(int) = [](int) { _exit(1); };
  std::signal(SIGALRM, how == Exit::kAbort ? abort_now : exit_now);
  alarm(1);
  if (void (*const flush)() = flush_lines) flush();
}

void before_last_words(void (*flush)()) { flush_lines = flush; }

void tell_and_end(const char* what, Exit how) {
  end_soon(how);
  std::array<char, 16> thread{};
  pthread_getname_np(pthread_self(), thread.data(), thread.size());
  std::fprintf(stderr, "tessera: stopped, because its thread '%s' failed: %s\n", thread.data(),
               what);
  if (how == Exit::kAbort) std::abort();
  _exit(1);
}

void report_uncaught_exceptions() { std::set_terminate(on_terminate); }

}  // namespace tessera
