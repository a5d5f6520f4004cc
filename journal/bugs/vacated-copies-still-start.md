# Vacated copies sold a sold seat again

**How it showed.** An outside tester (a model) moved three replicas by the runbook. Their old hosts booted, elected a leader and sold the only seat a second time (script `core-4`).

**Cause.** `vacate` deleted only the proof, as a reboot does, and replicas without proofs are witnesses for each other.

**Fix.** `vacate` also rewrites the block of the mark that holds its birth, and a start on that mark refuses. The block gets version 5, so 0.2.0 and 0.3.0 refuse it too.
The runbook of 0.3.0 names no `--data`, so a replica notes its marks folder beside its proof. If `vacate` finds neither that note, the data nor the mark, it fails.

We rejected a file in the data directory, which would travel with a later copy. We also rejected deleting the mark: the old copy would rejoin and set its files aside, though the new copy may be bad.
The cost is that `vacate` no longer serves as a mere reboot after a restore with memory. The manual now says to delete the proof.

**Test.** `scenarios.left_behind.a_vacated_copy_does_not_start_and_keeps_its_data_for_a_vouch` and `vacate_without_data_finds_the_mark_or_fails`.
