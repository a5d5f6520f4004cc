# Added seats were a pair across a sold one

An outside tester (a model) found this on real processes: `sale-7`.

**How it showed.** `--only-new` added 4 and 6 to a row that had 5, and a couple bought them.

**Cause.** The importer looked for runs in the file alone.

**Fix.** It now sees the event's seats of the row too. Parting the run on the replicas would have changed a logged rule, and overruled a manifest that states its runs.

**Tests.** `Neighbours.TheEventsOwnSeatsCountToo`.
