# Independent check 26: replace, recover and the settlement

An outside tester (a model), who wrote none of it, followed the runbooks on real processes at 057f64c0, and then tried to sell a seat twice.
**It did so in four ways** that the known issues of that commit did not list. Each needs an operator's slip, and three follow an `--accept-loss`. The runbooks themselves, followed with present files, sold no seat twice.

## What was tried

Each machine had its own address, cluster file, state directory and memory, all on one host. Buyers bought through a gateway and the command line, some tens of purchases a second, and their record was compared with each event's export.

- **Runbooks:** replacing one machine and all five, a reboot with two away, a cold move, a lost majority, set-aside files, and replicas that differ.
- **Seven random runs** with groups of 1, 3 and 5, while two events moved without pause. They made 64 replacements and recoveries, and 18,691 purchases. Commands were killed and repeated, run twice at once, raced against each other and met reboots. Old hosts then booted for stale callers. An eighth run ended at find 9.
- **By hand:** a partition, a rolled-back machine, copied directories, a series and the feed, all groups at once, backups and restores on both sides of a recovery, a following backup, a standby, and data of the real 0.4.0.

Not tried: heavy load, large states, full disks, lost unsynced writes, wrong clocks, and the packaged units.

| Promise | Result |
|---|---|
| No confirmed purchase is lost without `--accept-loss` | Held, but for finds 3 and 4 |
| No seat is sold twice, and each event has one seller | Held, but for finds 1 to 4 |
| No order number comes again | Held, but for finds 3 and 4 |
| Copies never vote, and do not count as fences | Held, but for find 4 |
| The other groups sell throughout | Held, apart from events in mid-move to the stopped group |
| A command can be cut short, repeated, or run twice at once | Held for the data, but see finds 6 and 8 |
| A recovery says what it may lose | Missed: find 6 |

## Finds

Each showed at its first try, unless the row says otherwise.

| | Steps | What happens | Suggested fix |
|---|---|---|---|
| 1 | Group 0 loses the part in which a group was added and got an event. While the settlement waits for that group, a place joins late with an older cluster file, and gets the lead | It settles without that group. Both sell the event for good, and `status` exits with 0 | Record the number of groups in the state that is built |
| 2 | The same loss, but the operator uses the survivor's older file | The same. Handing out the right file later mends nothing | State the limit. Settle again on meeting an open group that was never accepted |
| 3 | After `--accept-loss`, an event moves away, and the new machines die. Four old disks are recovered without the flag while all other groups are down | "Nothing was lost", and two groups sell the event | A group that hears of a loss of its own which its state lacks should settle. Warn if no other group answers |
| 4 | Data and marks are copied with `cp -al`, and the copies are lent | They count as fences. The originals boot, and sell the same seat under the same order number | Doubt a mark that has a second link |
| 5 | After `replace`, the old machines still run, and someone runs plain `recover` with an old file | The healthy group moves back to them without a word, just before the runbook has them wiped | Refuse, unless the places are listed |
| 6 | `recover --accept-loss` is cut short once it has founded, and is repeated | The list of lost events is never printed. If the repeat founds again, it says "Nothing was lost". With `--from`, the time that it gives is after the lost sales | Always print the last settlement's findings |
| 7 | Two groups are recovered with a loss onto new machines | Each waits for the other at its old addresses. The runbook copies the file only once they sell | Copy the file first |
| 8 | Founders restart between the copy and the founding | The command is silent for 60 s before it starts again: 6 of 15 recoveries with random reboots | Start again once no quorum can found |
| 9 | A machine that came in with `--name` lends its files before it has the new cluster file | It takes its predecessor's address, and `recover` advises `--accept-loss` | Ask for the present file in the runbook |

## The manual

- "Sales after T may be lost" leaves out that an event which arrived after T can lose all its sales.
- The runbook, and a fenced machine's own message, have it wiped even if it holds the only record of lost orders.
- Nothing says that a recovery switches the group to format 6, or all groups after a loss, so that there is no way back.
- With two replicas of five left, `status` advises `vouch`, which cannot help.
- The runbooks' commands lack `--config` and `--data`, and do not say how the packaged unit gets `--name`.
- An event that is "listed, but missing" can be created again only in its old group.
- `cli.md` links to a heading of `operations.md` that is gone.
