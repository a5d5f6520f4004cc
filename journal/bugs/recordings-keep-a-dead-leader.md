# A dead leader's recorded heartbeats kept a group from electing

An outside tester (a model) found it in 0.3.0. Its script was `guards-8`.

**How it showed.** Four connected replicas, two of them just restarted, sold nothing until a recording of 20 s had ended.

**Cause.** The same as for [the closed sale](recordings-reopen-a-closed-sale.md). Appends alone would also have done it, since a leader that had said nothing in its term was given the benefit of the doubt.

**Fix.** An append holds off an election only while its sender's last status echoes the last 5 s of this run. A follower that its leader cannot hear therefore asks for trial votes, which the others refuse.

**Test.** `scenarios.recordings.they_do_not_keep_a_dead_leader_in_office`.
