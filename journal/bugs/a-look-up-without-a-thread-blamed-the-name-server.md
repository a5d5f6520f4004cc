# A look-up that got no thread blamed the name server

A lead from a reviewer (a model), reproduced in a unit test.

**How it showed.** In a process that could start no more threads, a name was reported as one for which "the name server has not answered".

**Cause.** The resolver caught the refusal and tried again at each use, but told nobody.

**Fix.** While no thread is at work, the refusal is the name's problem, which the log, `status` and a timeout's detail show.

**Test.** `net.Atlases.ALookUpThatGetsNoThreadSaysSoAndIsTriedAgain`.
