# A call that waited for the client's thread ran twice in a copied process

An outside tester (a model) found it, with the script `record-2-a-submitted-call-runs-twice-in-a-copied-client`.

**How it showed.** A program submitted a hold without a key, and was then cloned. The buyer got two holds, although the manual says that a submitted call keeps its ID in every copy.

**Cause.** `Client` only queued the request. Its thread made the ID up later, and so each copy made its own.

**Fix.** The caller's thread makes the whole ID before it queues a write or an amendment. That costs each such write a call to the kernel for a random number, and a short lock. `EmbeddedClient` and writes with a key pay nothing.
Drawing only the random part early would not do, since the copies could still give the call different places on a strand. Creations and archivings need no ID to take effect once.

**Test.** `SilentGroup.CopiesOfAClientKeepTheIdOfACallThatWaitsForItsThread`.
