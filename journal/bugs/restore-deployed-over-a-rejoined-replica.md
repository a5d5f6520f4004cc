# A restore that was deployed again overwrote rejoined replicas

An outside tester (a model) found it while trying the fixes for 0.4.0.

**How it showed.** Three replicas of a restored group had got new disks. The restore's folders were copied over them again, and nothing sold.

**Cause.** A start moves the state away from where a restore puts it, but a rejoin's first install landed there too.

**Fix.** A replica's install skips that number.

**Test.** `scenarios.wrong_directory.nor_does_it_after_replicas_have_rejoined`.
