# A majority that needs followers far away

**The problem.** The manual allowed paths of 250 ms each way, but every test of that had all five replicas level. [The eighth check](independent-check-8.md) moved only two away
(finding 33). They fall behind at once, since 512 entries fit in a round trip. A failover that then needed them took up to 5.6 s, in the release as well.

`sim.Seeds/FarFollowers` was written first. At 240 ms each way the election alone takes 1.2 to 1.4 s, which leaves three round trips. The trace showed where they went:

| Step | Cost |
|---|---|
| The leader waited an election timeout, then offered the foothold | 0.5 s |
| The follower took it, and asked for the entries after it | 0.5 s |
| Repair began with a round trip of 1 ms. It gave the leader up as deaf after 50 ms, asked the other far follower, and had 64 requests or 128 KiB open | Seconds |
| The new calls' keepers were dead, so the payloads were fetched only after the first commit | 1 s |

The longest silence in seconds, as the median and the worst. Each row adds to the one above.

| Change | Seeds | Power cut of all | They wake as the leader dies | Two die |
|---|---|---|---|---|
| Before (3cb80b7) | 14 | Over 6 | 2.96, 3.67 | 3.73, 5.87 |
| Each replica times its peers every 200 ms. Repair's timeouts, window and choice of source follow | 7 | 3.08, 3.53 | 2.99, 3.01 | 2.35, 5.51 |
| A slowly elected leader offers footholds at once, and their entries with them. A follower takes one 1 s after the last commit, not 1.5 | 14 | 2.35, 3.30 | 2.21, 2.25 | 2.13, 5.51 |
| The entries follow the first three offers | 42 | 2.37, 3.10 | 2.20, 2.26 | 2.08, 2.48 |
| Cores are asked of a far leader first. In an outage every replica is a keeper (74366bf) | 42 | 2.35, 2.55 | | |

The first three rows had twice the delay between the two far followers, by a mistake in the script. That alone explains the 5.51 s: one of them won the election.

**Not built:** a leader that pushes the cores too. It would commit a round trip sooner, but the first answer needs a payload, which comes no sooner. And it would
send a slow link what nobody has asked for.

**A wrong guess.** I thought that one unasked stream would do. A new term makes the follower ask for its chunks again, so they arrive just before the foothold,
and its apply thread is then busy.

On real processes the plan that had taken 5.4 s took 2.42 s, and 2.52 s on separate machines at 200 ms.

**Left.** The margin at 240 ms is half a second. A far follower still cannot keep up with over 512 entries a round trip, so it is always catching up under load.

## Details that the manual leaves out

As they stood at 66795804.

- *Ordering.* A leader steps down if its quorum gets no further, unless any other leader would wait for the same disks. It gives far
  followers that lag, or have just caught up, three more round trips. It hands over if its own disk or link holds the group back, or if it
  is about to stop.
