# An I/O error within RocksDB aborted the replica

A developer (a model) found it while fixing [core2-4](core2-4-a-failed-stat-is-taken-for-damage.md).

**How it showed.** With `strace` failing each call of a start in turn, an EIO from `fstatfs` or from one `access` gave SIGABRT, and an assertion that named no error.

**Cause.** Debian builds RocksDB with its assertions. One is in the constructor of every file that it writes, so no option or wrapper avoids it.

**Fix.** The program has its own handler for failed assertions. If the last error was the disk's, it names that and exits with 1. Otherwise it aborts as before.

**Test.** `rocks.Failure.ThatRocksDbAssertsAgainstIsNamed`.
