# Reading a spare ended its time as a spare

`backup2-8-reading-a-spare-ends-its-time-as-a-spare`. An outside tester (a model) found it on real processes.

**How it showed.** After the takeover its order numbers were below the other copy's, so an export missed its sales.

**Cause.** Reads count as load, so its balancer moved an event, and that counted as the first write.

**Fix.** That of [the draining spare](backup2-3-draining-spare-reissues-hold-ids.md). The cost: a restored group that is only read is not relieved.

**Tests.** `Spare.WhatAClusterDoesByItselfIsNoFirstWrite`.
