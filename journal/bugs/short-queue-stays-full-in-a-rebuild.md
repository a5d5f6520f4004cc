# A snapshot keeps a short queue full on a very slow link

An outside tester (a model) found it while trying [the fix for long queues](long-queue-passes-for-distance-in-a-rebuild.md). **It is open.**

**How it showed.** At 1 Mbit/s with a buffer of 64 KB, a rebuild dropped 17,000 datagrams and took over 90 s. With a deep buffer it dropped none, and took 42 s.

**Cause.** Not traced. The fix goes by delay, which a short queue keeps small.

**Fix.** None was tried, and there is no test yet.
