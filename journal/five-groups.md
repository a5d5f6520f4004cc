# Five groups on separate machines

**The question.** One machine of 32 cores carries one group, so it cannot show whether five groups answer 2,000,000 a second for ten minutes.
Does the new pace end the elections and the void runs that 620845a had at that rate, and where do the slowest 1% then wait?
That takes 25 machines of 8 cores, and one small machine for each of the 50 clients, since each sends 140 MB/s.

## The set

It was the worst so far. Under load the hosts took 10 to 50% of all processor time from over half of the replicas' machines.
The floor only sends, syncs and acknowledges. At 160 MB/s for each group it had a p50 of 4 ms and a p99 of 9 to 17. At 320 MB/s one group lost a fifth of its copies, and the best one's senders had p99s of 10 to 50 ms.
So this set cannot show 20 ms at any useful rate, and we gave it back without the run of ten minutes.

## The runs

Each is one run of 20 s with `replace_at_sold = 0.5`, in this order. Clients had 3 cores. All were valid, and passed their check.

| Build | Offered | Answered | p50, p99 (ms) | Elections | Moves |
|---|---|---|---|---|---|
| 397ab34 | 2,000,000 | 1,531,000 | 87, shed | 4 | 23 |
| 397ab34 | 1,000,000 | 980,000 | 22, shed | 0 | 5 |
| 620845a | 2,000,000 | 1,816,000 | 35, shed | 5 | 3 |
| 397ab34, `bodies_per_s` 4,000, `entry_gap_us` 700 | 2,000,000 | 1,788,000 | 66, shed | 0 | 28 |
| 620845a | 1,000,000 | 995,000 | 20, 143 | 4 | 18 |
| 397ab34, each process kept to three cores | 1,000,000 | All | 19, 52 | 0 | 7 |
| 397ab34 | 1,000,000 | 935,000 | 23, shed | 1 | 24 |

**With default settings the new build did worse than 620845a at both rates.** The hosts' load moved between runs, so the size of that is unsure.

- **Who leads seems to matter most.** Group 3 had one sound machine. In the only run that shed nothing, that one had won the first election by chance. We first credited the three cores, and the two causes were not separated.
- **The lead went to the wrong machine.** 620845a handed it to the sound one. 397ab34 kept it in one run, and in another gave it to the worst, since it chose by the length of the logs.
- **A slower pace may suit such machines,** where each wake-up waits for the host.
- **The balancer moved up to 28 events in 20 s,** and the busiest group still had 1.03 to 1.24 times the mean.
- **No generator fell behind,** not even 620845a's, with a machine for each client.

## Was it the pace?

One group answered that: 5 machines of 8 cores and 12 of 3, with a scratch build that switched between candidates every 3 s.
The hosts took a tenth to a quarter of the time from two or three replicas, and which ones changed from minute to minute. Each figure is from 9 to 16 seconds of one run, and some runs were void.

| Candidate | p50 at 330,000 (ms) | Answered of 450,000 | Of 580,000 |
|---|---|---|---|
| As it is | 20.0 | 389,000 | 537,000 |
| Entries half a commit apart, up to 4.5 ms | 21.5 | 425,000 | 535,000 |
| A third fewer bodies | 21.0 | | |
| No early spares | 18.4 | 377,000 | |
| All three | 18.9 | 371,000 | |

**It was not.** No candidate gained twice, and none was kept. In the run at 450,000 the leader lost 21% of its time to the host, and kept the lead. 620845a began under such a leader too, handed over within 7 s, and answered 443,000.

## Choosing the leader

The new rule had looked only for a standing queue, which is the least wait in 10 ms. A machine that stalls has none. A trace at 400,000 a second showed what it does have:

| The host takes | The least wait (ms) | The mean wait of its peers' statuses |
|---|---|---|
| Up to 2% | 0.1 to 0.4 | 1.2 to 1.7 |
| 13% | 0.3 to 0.4 | 1.7 to 2.1 |
| 26% | 0.3 to 1.2 | 2.2 to 3.2 |

