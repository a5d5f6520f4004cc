# A rolled-back replica went on when the holders rejoined

`core4-1-rolled-back-replica-goes-on-when-the-holders-rejoin`. An outside tester (a model) found it on real processes.

**How it showed.** C knew of its rollback and waited. D and E came back without their marks, and A, B and C then sold their seat again.

**Cause.** Once every place had answered, the voters that were left sufficed, as if a new incarnation's old files were gone.

**Fix.** A replica that a receipt has exposed insists on a full majority of the others. Each testimony carries the receipt, so it cannot
come too late. If nobody remembers, this case, with three bad disks of five, still loses the sale: it looks just like a power cut that
damaged two.

**Test.** `sim.Seeds/Rollbacks.ThatAreKnownWaitThoughTheOtherHoldersAnswerFromNewDisks`.
