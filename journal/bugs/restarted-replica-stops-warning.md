# A diverged replica stopped warning its peers after a restart

**How it showed.** An outside tester (a model) restarted the first two replicas that had found two histories. The other three then sold a lost seat again (script `votes-7`).

**Cause.** A start restored the reason for the stop, but not the index that its warnings carry.

**Fix.** It reads the index from the stored reason. A new field was rejected, since files that 0.3.0 wrote would lack it. It costs nothing.

**Test.** `sim.Seeds/Histories.ThatDifferStopTheRestThoughTheFirstTwoWereRestarted`.
