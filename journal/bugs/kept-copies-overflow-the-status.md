# A leader vanished from `status` while many copies were kept for a backup

An outside tester (a model) found it, with the script `backup-5`.

**How it showed.** 800 events left a group during a backup, and their target went down. The source's next leader answered `status` with "the answer is too large to send", and `hand-over` found no leader.

**Cause.** The status had a sentence for each frozen event. Besides, every replica asked twice a second for each kept copy to go, which filled an idle log with 17,000 requests a second.

**Fix.** There is one sentence for each target, with a count. While a backup keeps copies, a replica asks for only one at a time. It must go on asking, because a dead backup's lease lapses by log time.

**Test.** `MoveScripts.ManyKeptCopiesTakeFewStepsAndOneWarning`.
