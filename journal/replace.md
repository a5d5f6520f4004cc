# Moving replicas with `replace`, and finding them afterwards

`replace` used to take the old machine's vote first. The group then had a vote fewer for as long as the new machine took to copy the state, which can be minutes.
It knew a repeat by the address, so it could report success and do nothing (known issue 70). A gateway that was quiet while all five machines moved lost the group, in silence.

## The successor only reads

[The first design](recover.md) logged the successor in the members, and had the leader stream entries to it. What was built (db0f2ff8) logs nothing until the successor has caught up.
The command renews a lease of 3 s with each replica, and the successor fetches committed entries as any laggard does. Then the old two steps follow: empty the place, and fill it.

| | Logged successor | Lease |
|---|---|---|
| Safety | Witnesses, stays, keepers and fences each need an argument about a sixth process | The old argument holds: the successor sends nothing that counts |
| Format 5 | Needs a second way, or a dead machine blocks the switch | The same code |
| Seven names of 100 bytes | An eighth does not fit the smallest datagram | No change |
| Cut short | A leader finishes at some later time | Nothing has changed, and the repeat keeps what was copied |
| The place is vacant for | About two commits | A few more: the successor must first join the leader's stream |

The successor does not know that it is one. Its tutors tell it from the old machine by its incarnation, and keep it in one more slot of the roster.
Whether it has caught up is the command's decision (`succession/replacer.cpp`), so the simulator runs that too. The leader only checks that the place is as the command saw it, and that it hears a quorum and the successor.

Copied files do not shorten the catching up. Without their mark they are set aside. With it they have the voter's incarnation, and the command refuses them.

## All five at 200,000 requests a second

`scripts/bench-restarts 200000 --replace --seconds 40 --after 3 --set max_datagram_bytes=1472`, at 349308c0. All ten replicas and the load shared one otherwise idle machine with 32 cores and one disk.
The old five were killed as soon as the command ended. Each run made 8,000,268 calls, and checked every answer.

| Run | Failed calls | All five took | Place vacant | Longest pause | p99 | Worst second's p99 |
|---|---|---|---|---|---|---|
| 1 | 0 | 8.3 s | 7 to 53 ms | 57 ms | 125 ms | 188 ms |
| 2 | 0 | 10.8 s | 33 to 90 ms | 447 ms | 1,696 ms | 1,966 ms |
| 3 | 0 | 6.2 s | 34 to 42 ms | 7 ms | 7.9 ms | 15 ms |

Runs 1 and 2 were slow before the first replacement began, and the benchmark called run 2 void. The five new processes were then still touching 9 GB of memory on the same machine, which is the likely cause, but no run took it away.

## A group of one

It cannot empty its only place. But it has nobody to disagree with either, so the voter names its successor in one entry and stops leading.
Two voters would take a successor that has the entry while the old machine has lost it. So the entry counts as committed once the old machine has synced it, and a successor fetches only committed entries.
The old machine offers it for as long as it runs, or a command that was cut short there would leave the group without a voter.

Wrong guess: that the old machine could tell by its name that it had been succeeded. A machine that returns to an earlier name thinks so too, and the machine before the last took the last one for its pupil.
Listing the old incarnation among the names that the place has left mended that, but halved the number of moves that an old cluster file survives. Now a tutor is only followed if it is not behind.

## The gap stays (known issue 86)

Between the two entries the place is vacant. If two other replicas fail just then, the group stops until one returns. It lasted 7 to 90 ms above, and a script asserts that it is under 100 ms.
Two ways to close it were thought through, and neither was built:

- **Let the old and the new machine count together** for the place. That keeps commits going, but not elections: either may have the longest log, so both must be able to lead, and a leader is known only by its place.
- **Let the old quorum commit the entry that empties the place.** That is safe, since every old quorum then meets one that has it. It helps only if the leader survives, and the old machine must stay in the roster beside the new one.

## Whereabouts

Replicas gossip the committed members of every group, and answer any client with those that are newer than it has. The question is the `MembersAsk` that 0.4.0 already answers, so `/readyz` works during an upgrade.

- **Push as well as pull.** Five replacements can take under 4 s. A group that only asked could find all the addresses that it knows dead.
- **Names stay relative** to a host's file, as before. Hosts may have different names for one machine, and a later edit of the file must win.
- **A client asks little.** Asking every replica during an outage would be 2.5 million datagrams a second from 5,000 clients and 20 groups. It asks its group and two others, ever more seldom.
- **The saved file is in the state directory,** since the cluster file's folder is often read-only. Each key has its own, so that a web host cannot mislead a replica.
- **`/readyz` stays 200 while any group answers.** Otherwise one group's outage would take every gateway out of its load balancer, and stop the other groups' sales.

A lone group's client that was stopped throughout the move still cannot find it once all the old machines are off. It needs the new cluster file.
So does one that has heard of a first recovery, if the machines that a second one fenced have restarted since: they then hear only generation 0.

A test passed 20 times although fenced machines gave out no names, because all its machines shared one state directory. It failed once they ran slowly, and now each has its own.

## What the simulator showed

One more byte in every status made `Overload.ARushOnSlowLinks...` miss its limit. The successor's mark moved to the header, where it takes no room while it is zero, so ordinary datagrams are as they were.

1,700 seeds passed: 500 plain, 700 with rollbacks, 300 with an upgrade and 200 with slow snapshots. Seed 44 had failed through the harness, which gave restarted clients the new name while the old machine still led.

## Details that the manual leaves out

As they stood at 66795804.

- *Members.* Changes go one at a time, after the term's no-op has committed, and only while the leader has a quorum without that member. For
  `replace`, it must hear that quorum after the request. A replica on probation does not count towards that quorum, since the change could
  take away one of its witnesses.
- *Members.* A **stray** is a process that speaks for a place from another address than the one that the receiver sends to, such as a
  replaced machine. It gets no testimony, and its stays and receipts are ignored, so it can neither begin a term nor take away a proof.
- *Replacing a machine.* It has the replicas **tutor** the new machine, for 3 s at a time (`peers/guest.cpp`). They send it their statuses,
  keep entries for it, and let it fetch what is committed. It counts in nothing, and nothing is logged. The leader tutors one machine at a
  time, which keeps two operators apart. Once that has synced and applied a recent commit, it names the old and the new incarnation to the
  leader. The leader empties the place and records the new name, unless the place has changed meanwhile. If the place is its own, it first
  hands over. The new machine is now an ordinary learner, and gets the vote a few commits later. Only for that time does the group have a
  vote fewer.
- *Replacing a machine.* In a group of one, the voter names its successor in a single entry, and stops leading. It lets the successor fetch
  that entry only once it is synced, and offers it for as long as it runs.
- *Finding a group.* From format 6, a group's **whereabouts** are its generation and its committed members, with the name that each place
  has moved to and the last eight that it has left. A host uses its own cluster file's name for a place unless that is among those.
- *Finding a group (who; asks).* A replica: One of another group twice a second, and tells it its own. Its own group too while it hears no
  leader, so a replaced machine can point the way. A client: One replica every 5 s. If a group shows no leader for 200 ms, it asks that
  group and two others. A gateway: Every replica each second.
