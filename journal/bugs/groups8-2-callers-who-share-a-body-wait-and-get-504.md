# Large reads that shared a body waited for each other, and then timed out

Found by an outside tester (a model), as `groups8-2-callers-who-share-a-body-wait-and-get-504`.

**How it showed.** Of five callers who asked together for pages of 4 MiB over 10 Mbit/s, two or three got 504 after 9 to 11 s.

**Cause.** A parcel held one page, and "no room" for the others. They learnt that at its end, and went back to the backlog with deadlines that had passed.

**Fix.** Such a call's deadline moves by the time that the parcel took to arrive, unless its caller has left. Each parcel answers at least one call, so the wait has an end.

**Test.** `sim.Seeds/Answers.ThatAParcelHadNoRoomFor*`.
