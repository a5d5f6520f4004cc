# A minority that moved to an address that `replace` had left never voted

An outside tester (a model) found it, with the script `operator-2`. 0.3.0 has it too. Nothing is lost.

**How it showed.** The runbook said that a moved minority simply rejoins. At an address that its place had once left by `replace`, the replica stayed a learner.

**Cause.** A leader admits no new incarnation under a name that its place has left.

**Fix.** The runbook lacked a step, and now says to run `replace` there, as `status` already did. The rule has to stay.
A replaced machine that starts on an empty directory, beside hosts whose cluster files are old, sends the very same messages. To admit it would take the vote from its successor.

**Test.** `scenarios.moving_back.a_minority_that_rejoins_at_its_first_address_is_told_to_replace` follows that step. It passes on 0.3.0 too, since only the manual changed.
