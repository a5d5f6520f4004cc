# A rush on slow links lowered the answers (partly open)

A known issue, which an outside tester (a model) showed on real processes as `history-known-24-a-rush-on-slow-links-halves-the-answers`.

**How it shows.** With 20 Mbit/s into each replica, 2,000 clients go from 800 calls of 1 KB a second to 6,000. The worst second then has 231 answers, and later ones 1,891. In the simulator the first half second has under half of the later ones.

**Causes.** The first guess, the idle quota of 4 MiB, was wrong: it is cut within 30 ms.

- Each relay could always have 28 KiB under way, and one more body of 56 KiB. From four relays that is 130 ms of these links, and so a flood. Doors kept shutting for as long as the rush lasted.
- A thin client repeats a send that is later than its relay last called usual. That word was from the lull, so half of the first sends came twice.

**Fix.** A relay's bodies and its least credit follow its quota, down to 14 KiB. A client whose word is over 100 ms old probes a send of over 512 bytes, and does not repeat it. Such a send, if it is lost, takes one more round trip.

Answers a second in the simulator, on four seeds, after a lull of 800:

| | First half second | Fifth second |
|---|---|---|
| Before | 960 to 1,130 | 1,660 to 2,140 |
| Smaller bodies (8 KB) | 850 to 1,170 | 2,980 to 3,220 |
| And probes | 1,330 to 1,550 | 2,950 to 3,070 |
| And a relay's use alone as the measure | 1,210 to 1,430 | 2,950 to 3,110 |
| As committed, with a quota that shrinks as clients come, and deeper cuts (three seeds) | 1,380 to 1,590 | 3,050 to 3,300 |

The last two were not kept. Nor was an idle quota of 64 KiB, which gained nothing. Probing small sends too lost 5% where datagrams are the limit, since a probe is answered and a repeat is not. On real processes the worst second rose from 231 answers to 1,150, and later ones from 1,891 to 2,040 and 2,390.

**Still open.** The script wants 70% in the worst second, and gets 48 to 56% in five runs. The last three had 910 to 987 answers in that second, which is more than the lull's 800. The promise of 90% in the first half second cannot be kept: each client sends one call before it hears anything, and the 1,300 that must then wait at the relays take 30% of each link in that time. Clients that have never been answered multicast their first call, which is worse. Calls are also shed for 2 s after the rush, as known issue f reported, since the relays hold a second's work and the limit is 1.5 s by then.

**Test.** `sim.Seeds/Overload.ARushOnSlowLinksRaises*` for the fix. `ARushOnSlowLinksIsExpectedToFail*` assert what is open.
