# A leader whose link alone is narrow keeps the lead

An outside tester (a model) found it. Its script was `disks-3-leader-behind-a-narrow-link-keeps-the-lead`. 0.3.0 has it too. It is still open, and no fix has been tried.

**How it showed.** Five replicas took 3,000 calls of 1 KB a second, and the link into the leader narrowed to 10 Mbit/s. In 3 runs of 4 the leader stayed for 18 s or more, and 40 to 64% of the calls were shed or timed out. The same link into a follower cost no call.

**Likely cause, from reading.** `Fitness` wants three crowded periods in a row, each with 200 bodies. Admission cuts the window for the leader's own queue, and clients then send few and large bodies.

**To try.** Let a period go on until it has its 200 bodies, or judge by bytes. An heir behind an equally narrow link must still stay.

**Test.** `KnownIssues.ALeaderBehindANarrowLinkKeepsTheLead` asserts the miss, which showed on 12 seeds of 12.
