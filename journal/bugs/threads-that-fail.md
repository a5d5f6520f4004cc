# A thread that failed, or could not start, gave no useful message

A reviewer (a model) noted that most threads catch nothing, and that a start under a memory limit aborts. Refusing each
thread of a start in turn also showed a hang.

**Cause.** Each thread had its own policy. Constructors that start several threads left the earlier ones running when a
later one was refused: `std::thread` then aborts, and Asio's pool waits for ever.

**Fix.** One handler reports any uncaught exception with the thread's name, and exits with 1. It covers the libraries'
threads too. Those constructors stop what they have started. A throw from within RocksDB's opening ends the process at once, since its
threads would crash on what the unwinding frees.
A throw from within RocksDB's opening ends the process at once: its threads ran on, and crashed it before the message.

**Test.** `scenarios.process.a_start_that_is_refused_a_thread_says_so`, and `server.LastWords`.
