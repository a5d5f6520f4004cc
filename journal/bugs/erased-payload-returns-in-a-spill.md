# An erased payload came back to the disk in a spill

An outside tester (a model) found this by reading, and showed it on real processes. No release had it.

**Problem.** A payload was erased, and left every file. Then a follower stopped, the sale went on, and the payload appeared in `state/spill/0`, where it could stay for 15 minutes.

**Cause.** A wipe leaves the log in memory as it is. A spill for a silent peer begins 512 entries before that peer's commit, so it took the purchase along.
The shorter limit of 100 s did not apply, because it asked whether the erasure came after the peer was last seen. A peer that was behind when it died had the same gap.

**Fix.** The spill goes by the index that was wiped, and not by the time. Its margin stops at an erasure that the peer had passed, and a peer that needs wiped entries has 100 s.

To use the short limit whenever the margin reaches a wiped entry would have been simpler. But it would still write the payload to the disk, perhaps days after its erasure.

**What it leaves.** A power cut within 512 entries of a wipe may cost a snapshot. A spill for two peers deletes whole files of 32 MiB, so one file can outlast the first peer's limit.
So this fix was later replaced: [spills are encrypted](../catching-up-at-size.md#three-later-fixes).

**Test.** `scenarios.spill.an_erased_payload_does_not_return_to_the_disk` failed before. No test has the peer that was behind.
