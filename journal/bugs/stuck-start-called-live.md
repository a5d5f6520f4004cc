# `/livez` called a stuck start live

An outside tester (a model) found it in 0.3.0. Its script was `hosts-9`.

**How it showed.** A replica started on a frozen disk, and 30 s later `/livez` still gave 200.

**Cause.** The monitor judged by the age of the last posted status, and a start or a rejoin posts none.

**Fix.** While nothing is posted it goes by the kernel's counts: whether the main thread has run, or the process has used the disk or 5% of a core. Rejected: a deadline for a start, which would have a large replica killed for ever; and reports of progress, which RocksDB's open cannot give. It costs a thread that wakes once a second.

**Test.** `monitoring.a_stuck_start_is_not_live_but_one_that_waits_for_its_peers_is`.
