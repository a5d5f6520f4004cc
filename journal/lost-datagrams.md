# What one lost datagram costs

**The problem.** The benchmark lost only what clients sent. Once it could lose on every link (cf9dcfab), 2% took the p99 at 300,000 a second from about 14 ms to 52.
An answer was sent once, and the first probe waited 35 ms and two usual waits. The stages blamed the keeper for that, so there is now a stage `resend`. It had 48 of the slowest calls' 58 ms.

## Two rules (590ab928)

1. **Whoever waits asks as soon as the wait is longer than measured,** which is its mean and three mean deviations. A client *nudges* about an answer, and a replica asks the next peer for a repair. A leader follows its last append with a heartbeat after a round trip.
2. **What is asked again goes by another path.** A nudge goes to the next replica. A relay that leaves one unanswered is passed over until it is heard again.

A status already made good the loss of the one before, except for its list of synced payloads. That list is now told three times.
The repeat of a relayed send, with its own budget and its rule about fresh word, became a case of the nudge. The slow probes stay, for outages.

Every third answer pays for a nudge, and savings fade in 250 ms. So a group that is late for everybody gets few.

| Option for a lost answer | Why not |
|---|---|
| Send each answer twice | Thin clients would cost a datagram more for each call, and a burst takes both |
| Number the datagrams from each replica to each client | A replier answers a client's every fifth body, so the gap shows late |
| Ask when a later body is answered first | Repliers differ by as much as waits do, so it needs the same margin as a timer, and a timer for the last body too |
| Let a relay acknowledge each send | Half as many datagrams again, where datagrams are the limit |

## Real processes

One group of an idle 32-core machine, `onsale.toml` at 300,000 a second for 5 s, 48 clients, 1,472-byte datagrams. Three runs in turn, all checked. Times are in ms.
"Before" is cf9dcfab, which has 39c81843's protocol. "After" is an early form of 590ab928, without the fading of savings, and neither has the new pace.

| Loss | Before: p99 | After: p99 | After: the seconds after the first | Target |
|---|---|---|---|---|
| 1% from clients | 13.9, 19.6, 18.0 | 15.5, 14.5, 19.3 | 12 to 20 | |
| 2% on every link | 52.5, 52.2, 53.8 | **14.0, 18.5, 19.4** | 13 to 21 | 15 |
| 5% on every link | 71.4, 69.1, 71.2 | **24.9, 25.2, 27.3** | 15 to 30 | 25 |
| 3% in bursts of 24, from 2,000 clients | Shed 13 to 17%, two runs void | Shed 10 to 23% | | 25 |

So 2% on every link now costs the p99 nothing that these runs can show. Each target was met in one run of three. The first second, with 18 to 35 ms, decides the rest, [as it does without loss](pace-and-wait.md#the-wait-in-the-client).
Nudges went with 1 to 2.5% of the bodies when no answer was lost, 4% at 2%, and 10% at 5%. A replica's processor time did not rise.

**2,000 clients miss their target, and loss is not why.** Each call is a datagram to a relay and one back, and the group answered about 250,000 of those a second. No lower rate was timed.
In the simulator, 200 relayed clients have a p99 of 17.8 ms without loss, and 18.1 with 3% in bursts of 24.

## In the simulator

`OneLoss.*` drops each datagram of a call in turn, with no later traffic to show the loss. A round trip takes 3 ms, and a call 7.5.

| Lost | The most that it cost, in round trips |
|---|---|
| A piece of a body | 1.4, or 2.7 if it was all that the leader was sent |
| An append | 2.4 |
| A status, which is the acknowledgement and the word of a commit | 1.4 |
| An answer, with its grant | 1.5, or 2.2 for the last of several pieces |
| A send to a relay, or its answer | 4.6: one more call, and under two round trips |

With such paths and loss on every link, the p99 rose from 9 ms to 24 at 2%, and to 35 at 5%, while a repair still timed out after two round trips and 2 ms.
Timing out by the peer's measured round trip gave 19, and 29 to 33. What is left is that a log takes entries in order, so every call waits for the worst loss before it.

## A body that is only late

Peers' messages have their own socket, so an entry overtakes its bodies at a replica that is behind. The wait before a fetch adapted by a sixteenth at a time.
Now the socket's present backlog is added to it. In `IsNotSuspectedOfBodiesThatWaitInAFullSocket` nothing is fetched. What this gains by itself was not measured.

## What went wrong

- **A nudge for every thin client cost a third of a rush's answers.** 2,000 clients spent their savings at once, and each question drew a reply: 7,700 answers a second, of 12,000. So savings fade, and a client without any sends a small request again instead of asking.
- **On a path of 240 ms that copy came after the answer had left,** and 11% of the requests were ordered twice. So it is only for short paths.
- **Nudges and probes shared one turn among the replicas.** With two dead, seed 20 sent every nudge to one and every probe to the other, for ever.
- **A replica that repeated half an answer put off the next probe.** That was old, and showed when the timing changed.
- **The tenth stage lengthened an array in the middle of a replica's report,** so that 0.4.0 misread it.

## Left

- A second parcel, with answers from the disk, still waits for a probe if it is lost.
- A body that is lost for all five at once takes about five round trips.
- A relay keeps no answers. If it did, a lost one would cost what a direct client's does.

## Details that the manual leaves out

As they stood at 66795804.

- *Repair.* Otherwise a replica learns of a loss from a gap in a sender's numbers or from an entry, and the leader also from a follower's
  offer of a body that nobody has ordered. It asks followers for the missing bytes first, to spare the leader, then the leader, and then the
  client. Bodies that block the log go first. It asks the next peer once an answer is later than nearly all of that peer's round trips. It
  fetches nothing that may still be in its own socket, or in a queue on its link.
- *Repair.* A follower learns of a lost append from the next one, or from a heartbeat that follows the last after a round trip. Each status
  makes good the loss of the two before it.
- *Replies (problem; remedy).* An answer is later than nearly all lately were: The client sends a **nudge**, a small question, to one
  replica. That answers, or asks for what it lacks. Up to three more follow, to others. Every third answer pays for one, so they cannot feed
  an overload (`channel/nudges.h`). The client still gets no answer, after about 50 ms: It **probes** the replicas in turn, with the same
  question about all its late bodies. Probes keep coming for one replier's bodies: It may reach no client, so the leader rests it.
- *Relays.* While the group sheds nothing, one unanswered nudge is enough to use another relay until the first is heard again. So a burst of
  loss delays only its first few calls.
