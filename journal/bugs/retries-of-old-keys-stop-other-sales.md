# Retries of old keys stopped other sales while the disk was read

An outside tester (a model) found it in 0.3.0. Its script was `stress-8`.

**How it showed.** After a restart, 5,000 retried holds made another event's calls wait 5 s, on a disk whose reads took 1 ms.

**Cause.** Only the disk can tell whether a free-form key is new, and the next request may depend on the answer. So every replica's apply thread read them one after another.
It did the same for a client that memory had let go of.

**Fix.** While the apply thread spends over half of its time in reads of the disk, 64 threads look up the IDs of the writes that wait in the log (`ReadAhead`).
They only fill the store's cache, so no result depends on them. In the script the other event's longest wait fell to 127 ms, and the retries took 0.4 s.

**Rejected.**

| Option | Why not |
|---|---|
| Looking up an entry's keys as it is applied | A gateway's retries come a few to an entry, so the reads would still be in turn |
| Looking ahead for every request | It would cost each keyed request a look in the store, or a second look in the filter |
| Reading ahead whenever applying is behind | That is usually for want of a processor, which more threads make worse |
| Letting other events pass the one that waits | The digest of results, which replicas compare, follows the order of the log |

**Cost.** The replica reads the clock in each turn in which it waits for the apply thread. The threads start when they are first needed, and then stay.

**Limit.** The reads are spread, and not spared. A disk that serves few at once, or only so many a second, still holds the group's sales up for as long as it needs for the retries that are in the log:
5,000 at 3,000 reads a second take 1.7 s. Admission counts that wait as a queue, and then lets fewer in.

**Test.** `slow_disk.retries_of_old_keys_hold_up_no_other_event`. The same `on_a_disk_with_few_reads` is expected to fail.
