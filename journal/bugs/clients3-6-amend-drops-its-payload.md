# `event amend` dropped its payload

`clients3-6-amend-drops-its-payload`

**Found by.** An outside tester (a model), at d131133, in a later search.

**How it showed.** It exited with 0, and no log had the payload.

**Cause.** `Amendment` had none.

**Fix.** It has one, which the gateway takes too.

**Test.** `scenarios.answers.an_amendments_payload_is_part_of_it`.
