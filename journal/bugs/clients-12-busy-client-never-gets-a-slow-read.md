# A busy client never got a read that took the disk over 40 ms

Found by an outside tester (a model), as `clients-12-busy-client-never-gets-a-slow-read`.

**How it showed.** With reads of 100 ms, a client that made 5,000 holds a second timed out on every order that it read.

**Cause.** The client took a body that was answered in part for finished, and packed the rest again at its next probe. The second parcel then found no body, and the new body had fresh holds in it too. A read of over a second was also called gone while it was still under way.

**Fix.** A body stays open until each of its calls is answered or sent back, and is probed as any other. Its answered calls leave the window. A replica makes one second parcel for a body at a time, and tells probes to wait while it does. A relay counts each answer once. A slow read may now be started once on each replica that is probed.

**Test.** `sim.Seeds/Answers.FromASlowDiskReachABusyClient`.
