# Calls wait over 3 s when the majority is far away

Known issue 10, from the independent checks. **Open.**

**How it shows.** Two of the three survivors of a power cut are 248 ms away, under 8,000 calls a second. Answers resume after 2.3 to 2.4 s, which keeps the promise.
But the calls of the first second wait 3.1 to 4.6 s at the median, and many time out.

**Where the time goes.** The timeout takes 0.3 s, the pre-vote and the vote 0.5 s each, and the foothold, the first repair and the first commit 1 s. Only then may clients send their 6 MB.
Any loss in those costs a second round trip, so they commit at 3.4 s at best. They come later than that because the far followers fetch 1.25 MB in a round trip, and the window stays small meanwhile.

**Fixed on the way.** Each probe for an answer that waited for copies made one more debt. The leader had 4,887, sent as many answers, and asked for missing copies only every 1.2 s. A body is now owed once.

**Tried, and dropped.** Seeds 1 to 3 with a log of 1 GiB, for the calls of the first second.

| Change | Answered of some 8,100 | Their median wait (s) |
|---|---|---|
| A new leader spaces its entries by the round trip, so that its reply queue lasts (1,962 on seed 1 without) | 2,450, 8,098, 6,317 | 3.4, 3.4, 4.6 |
| Also a pull window that doubles in each round trip | 4,022, 8,098, 7,961 | 4.5, 3.4, 4.3 |
| Instead, one that starts 16 times as large | 7,728, 8,098, 7,976 | 4.4, 3.4, 3.6 |

None comes under 3 s. The larger windows save calls from timing out, but would put seconds of queue before the votes on a slow link, which a replica cannot rule out after a restart.

**Test.** `sim.KnownIssues.WhenTheMajorityIsFar` asserts the miss. `sim.Seeds/ProbedReplier` failed before the fix.
