# A client that was resumed from an image timed out on a healthy group

An outside tester (a model) found it in 0.3.0.

**How it showed.** After its original had sent 1,300 calls, a resumed client got no answer for about a minute.

**Cause.** Its bodies had numbers that the original had used. Asked about one, a replica said that its answers were gone, and the client tried the next number, 20 times a second. Only an answer, or word of a missing body, showed that the run had a twin.

**Fix.** `BodyGone` names the body that has the number, and a client that did not send that one takes a new run. The run's highest number would not do, since a replica forgets a quiet sender before it forgets its bodies.

**Test.** `sim.Seeds/ClientCopies.DoNotTryEachNumberThatTheirOriginalHasUsed`.
