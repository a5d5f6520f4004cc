# A spare called a lost cursor invalid

`operator-8-spare-calls-a-lost-cursor-invalid`. An outside tester (a model) found it on real processes.

**How it showed.** A viewer came with the other copy's cursor before the spare's first write, and got 400 where it should have read the map again.

**Cause.** Until that write the spare's numbers are behind the other copy's, and a cursor beyond the event's is invalid.

**Fix.** While a group is spare, such a cursor is too old. The cost: so is one that is made up.

**Tests.** `Spare.ALostCursorIsTooOldBeforeAndAfterItsFirstWrite`.