So each replica now reports that mean, in the field where 0.2.0 sends its strain. Under load, a leader hands over if its own is half as long again as that of a follower which keeps as much.
In three runs at 420,000, it left a stalling leader once, kept a sound one once, and once left a leader whose host took under 2% later in the run. They answered 414,000, all and all, with a p50 of 21, 16 and 15 ms.
Two longer runs had two hand-overs each, and one of those left the soundest machine, which had taken in the most. A follower with half of the leader's room qualified then, and now needs as large a share.

| Which follower, with one roomy link and three narrow ones in the simulator | It chose the roomy one |
|---|---|
| The one with the longest log | 3 times of 8 |
| The one whose queue is most often far shorter than the leader's | 7 of 8, and 5 of 6 |
| The same, weighted by its room | 2 of 6 |
| **Among those, the one with the shortest mean wait** | 10 of 10 |

The simulator's pauses stop a replica but not its link, so they show far less than real stalls: a fifth of the time gives 1.3 times the wait. Its test takes half of the time.

## Five groups again

**The question.** With the lead on sound machines and a calmer balancer, what do five groups answer, for ten minutes and through gateways? The set is as large as before.

It was a little better than the first. The hosts took 8 to 14% of the replicas' time on average, and up to 44% from one. Before and after, the floor at 240 MB/s had a p99 of 9 to 27 ms by group, and at 320 it lost copies.

### The leader's link overflowed

Offered 2,000,000 a second, this build again answered less than 620845a, and its slowest 1% waited over half a second for an entry. Clients sent 4% of their bodies again, against 0.03 to 0.15%.
That share was a far sharper sign than the rate, which moves by 5% between runs. 620845a's clients showed it too against the new replicas, so the cause lay in the replica.
A scratch build then took back one change after another. Each row has runs of 15 to 72 s, all checked.

| Build | Answered (thousands) | Sent again | Purchases' p99 (ms) |
|---|---|---|---|
| 620845a | 1,981; 1,823; 1,846 | 0.03 to 0.15% | 174 to 330 |
| With the new hand-over | 1,612; 1,691; 1,708 | 3.9 to 4.7% | 575 to 645 |
| With the old doors, queues, patience, spares, windows and pace, and no rations | 1,713 | 0.9% | 360 |
| Shares that also follow the mean wait, in four forms | 1,671 to 1,815 | 1.2 to 3.1% | 314 to 386 |
| The leader's share held below its followers' mean, with no early spares and five mixes of the rest | 1,624 to 1,845 | 0.04 to 0.28% | 199 to 246 |
| **That share, and no early spares in a full group** | 1,713 | 0.11% | 197 |

The new shares had dropped 620845a's rule that the leader keeps less than its followers' mean. A leader never trails, so it kept nearly a whole share while its followers were relieved, and its link dropped bodies without showing a queue.
The rule is back. It was not timed apart from the spares on these machines, but every row with it lost the long tail, and no row without it did.

**Past the capacity this build still answers about 8% less than 620845a, and we did not find why.** The old shares were more uneven, and the old balancer went on moving events while all groups shed. Either may suit such machines.

### Where it stands

The build is 325b8e0 but for a change to gateways. All runs passed their check.

| Offered | Seconds | Shed | p50, p99 (ms) | Hand-overs |
|---|---|---|---|---|
| 1,000,000 | 20 | 0.002% | 12.8, 33 | 3 |
| The same for 620845a | 20 | None | 14.7, 35 | 1 |
| The same with five copies | 15 | 0.08% | 13.2, 53 | 2 |
| 1,500,000, which is 1.25 times the floor | 600 | 0.10% | 14.4, 73 | 76 |
| | 60; 60 | 0.49%; 0.08% | 16.2, 158; 16.3, 103 | 8; 8 |
| 2,000,000 | 20 | 14% | 67, shed | 2 |
| The same in batches, through 50 gateways that shared the clients' machines. Void | 20 | 16% | 65, shed | 2 |

