# A peer that was heard but deaf no longer helped to tell the time

`core10-2-one-way-cut-hides-clocks-and-looks`. An outside tester (a model) found it on real processes. The first fix of record9-4 brought it.

**How it showed.** Four machines rebooted with clocks an hour ahead, and every hold expired, though the fifth was heard. With one wrong clock and two deaf
peers, a restarted group ordered nothing.

**Cause.** Every status with no echo was taken for old.

**Fix.** Only those are that come just after a pause of this replica. The kernel's stamp on a datagram would tell exactly, but it is by the wall clock, which is
what may have stepped.

**Tests.** `sim.Seeds/ClockSteps.AreToldByASurvivorThatIsHeardButDeaf`.
