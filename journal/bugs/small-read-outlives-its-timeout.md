# A small read outlived its timeout behind large answers

An outside tester (a model) found it in 0.3.0. Its script was `library-3-small-read-outlives-its-timeout-behind-large-answers`.

**How it showed.** Behind 500 seat maps on a link of 20 Mbit/s, a `ReadBuyer` with a timeout of 1 s ended after 16 s.

**Cause.** Each parcel that had no room for a call moved its deadline by the time that the parcel took, without a bound. That was [an earlier fix](groups8-2-callers-who-share-a-body-wait-and-get-504.md).

**Fix.** A deadline never moves. A call still waits out a parcel of its own body that began in time, since that may hold its answer. A cap on the extensions was rejected, because any cap breaks the promise that a call ends at its timeout. The cost: callers who ask one client for more than its link carries within their timeout now time out, as in that earlier report, and need a longer one.

**Test.** `sim.Seeds/Answers.ThatAParcelHadNoRoomFor*`.
