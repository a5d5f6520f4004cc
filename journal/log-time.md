# Clocks that were ahead

**Problem.** Log time was the median of the clocks, and never ran backwards. That survives one wrong clock, but all five usually share one source. After a day's error was corrected, log time stood still for a day:
no hold expired, a sale that opened in 12 hours was selling, `status` was content, and a restore kept the wrong time.

| Option | Verdict |
|---|---|
| Limit how fast log time may advance | No. After a day's outage a true jump looks the same, and holds would outlive their deadlines |
| An operator's command to set it back | No. Somebody has to notice first |
| Follow the median back | No. With three replicas heard, two clocks would decide |
| Step back once a majority of all the places is over 5 s behind, to the latest of those clocks | **Chosen.** The leader writes an entry at once, so an idle group follows too |

The 5 s are more than a status is ever late by, so a slow path cannot look like a clock set back. A smaller error is waited out, as before. In `sim.Seeds/Clocks` two corrected clocks change nothing, and
log time is right within 100 ms of the third.

A hold granted during the error has a deadline a day away, so stepping back alone would leave it for a day. The step is therefore a record in each event with live holds, which moves their deadlines back with it: no time
passes in the step. Holds that expired early, and times that were already reported, stay as they are.

The price is that times are no longer ordered, so only positions are. The checker has to be told of each step, since answers do not show every entry.

## Wrong clocks while others are down

**Problem.** The median of those heard let two wrong clocks of five decide while two others were down, and one slow clock in a group of three.

Clocks alone cannot settle it. With three heard, one right and two an hour ahead look exactly like one an hour behind and two right.

| Option | Verdict |
|---|---|
| Take the earliest possible clock | No. No hold expires early, but a closed sale sells |
| Order nothing while those heard disagree | No. One wrong clock and two dead replicas would stop the sale |
| Go by the last entry's time and a monotonic clock | No. It stands still in a suspended machine, and a new leader's last entry may be hours old |
| Each replica reckons on from the last time that a quorum agreed, and the leader takes the clock that is nearest to its own reckoning | **Chosen.** The reckoning only picks a clock, so its drift never enters the log |

A restarted replica takes its reckoning from its peers. If all that are up have restarted together, clocks that are before the log's time are ruled out. If the rest still differ by over 1 s,
nothing can tell which is right, so the leader orders nothing and says why. That is the cost.

Ruling clocks out by the log's time, and trusting a lone reckoning, [were later taken away](bugs/one-clock-decides-the-time.md).

**Two wrong guesses.** The nearest to any reckoning let a suspended machine vouch for itself (sale4-1). The latest reckoning mended that, and let a machine whose clocks both leap do the same (late4-1).
Two suspended machines and one right one look exactly like two right ones and one that has leapt. So reckonings that are over 5 s apart now decide nothing.

## Clocks that step forward

**Problem.** The log said the same for a step forward as for a pause, so the step ended every live hold.

| Option | Verdict |
|---|---|
| Take a long gap after a step back for its return | Tried, and removed. It is a guess, wrong in both directions, and does not move with an event |
| A second, monotonic time in each entry and status | No. It needs an origin that outlives a restart of all, and a place in every checkpoint |
| The leader compares log time with its own monotonic clock | No. A machine that was suspended would revive expired holds, and a new leader would miss the step |
| Every replica compares it with the monotonic clock of each that it hears, and takes the least step | **Chosen.** Statuses carry those clocks already |

A step is two entries, with the times before and after it. The first expires what was due, so an idle log gains nothing by a step either way, and clocks that go to and fro keep no hold alive.
A replica dates a step to its last look at the clocks, and keeps it until the log's time shows that it is logged. So a new leader logs it once.

Steps of 5 s or less count as time. Restarts, suspensions and what cannot be told are [in a later note](bugs/core6-steps-of-the-clocks.md).

That watching was later replaced by [one rule about gaps](holds-stand-still.md).

## Details that the manual leaves out

As they stood at 66795804.

- *2. Operations are linearizable.* Suppose that only three replicas are up and their clocks disagree by over 1 s, or that four are up and
  disagree two against two. They go on from the time on which they last agreed. That takes two replicas: one that has run since then, and
  another that has too, or whose clock agrees with it. Otherwise, or if one's monotonic clock is off too, they cannot tell the time.
- *2. Operations are linearizable.* If their clocks are then under 5 s apart, they go on by the earliest, so the times in their answers may
  be that much early. No hold ends early for it. While the clocks differ on whether a sale is open, its new holds and its availability wait,
  and the client asks again up to a second apart. If the clocks are further apart, the replicas answer nothing, and are not ready, until you
  set the clocks or start another replica. Such requests also wait while a replica that restarted among so few has a clock that is ahead of
  the others', since those may have been frozen. `status` names each of these cases. Two machines that were frozen alike can still sell
  after the close until they hear another, for at most three heartbeats.
- *Ordering.* An entry's time is the median of the replicas' clocks. If those disagree, the leader goes on from the time on which a quorum
  last agreed. From format 5, an entry may also say by how much the right time could be later (`peers/clocks.h`). The service then puts off
  each request that asks whether a sale is open, if that changes within the doubt.
- *Ordering.* The entry that ends a doubt is flagged as `stepped`. A leader that cannot tell the time at all hands over to a follower that
  can.
