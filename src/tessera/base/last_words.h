// How a process ends after a failure.
#pragma once

namespace tessera {

enum class Exit { kAbort, kWithOne };

// Ends the process within a second, also if this thread is then stuck on its way out, as it is if
// nobody reads standard error.
void end_soon(Exit how);

// From now on, an exception that no thread catches is told on standard error, with the thread's
// name, and the process exits with 1. That covers the threads of libraries too.
void report_uncaught_exceptions();

}  // namespace tessera
