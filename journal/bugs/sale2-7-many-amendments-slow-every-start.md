# Many amendments slowed every start

An outside tester (a model) found it: sale2-7-many-amendments-slow-every-start.

**How it showed.** 19,900 amendments added 3.5 s to each start, with 1.5 MB of state.

**Cause.** Each revision copied the list of all earlier ones, so that other threads could read it. A replay was quadratic.

**Fix.** A revision is appended in place. The copy is made when a read of the feed needs one, at most once for each revision.

**Cost.** An amended event whose feed is read keeps its revisions twice.

**Test.** `Corrections.AStartTakesTimeInProportionToTheAmendments`.
