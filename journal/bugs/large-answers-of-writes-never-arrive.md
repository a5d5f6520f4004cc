# Writes whose answers passed 16 MiB together were never answered

An outside tester (a model) found it in 0.3.0. Its script was `guards-4` and `stress-7`.

**How it showed.** A hundred refused blocks of a scattered stadium timed out at every try, and so did the holds in the same body, which had taken effect.

**Cause.** Only reads were cut off once a parcel was full. The client drops a parcel over 16 MiB, and packed the same body again.

**Fix.** Past 1 MiB a write still runs, but its answer is "no room", and the client's next try gets the stored result. Answers of up to 1 KiB get a second MiB, so a sale need not wait for those tries. Rejected: several parcels for a body, since replicas and clients would hold them all; and a cap on a conflict's list, which changes results. Such a batch takes a round trip for each MiB or so.

**Test.** `Answers.OfWritesComeThoughNoParcelHoldsThemAll`.
