# A proof from before the switch sold a seat twice after it

**How it showed.** Seed 5060 found it, and we took the fault out of the simulator. An outside tester (a model) then showed it on real processes (script `upgrade-2`).

**Cause.** A move in format 3 begins no stay, so the proofs on both hosts were of the same one.

**Fix.** Every voter pledges before the switch. So a disk that has not pledged is an old one, and loses its proof before a peer that has switched, unless its files were made in this run.
A move after the pledge begins a stay at once, and `upgrade finish` waits until every replica has switched. A founder with an empty log does not pledge, since its next start would pass for one that had switched.

We rejected a new stay for every replica at the switch, which would pause the sale, and voiding all proofs of format 3, which would make each restart a reboot.

A group that stays in format 3 had [the same bug](no-stays-in-format-3.md).

**Test.** `sim.Seeds/StaleProofs.DoNotCountThoughTheMoveWas...`, and the fault is back in the seeds.
