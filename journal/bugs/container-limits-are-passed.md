# Warming took most of a small memory limit, and CPU quotas were ignored

An outside tester (a model) found it. Its script is `warming-exceeds-a-quarter-of-the-limit`.

**How it showed.** An idle replica had 369 MiB under a limit of 512.

**Cause.** Warming ahead gives each thread a whole touched segment of the heap. Threads were counted by the CPU set alone.

**Fix.** Below 3 GiB a replica warms once, a quarter of the limit. Thread counts heed the quota. The caches of results and payloads do not follow the limit.

**Test.** `scenarios.containers.warming_takes_a_quarter_of_a_small_limit` and `CoreLimit.IsTheLowestQuotaRoundedUp`, on a mock of `/sys/fs/cgroup`.
