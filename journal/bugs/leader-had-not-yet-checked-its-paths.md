# A test of narrow paths failed now and then

**How it showed.** `hosts.NarrowPaths.IntoTheReplicas` found the leader at 8,972 bytes and not 1,472, once in a run of CI under ASan. It passed the next 16
runs. No call had failed.

**Cause.** A host checks a path when it sends a large datagram on it. Under that load the leader does so only for a repair, and the test looked about a second
after the start. Three followers had narrowed by then.

**Fix.** The test waits up to 10 s for the leader's size to change, and then requires the same size. `PromptPath` bounds the time from a large datagram to its
check.

A second model found that wait less strict than the promise of about 1.2 s. So a new test gives the leader large entries from the start, and does not wait.

**Tests.** The same, and `IntoTheReplicasAreFoundAtOnceByALeaderWithLargeEntries`.
