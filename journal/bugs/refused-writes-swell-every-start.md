# Writes to events that do not exist swelled every later start

An outside tester (a model) found it, with the script `library-8`.

**How it showed.** After three million holds, each for another ID that no event had, a start took 18 s and 1,500 MiB.

**Cause.** Each ID with a stored refusal kept a tenant and a filter in memory for good, and a start loaded them all. Once they had used up the filters' budget, no later event got a filter either.

**Fix.** The refusals stay on the disk, like any other result, since "not done" must be final. But a start loads only the events that exist or have a record. Any other ID is loaded when a write names it, and is let go two checkpoints later.
A filter that found no room now says so for itself alone. The same start takes 0.6 s and 51 MiB. It acts at once, also on a state that has already swelled.
It costs one look-up in the store at the first write to an ID that is not in memory, and one more store to memory in each write.

**Test.** `Tenancy.RefusalsOfEventsThatDoNotExistLeaveMemoryAndStayInForce`.
