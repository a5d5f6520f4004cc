# Deploying again stranded every sale

An outside tester (a model) found it. Its script is `hosts-1`.

**How it showed.** `init`'s folder was copied to the hosts a second time. All five set their files aside, under a name that `vouch` skips.

**Cause.** The copy overwrote `identity`, the only record of whose files these were.

**Fix.** A replica keeps `spare-identity`, which no founder's directory has, and mends the identity from it. Treating the unused identity as live was rejected: it lacks a later incarnation and a later pledge. The spare also names files whose identity is lost, so `vouch` can bring them back.
A restored directory also has a state, in `state/2`. A start moves that to `state/3`, so that a second copy adds only an older state.

**Test.** `scenarios.wrong_directory.deploying_again_changes_nothing`, `deploying_a_restore_again_changes_nothing` and `files_that_lost_their_identity_can_be_listed_and_brought_back`.
