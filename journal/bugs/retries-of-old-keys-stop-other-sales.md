# Retries of old keys stop other sales while the disk is read (open)

An outside tester (a model) found it in 0.3.0. Its script was `stress-8`.

**How it showed.** After a restart, 5,000 retried holds made another event's calls wait 5 s, on a disk whose reads took 1 ms.

**Cause.** Only the disk can tell whether a free-form key is new, and the next request may depend on the answer. So every replica's apply thread reads them one after another.

**Fix.** None yet, and none was built. An entry's keys would have to be looked up in parallel before it is applied, with a limit on their number.

**Test.** `slow_disk.retries_of_old_keys_hold_up_no_other_event` is expected to fail.
