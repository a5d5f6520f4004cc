# A group of format 3 recorded no stays

We knew of it, and an outside tester (a model) listed it as a broken promise.

**How it showed.** In a group that had not switched, a volume ran on a second host, sold there, and came back rolled back to the first. It voted with the proof that had stayed there, and a seat sold twice.

**Cause.** Stays waited for format 4, because 0.2.0 does not answer the question, and takes a vote record with stays for damage.

**Fix.** Stays are always in force. Until the pledge, they are stored behind the fields of a receipt, which every earlier release skips. A replica asks only peers whose status shows this release, and counts the others as heard.

To pledge format 4 unasked was rejected, since any leader switches once all have pledged. To ask peers of 0.3.0 too was rejected, since they would store stays in a way that 0.2.0 cannot read. To void all proofs of format 3 would make each restart a reboot.
The cost is that of stays in format 4: a round trip at each start, and a sync at three others after a reboot. While releases are mixed, a restarted replica must hear an older peer itself, and not through the leader.

**What is left.** A replica that still runs an earlier release is as unsafe as before, and is no witness to a stay.

**Test.** `sim.Seeds/StaleProofs.DoNotCountInAGroupOfFormat3` and `scenarios.rollback.a_volume_that_returns_to_its_first_host_waits_in_format_3_too`. The seeds now return a volume at any time of an upgrade.
