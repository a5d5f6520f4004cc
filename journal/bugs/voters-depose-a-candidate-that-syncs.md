# Voters deposed a candidate whose own vote was still being synced

**Found** by the simulator, on a rare seed of `CrawlingDisks.AFailoverTakesNineSyncsAndTheWinnerStays`.

**How it showed.** With syncs of 0.8 to 1.5 s, a failover took a second election.

**Cause.** A candidate's vote may wait for an earlier write's two syncs, and then needs its own two. A voter's may take one. Voters waited at most 1 s after their own, and then backed another trial.

**Fix.** A voter whose own vote took over 1.5 s backs no trial while it hears its candidate, and that has yet to sync its vote, for up to four times as long as its own took.
Within the conditions of the 3 s no vote takes that long, so there a candidate whose disk hangs is replaced as soon as before.

**Cost.** Where disks crawl and the candidate's also hangs, the next election comes that much later.

**Test.** `CrawlingDisks.ACandidateWhoseVoteTakesLongestIsWaitedFor`.
