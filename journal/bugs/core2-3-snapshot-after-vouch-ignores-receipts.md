# A snapshot brought back the operator's word

`core2-3-snapshot-after-vouch-ignores-receipts`. An outside tester (a model) found it on real processes.

**How it showed.** C was restored to just after a `vouch`, ignored its peers' receipts, and sold a seat again.

**Cause.** The word was kept on the disk, as a mark at frame 0.

**Fix.** It is kept in [the machine's memory](../proof-in-memory.md), for one mark, until the replica has caught up. So `vouch` must run
with the replica's `/dev/shm`, and a reboot before the start undoes it.

**Test.** `scenarios.rollback.a_restored_volume_brings_no_vouch_back`, and the same for a machine.
