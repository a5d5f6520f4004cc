# Many large answers pushed each other out

Found by an outside tester (a model), as exports that timed out when many ran at once.

**How it showed.** In the simulator 400 clients each asked for 1 MiB, which their links carry in 0.4 s. The last had it after 7.9 s.

**Cause.** A replica kept 32 MiB of parcels, and dropped the longest unused. A client whose parcel was gone had its read run again, which dropped another client's between two of its asks.

**Fix.** Parcels that are being pulled have 32 MiB of their own (`replies/kept_parcels.h`), until their end is asked for or they lie idle for a second. The last answer now comes after 2.9 s. Those beyond that room still start again. They are not refused, since a sale's answers may be in such a parcel.

**Test.** `sim.Seeds/Answers.ThatManyAskForAtOnce*`.
