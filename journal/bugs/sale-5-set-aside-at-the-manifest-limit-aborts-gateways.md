# A set-aside at the manifest's limit aborted every gateway

An outside tester (a model) found it: sale-5-set-aside-at-the-manifest-limit-aborts-gateways.

**How it showed.** After one `set-aside` on a manifest of almost 16 MiB, each gateway that read the event aborted, again after every restart.

**Cause.** Reading had the same limit as creating, though corrections make a manifest grow. The gateway then asserted on a replica's bytes.

**Fix.** A reader leaves room for the most that corrections can add, and a `static_assert` ties that to the largest result, which grew from 5 to 6 MiB.
Refusing the correction was rejected: it would not mend an event that is stuck already, and a packed size must not decide anything on a replica.
A manifest or a result that does not fit is now an exception. The gateway answers 500 or ends the stream, and the command line exits with a message.

**Cost.** A parcel of results may be 2 MiB larger.

**Tests.** `Corrections.TheLargestManifestCanBeReadAfterTheLargestCorrections`, `Results.OneThatDoesNotFitItsEventIsAnError` and `Results.AManifestThatIsNotWholeIsAnError`.
