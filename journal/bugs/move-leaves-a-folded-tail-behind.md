# A move left a folded tail of keys behind

**What happened.** After a move, the retry of a write with a random key ran again. Seeds 7468 and 16715 of `tessera-sim --lists` showed it, two of 20,000, when they checked a backup. No release had the bug.
An earlier set of 20,000, on builds with other timing, had not shown it.

**The cause.** A move copies a view of the store, and adds the results that the view lacks. A checkpoint that is under way may or may not be in that view, and the mover told which by comparing digests of results.
That was exact until [tails](../many-events.md) came. A tail's keys enter the digest when they are made, and reach a bundle in a later checkpoint. If that checkpoint had no new result of any event, the digests were equal although the view lacked the bundle.
It took a group with over 1,024 changing events, then a quiet moment, and a move that began during that checkpoint.

**The mend.** The mover also asks the view whether it has the event's bundle of that checkpoint. Nothing else compares those digests.

**Tests.** `ResultsTest.AMoveTakesATailThatACheckpointUnderWayHasOnlyFolded`, and both seeds.
