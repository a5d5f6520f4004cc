# `vouch` means only that a machine rebooted

**Problem.** `vouch` had six meanings: a reboot, a copy, a move back, a move called off, the history that stands after a divergence, and a founder that need not wait.
All but the first asked an offline tool to guess which copy of a directory is the replica. Two rounds of rules went into that guess: `vacate`, [lines of stays](lines-of-stays.md), deeds, claims, move records and idle notes.
Nine known issues were left, and [a call-off let two groups sell one event](bugs/call-off-lets-two-groups-sell-one-event.md).

**The rule.** Copied files never vote. [`replace` and `recover`](recover.md) take over the other meanings, except the founder's, which is dropped: all founders start once.
A vouch is a message to a running replica, and names its run. `Probation::vouch` takes it if

1. the replica's own members give it a vote, which a copy never has, since it has rejoined;
2. it says that it waits for witnesses, and its new stay is on its disk;
3. no peer has shown its disk to be old since it last caught up. `DATA/lack` carries that through restarts.

The replica then has an ordinary proof. If the word is true, that is the state that a restart without a reboot would have left, so every argument for proofs applies unchanged.
If it is false, the machine is one that was rolled back with its memory, and a receipt or a later stay still exposes it. A vouch used to overrule receipts, for the sake of `--accept-loss`.

## Options

| Option | Verdict |
|---|---|
| Keep `vouch` offline, and only delete its flags | No. It must then ask the peers what the replica knows anyway, and write into the replica's `/dev/shm`, which no tool can tell from its own container's. The simulator could not run it |
| Refuse while the replica hears of a leader, as before | Built, and wrong. With two of five down, a leader counts the waiting replica as in touch, so it leads for good and commits nothing. The simulator showed that at the first run. The old tool only got past it because the replica was stopped. A true word is safe beside any leader |
| Keep a proof of its own kind for a vouch | No. Its only use was to overrule peers |
| Delete lines altogether | No. Old hosts that 0.4.0 left without `vacate` would outbid their successors, and [witness for each other](bugs/old-copies-witness-for-each-other.md) again. `compat/wire/lines.h` reads them: such a host rejoins as soon as it hears of a later line. They can go once no directory from before format 6 may vote |
| Finish 0.4.0's half-done moves | No. That is the code that goes. A start refuses such a directory before it opens the state, at the price of a second read of the log until the switch |

## What else went

- **The notes `log-end` and `.idle`.** They helped to judge copies. A copy now always needs `--accept-loss`, so nothing reads them, and each sync saves a write or two.
- **Excuses for peers of 0.3.0,** which are ignored anyway.

A log that was written under another mark used to count as moved, and now rejoins. That exposed a false alarm which the old rule had hidden: after a kill, a change of `--marks` gave the mark a new name, and the replica's own last write then looked foreign.
The mark now moves to the end of the log as it changes folders.

## What it costs

A majority that has only lost its marks needs `recover --accept-loss`, though it loses nothing: numbers leap, and the other groups must run. So do disks that are carried to other hosts without their marks.

## Sizes

| | Before | After |
|---|---|---|
| Source, in ad5c51d4 | | 1,421 lines fewer: 1,847 gone, and 426 new |
| `operations.md` | 2,127 words | About 1,470, with `recover` |
| That, with `hosts.md`, `upgrading.md` and `containers.md` | 4,506 words | About 3,810 |
| The whole manual, by this change | | 1,840 words fewer |

`replace`, `recover` and the settlement add more lines than went here, so the source as a whole has grown. They also do what no command did: a move under load, and the recovery of one group.

## What the retold tests found

With the new commands, the third case of the old known issue 75 still sold a seat twice. Group 0 lost the part in which a group was added and took an event, and its hosts' cluster files lacked that group. So the settler never asked it, although the operator's file listed it.
`recover --accept-loss` now refuses while a new place's file lists fewer groups than the operator's.

## The fault on XFS

A segment keeps some blocks past its end, so that a copy over it shows. If the file had such blocks already, the replica took them for its own. On XFS they can be a guess of the file system's, which it frees after five minutes, and all replicas then exited.
The replica now asks once for each file. On a real XFS, with the freeing forced, 0.4.0 lost three replicas of three within 6 s, and this release none.

## Details that the manual leaves out

As they stood at 66795804.

- *After a reboot.* That takes four replicas of five, or all of three. A rejoining replica does not count. The first start after an upgrade
  or a restore can wait in the same way.
- *After a reboot.* It lasts until the next reboot. A replica refuses it if it has no vote, or if a peer has shown its disk to be old.
  Recover the group then.
- *Probation.* A `vouch` gives it the proof at once. The replica takes that only while it says that it waits for witnesses, and never after
  a peer has overturned its proof, which it remembers until it has caught up.
