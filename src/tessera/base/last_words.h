// How a process ends after a failure.
#pragma once

namespace tessera {

enum class Exit { kAbort, kWithOne };

// Ends the process within a second, also if this thread is then stuck on its way out, as it is if
// nobody reads standard error.
void end_soon(Exit how);

// Names what end_soon calls, for lines that still wait to be written. It must take no lock.
void before_last_words(void (*flush)());

// Says on standard error that this thread has failed, and why. It allocates nothing, since memory
// may be what is lacking.
[[noreturn]] void tell_and_end(const char* what, Exit how);

// From now on, an exception that no thread catches is told on standard error, with the thread's
// name, and the process exits with 1. That covers the threads of libraries too.
void report_uncaught_exceptions();

}  // namespace tessera
