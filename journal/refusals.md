# Knowing that a process has ended

**The problem.** A killed leader cost an election timeout of 250 ms, although its host refuses the very next datagram.

| Option | Verdict |
|---|---|
| A shorter timeout | A busy machine pauses for longer than that |
| A connected socket that knocks at a silent peer | Linux sends each host about six refusals and then one a second, and the statuses would have used those. A live peer would count the knocks as rejected |
| **`IP_RECVERR` on the socket that sends** (66c7f28e) | Chosen. Each error then fails one later send, to whomever, so the outbox tries a failed send once more |

A refusal can be forged, or be late. So it changes one number: the wait for that leader is 1.6 heartbeats instead of the timeout, until its next status.
A leader that is heard cannot be unseated, each voter needs a refusal of its own, and only the first try comes early. No promise rests on that wait.

## Figures

An idle 32-core machine, one group at 400,000 a second on one disk. The leader and a follower are killed at 1.5 s, and started again at 3.5 s. Three runs in turn, all checked, in ms. No call failed in any.

| | cf9dcfab | With refusals and nudges |
|---|---|---|
| The longest silence | 205, 239, 223 | **38, 37, 40** |
| The p99 of that second | 344, 377, 377 | 70, 78, 82 |
| Of the next, with three replicas | 197, 213, 279 | 14, 16, 17 |
| Of the two seconds of the return | 18 to 102 | 35 to 94 |
| Of the later seconds | 15 to 37 | 16 to 26 |

In the simulator the longest wait of any call is about 60 ms with refusals, and 275 without.
With the leader and a follower killed it was 311: a payload that had lost two keepers got one spare, and the second only after 250 ms. Both now step in at once, which gave 62 to 65.

## Not done

**A replica that returns still costs two seconds of over 40 ms.** The slowest calls then waited mostly for the log's sync and the commit. All five shared one disk, which the two were reading, but that cause was not tested.

**Nothing new makes a rebuild yield to the sale,** and none of 5 GB was timed at 400,000 a second. [Rests](catching-up-at-size.md) gained nothing earlier.
That entry found the source's network thread full. So the next try should send one chunk a turn, and only while `Paths::socket_backlog` is short.

## Errors come in bursts

With `IP_RECVERR`, each error that comes back fails the socket's next send, whoever that is for. One more try seemed enough.
But the kernel gives up hundreds of datagrams at once for a host that is off, so the second try can fail too. `DeadMachines.TwoOfFive...` lost two datagrams that way, once, under ASan on a full machine.
The third try now goes through a twin socket, which keeps no errors. Beside three threads that cause errors, 2,000 of 20,000 datagrams were lost before, and none after.

## Details that the manual leaves out

As they stood at 66795804.

- *Ordering.* A host **refuses** datagrams for a process that has ended (ICMP "port unreachable"). A follower then waits 1.6 heartbeats for
  that leader, instead of the election timeout. Refusals can be forged, so they do nothing else, and the leader's next status cancels them.
  Followers time out in turn, so votes seldom split. A candidate asks for votes while it syncs its own, so a vote names the process that
  asked: a power cut may undo the candidate's term.
