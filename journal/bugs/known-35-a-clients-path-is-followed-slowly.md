# A client's path was followed in 4 s, or in a minute

Known issue 35, found by reading the history of the tests.

**How it showed.** The first limits of the path tests held only between replicas.

**Cause.** To keep clients from checking all at once, a first check waited up to 0.3 s and a routine one up to 2 s. The route was read once a minute.

**Fix.** A routine check waits up to 0.3 s too, and each reads the route. A first datagram of over 1,472 bytes is checked at once: many paths lose it, and a rush of thin clients sends none.
A smaller one still waits, so a tunnel is found up to 0.3 s later than between replicas.

**Cost.** A busy path is checked every 1.15 s, not every 2 s. The p99 of 200 clients, for which the spread was made, was not measured again.

**Test.** `net.Paths/PromptPath.*/OfAClient` were expected to fail, and now pass. `ManyPaths` guards the spread.
