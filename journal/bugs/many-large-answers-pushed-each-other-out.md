# Many large answers pushed each other out

Found by an outside tester (a model), as exports that timed out when many ran at once.

**How it showed.** In the simulator 400 clients each asked for 1 MiB, which their links carry in 0.4 s. The last had it after 7.9 s.

**Cause.** A replica kept 32 MiB of parcels, and dropped the longest unused. A client whose parcel was gone had its read run again, which dropped another client's between two of its asks.

**Fix.** Parcels that are being pulled have 32 MiB of their own (`replies/kept_parcels.h`), until their end is asked for or they lie idle for a second. Those beyond that room still start again. They are not refused, since a sale's answers may be in such a parcel.

**What that left.** The last answer came after 2.9 s, and after 4.1 to 4.2 s on seeds 4 to 6, which a sweep found. A replica said nothing when it was asked for a parcel that it had dropped.
The client could not tell that from a long path, so it waited a second before each new start, and an unlucky one started three times.

**Second fix.** The replica answers such an ask with `ParcelGone`. On seeds 1 to 12 the last answer comes within 1.9 s. The replicas run some 3,000 reads again in that time, where they ran 2,400.
Two other ways were tried. Taking `BodyGone` from the parcel's sender for that word gave 3.3 s. An empty piece gave 2.1 s, but would have passed for an answer in the client's timing.

**Test.** `sim.Seeds/Answers.ThatManyAskForAtOnce*`, whose limit went from 4 s to 2.5 s.
