# With slow syncs, a failover takes over 3 s

`history-known-12-slow-syncs-pass-3-s`. Known before, and shown again by an outside tester (a model). **Open, and no fix is possible.**

**How it shows.** With every sync at 1.4 s, the first answer comes 4.2 s after the leader's kill on real processes, and 5.9 s in the simulator.

**Why none can work.** A majority must sync its votes, and only then the entry with the call. Those two syncs take 2.8 s, and noticing the failure takes at least 0.25 s.
That is over 3 s without the mark's syncs or the term's first entry. Leaving out either of the two would risk two leaders or a lost sale.

**Test.** `sim.KnownIssues.WithSyncsOf1400Ms`, which asserts the miss, one election, and under five syncs.
