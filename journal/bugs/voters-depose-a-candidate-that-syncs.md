# Voters depose a candidate whose own vote is still being synced (open)

**Found** by the simulator, on a rare seed of `CrawlingDisks.AFailoverTakesNineSyncsAndTheWinnerStays`.

**How it showed.** With syncs of 0.8 to 1.5 s, a failover took a second election.

**Cause.** A candidate's vote may wait for an earlier write's two syncs, and then needs its own two. A voter's may take one. Voters waited at most 1 s after their own, and then backed another trial.

**Tried, and undone.** A voter whose own vote had taken over 1.5 s backed no trial while its candidate had yet to sync, for up to four times as long.
That mended the script. But an outside tester (a model) then let all disks hang for 10 s in a failover, and brought back all but the candidate's (`disks-1`).
One past hang passed for a crawl, and three sound voters elected nobody for 39 s. That is inside the conditions of the 3 s, and this bug is outside them, so the rule was taken out.

**Left to try.** The same rule, but only if the voter's sync before its vote was slow too, and with a cap.

**Test.** `CrawlingDisks.ACandidateWhoseVoteTakesLongestIsStillDeposed` asserts the miss.
