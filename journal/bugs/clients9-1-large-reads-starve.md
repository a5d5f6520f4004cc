# Large reads that shared a client starved

Found by an outside tester (a model), as `clients9-1-large-reads-starve-and-outlive-their-timeout`.

**How it showed.** Of five readers who each asked for page after page of 1.3 MB, three got few or none. On a slow link their calls never timed out.

**Cause.** Each call that a parcel had no room for went to the front of the backlog, so every round reversed their order, and those in the middle were never first. Each round also moved their deadlines.

**Fix.** Calls that are put back have a queue of their own, and keep their order (`channel/backlog.h`).

**Test.** `channel.OneWrite.IsFollowedByLargeReadsThatEachGetTheirTurn`.
