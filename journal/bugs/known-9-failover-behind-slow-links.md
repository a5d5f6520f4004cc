# A failover behind slow links can take over 3 s

Known issue 9, from the independent checks. **Open.**

**How it shows.** `FullQueues.OnABusyMachineTwoBehindTheWorst` missed on 3 of 97 seeds in this round: 3.06 s, 3.25 s, and over 4 s.
With clients that hear the group 450 ms late, four of four seeds miss, at 3.4 to 3.6 s.

**Cause.** Votes share a link with bodies. At twelve times the link's rate, each millisecond until clients stop queues twelve, so 250 ms of
delay use up the 3 s before the election begins. The queue is in the network, where a replica cannot drop or pass it.

**Tried.** Six ways to stage it, to look for a step that is slower than it need be. When clients heard in time, all resumed within 1.8 s, also after a power cut of all.
No change to the product was tried. Only a window below what the link carries in 2 s bounds the queue, and the link's rate is not known until it has narrowed.

**Test.** `sim.KnownIssues.ClientsThatHearLate`, which asserts the miss.
