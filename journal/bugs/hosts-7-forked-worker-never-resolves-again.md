# A forked worker never resolved its names again

An outside tester (a model) found it, as `hosts-7-forked-worker-never-resolves-again`. A worker that made its own client
after a fork did not follow renumbered replicas.

**Cause.** The process's resolver was inherited with look-ups marked as under way, but without their threads.

**Fix.** The child of a fork gets a new resolver, which also spares it a mutex that was held. It costs the child one
look-up for each name.

**Test.** `net.Atlases.AChildLooksUpWhatWasUnderWayAtItsFork`.
