# Destroying a client whose callbacks retry corrupted the heap

`hosts4-4-closing-client-runs-callbacks-on-freed-memory`

**Found by.** An outside tester (a model), in this release's own fixes.

**How it showed.** A callback ran on the destroying thread, and posted to a mailbox that was gone.

**Cause.** The destructor closed a second time, and ran what the first close had left.

**Fix.** It drops those calls, as the manual says.

**Test.** `client.SilentGroup.NoCallbackRunsOnTheThreadThatDestroysAClient`.
