# One invalid manifest took a replica to 590 MiB

An outside tester (a model) found this on real processes.

**How it showed.** An `AddSeats` of a few kilobytes did so before it was refused.

**Cause.** It may unpack to 16 MiB, in which an empty label takes one byte, and 32 once it is read. The limits were checked afterwards.

**Fix.** `unpack` reads no list past the length that a valid manifest can have. The answer is `invalid` as before, so no format changes. A lower bound on bytes would have refused valid manifests.

**Tests.** `Unpacking.StopsAtAListThatNoValidManifestHas`.
