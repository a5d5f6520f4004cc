# A burst of seat maps stopped a relay for 2 s

Found by an outside tester (a model), as `clients-4-relay-leaves-reads-unanswered-for-2-s`.

**How it showed.** When 300 thin clients read a map of 250,000 seats at once, over a quarter of the reads waited 2 s.

**Cause.** Past 1 MiB a body's further reads were skipped in silence. A relay's clients after the cut heard nothing, and were told to wait until the relay took itself for stuck.

**Fix.** The parcel now names each read that it has no room for, and the client packs that one again at once. A relay that cannot start a second parcel gives that body up at once. The wire has one more kind of answer.

**Test.** `sim.Seeds/Answers.ThatOverfillARelaysParcelDoNotStopIt`.
