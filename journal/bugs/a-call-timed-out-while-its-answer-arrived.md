# A call timed out while its answer arrived

Found by an outside tester (a model), along with `hosts4-8`.

**How it showed.** A page of 4 MiB timed out on any link that was too slow for the timeout, and the message blamed the group.

**Cause.** A call ended at its deadline, whatever was arriving.

**Fix.** `Flight::due` keeps it open while a parcel grows, until that pauses for 2 s or for the call's timeout. Only a parcel that began before the deadline counts, so the wait has an end. Other calls of the same body wait with it, since their answers are in it too.

**Test.** `sim.Seeds/Answers.ThatAreArrivingOutliveTheDeadline` and `ThatStopArriving*`.
