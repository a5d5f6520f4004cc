# A learner could forget a voter's stay

**How it showed.** An outside tester (a model) saw it by reading. A test of the part confirmed it.

**Cause.** A replica keeps 24 stays, those of voters first. A learner has the founding members, so it took a later voter's old stay for the least important.

**Fix.** A replica without a vote keeps them all, and sends only 24. It costs a few bytes in its vote records.

**Test.** `protocol.Stays.AreAllKeptByALearnerWhoseMembersAreOld`.
