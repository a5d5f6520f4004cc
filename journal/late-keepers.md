# Late keepers

## The problem

[Three copies](payload-copies.md) wait for the slowest of three. A replica that lags is rested, and one whose inbound queue
stands [asks for relief](full-network.md). But a machine with slightly slow syncs, or a slow path from one client, is neither. It
keeps three payloads in five, and so sets the tail.

## The options

| Option | Verdict |
|---|---|
| Four keepers | Measured earlier: 22.5 ms against 23.6, for a quarter more bytes |
| A spare steps in sooner | Measured earlier: worse, at 22.5 and 25.6 ms against 21.5, since it adds bytes when the network is slow |
| **The client learns who is late** (23b6980) | Built. A reply that waited over 3 ms for a copy leaves that keeper out of its healthy set, and each client gives fewer payloads to those that do worse than its third best. It adds no bytes, leaves the wire unchanged, and sees a path that is slow for one client alone |

Keepers are judged only against each other, so a network that is slow for all changes nothing. `sim.Crowding` pins it: a follower whose
syncs take 4 ms ends up with under a twentieth of the copies, and the p90 stays within 1 ms of what it was.

## The numbers

**The figures that led to this change were lost** in a shutdown, with those for the longer gap between bodies (1c4d4ec). All that is
remembered is that one run on virtual machines went from a p99 of 28 ms to 16. Its rate and conditions are unknown, and it has not been
reproduced.

So both were measured again: commit 35537f1 against the same with both reverted, in turn, on 25 four-core machines and a quiet
network, with a floor of 500 MB/s. Runs last 15 s. "Median second" is the median of the p99s of each second and group, which
leaves out the slow first seconds that some runs have.

| Load | Build | p50 (ms) | p99 (ms) | Median second (ms) |
|---|---|---|---|---|
| 2,300,000/s, 50 clients | Without | 8.8, 8.7, 9.0 | 19.8, 17.5, 18.8 | 17.4, 16.4, 17.4 |
| | With | 8.9, 9.1, 9.0, 9.0 | 39.4, 19.8, 18.4, 17.7 | 17.4, 18.4, 17.4, 17.4 |
| 2,000,000/s, 150 clients | Without | 13.0, 13.5, 13.4 | 39.6, 40.6, 38.4 | 31.7, 31.7, 31.7 |
| | With | 12.9, 12.4, 12.8 | 43.4, 25.2, 30.3 | 28.7, 24.6, 26.6 |

With 50 clients there is no gain. No machine stood out as slow in that hour, so there was little to avoid. With 150 the pair
gains 3 to 7 ms in the median second. They were reverted together, so the gain cannot be given to either. Neither was compared
on a busy network, which is what they are for.

## Wrong guesses

- **That these changes met the goal.** The day before, 2,000,000/s shed 3 to 7%, and now it has a p99 of 17 ms. But the build without them
  does as well, and the floor had doubled. Half an hour later, on a slower network, the build with them shed 0.5%.
- **That the longer gap would cut the number of bodies much.** With 150 clients a group got 31,500 to 34,600 a second with it, and
  33,500 to 34,400 without.
- **That nothing else depended on who keeps.** A leader hands over when clients spare it, and they now also spared one whose syncs trailed. Each of three
  minutes on one machine had an election with no fault. The leader must now see a queue as well (106b648), and three more minutes had none.
