# A client's path is checked later than the first tests asked

A reviewer (a model) saw that f046c2e had lengthened the path tests' waits: from 1 ms to 310 ms, from 1.5 s to 4 s, and
from 1.5 s to 65 s.

**Cause.** That commit spread the checks out at random, since clients that began together checked together, which raised
their p99 by a third.

**Fix.** Between replicas all the first limits hold again, now that each check reads the route. For clients see
[known 35](known-35-a-clients-path-is-followed-slowly.md).

**Test.** `PromptPath` in tests/host/net/paths_test.cpp.
