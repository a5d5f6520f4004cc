# An overloaded disk causes silences and elections (open)

An outside tester (a model) found it in 0.3.0. Its script was `stress-known-H6`.

**How it showed.** With purchases at twice what disks of 20 MB/s take, a healthy group answered nothing for 5 s, and changed its leader.

**Cause.** The log may have 48 MiB unsynced, and its writer reports only at the end of all that. A busy log also starves the checkpoint that would free it. The leader then hands over to a replica that is as loaded.

**Fix.** None yet. We tried syncing a backlog in parts, after each 100 ms of writing. The largest sync fell from about 30 MiB to 3, but one run on a busy machine still had a silence of 4.4 s and an election, probably from a full log. So it was not kept. Rations of log space were tried earlier, but they are a second controller, and leave the backlog. A cap on uncommitted bytes by the recent rate would throttle disks whose syncs are merely slow.

**Test.** `slow_disk.an_overloaded_disk_causes_no_silence` is expected to fail.