The ten minutes checked 900 million answers, and at least 71% of each minute's requests changed state. A group's usual second had a p99 of 33 ms, and two in a thousand were within 20. The gateways used 29 cores.

**The lead moves too often.** The hosts' load wanders, and a group followed it every 40 s. That costs little: the median p99 was 35 ms two seconds before a hand-over, 37 in its second, and 31 two seconds after.
But at this rate it also gains little, and the goal is no election at all. Handing over for stalls only while the group is full is the next thing to try.

Twenty groups were not run, since five miss their goal on such a set. The new benchmark did not complete a run across machines against 620845a's replicas, and we did not find out why. [Four runs on loopback](open-bugs.md#bench-against-020) all ended.

### Wrong guesses

- **That switching candidates every 4 s would tell them apart.** A backlog outlasts its cause, so all six looked alike.
- **That the hand-over was the whole difference.** It explained one group's runs, and five groups were still worse with it.

## Was it the leader's ease?

**The question.** 620845a let a leader that was quicker than its followers keep up to everything, which spares each of them a fifth of its bytes. This build puts the lead on the soundest machine, and then gives it the least.
Is that the missing 8%? One machine cannot say, since its replicas share one host and have no links to fill. One group can: 5 machines of 8 cores and 16 of 3, offered more than it carries.

**It was most of it.** The host took under 1% of one replica's time, and 1 to 14% from each of the others. The candidates are in 3370028, and took turns in runs of 12 s. All runs below were valid and passed their check.

| Build | Thousands answered of 560,000 | p99 at 380,000 (ms) |
|---|---|---|
| 620845a | 453, 486, 495, 544 | 53, 67, 55 |
| No ease | 382, 382, 363, 403 | 50, 52, 46 |
| Ease, from the mean waits | 389, 401, 521, 532, and later 529, 499, 454 | 75, 125, 184 |
| That, and 620845a's absolute limit on trailing | 468, 453, 520, 536 | |
| Ease for followers too | Later 443, 547, 524 | 49, shed, shed |

Ease adds a fifth to a full group's rate, and lengthens the tail of one with room, probably because every request waits behind the leader's payloads. So **the leader now helps only for 10 s after the group has shed.**
The absolute limit may gain more, but only two of its four runs say so, and [it made the shares uneven](one-pace.md).

The hosts got much busier before that rule was timed, so that even 400,000 was an overload. In six runs each, it answered 320,000 on average (247 to 487), against 292,000 without it (233 to 348) and 620845a's 311,000 (221 to 374). That alone would prove nothing.

The mistake was to delete the ease, and the test that pinned it, without an overload on machines of unequal speed.

## Five groups with the leader's help

**The question.** Offered 2,000,000 a second, do five groups now answer as much as 620845a? The last runs of one group were too noisy to say, and had no balancer. The set is as large as before, for three short runs of each in turn.

**Nearly: 1,839,000 against 1,901,000, over six runs each.** The floor had a p99 of 6 to 15 ms at 240 MB/s, and at 320 three groups lost copies. One or two groups had very weak machines, and did most of the shedding.
Each run took 15 s and passed its check. In those with a star a generator fell behind. The first candidate is in the commit above, and the others in ee389da.

| Build | Thousands answered | p50 (ms) |
|---|---|---|
| 620845a | 1,855*, 1,884, 1,919*, 1,924*, 1,964*, 1,859 | 24 to 39 |
| **With the leader's help** | 1,736, 1,849*, 1,819*, 1,920, 1,935*, 1,772* | 30 to 52 |
| Ease at all times, and the absolute limit | 1,821*, 1,959* | 44, 30 |
| No early spares | 1,945, 1,927 | 28, 31 |
| That, and the absolute limit | 1,928*, 1,821* | 32, 56 |
| A quarter of the spares' budget | 1,833*, 1,811 | 37, 57 |

No candidate was kept. The runs without early spares lay beside the two best runs with them.
One lead is left. In groups that shed nothing, a replica sent about 25 MB/s where 620845a's sent 10 to 15, and the group took in up to 8% more. Much of that is spares' fetches, whose budget has doubled.
