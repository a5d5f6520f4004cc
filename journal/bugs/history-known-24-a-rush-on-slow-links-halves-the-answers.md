# A rush on slow links lowers the answers (open)

A known issue, which an outside tester (a model) showed on real processes as `history-known-24-a-rush-on-slow-links-halves-the-answers`.

**How it shows.** With 20 Mbit/s into each replica, 2,000 clients go from 800 calls of 1 KB a second to 6,000. The worst second then has 231 answers, and later ones 1,891. In the simulator the first half second has under half of the later ones.

**Cause** (from reading). While there is no queue, all clients' quotas together may be 4 MiB, so that a rush on fast links is not held back. That is 1.7 s of these links, whose queue holds 0.3 s. The relays multicast it before any smaller grant is heard.

**Fix.** None has been tried, for lack of time. A smaller idle quota while relays are in use is the first thing to try. It would slow the start of a rush on fast links.

**Test.** `sim.KnownIssues/Overload.ARushOnSlowLinksLowersTheAnswers` asserts that the dip is still there.
