# A forked child hung on its parent's client

An outside tester (a model) found it, as `clients-9-forked-child-hangs-for-good`. Its call never returned, where the
manual promises an abort with a message.

**Cause.** The guard was in the sealer, on the client's thread, which a child lacks.

**Fix.** Every call on a `Client` checks the same guard. Destroying an inherited one, which hung too, now does nothing.

**Test.** `client.SilentGroup.AChildMayDestroyAnInheritedClientButNotUseIt`.
