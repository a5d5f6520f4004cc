# `cluster up` failed after a retirement that was cut short

An outside tester (a model) noted it.

**How it showed.** The group had deleted its files, but the cluster file still listed it. `cluster up` failed, and advised `vouch`.

**Cause.** It waited for every group in the file.

**Fix.** If that fails, it asks group 0 which groups have retired. It passes over those, and says how to finish the retirement. Marking the file itself was rejected, since a replica that was down may still have to delete its files.

**Test.** `scenarios.local_cluster.up_passes_over_a_group_whose_retirement_did_not_mark_the_file`.
