# What 0.2.0 promises less than d131133

A model, which wrote none of the code, compared each promise of d131133's manual with today's. The labels are those of the list that was made of them.

## Weaker, to pay for a fix

| Promise | Now | Pays for |
|---|---|---|
| Any three of five go on, also after a power cut, and an intact log keeps its vote (B20, C2, C10, C19) | After a reboot, an upgrade or in a new container a replica needs three others, or `vouch`. A group of three needs all | [One rolled-back machine loses no sale](proof-in-memory.md) |
| A peer's hung disk holds a start up for about 2 s (C21) | Without a proof there is no limit. Peers with hung or new disks are no witnesses | The same |
| One wrong clock never stops time (C5) | A bare majority that has restarted, with clocks over 1 s apart, orders nothing | [A minority of wrong clocks decides nothing](log-time.md) |
| A hold ends at its deadline (I8) | Deadlines move with a step forward. A hypervisor's freeze of a majority can pass for one, and holds then live too long | [A step of the clocks expires no hold](bugs/core6-steps-of-the-clocks.md) |
| A group stops only if a committed entry differs (C25) | It also stops for a lost entry that may never have been answered | [Fewer silent losses](bugs/known-2-a-lost-tail-was-silent.md) |
| Set-aside files go once the replica is ready (C18, O20) | They stay, with their payloads, if they hold what the group lacks | operator-2: they were a sale's last copies |
| `vouch` brings back a majority's files, and a new group begins once all are started (O2, O9) | It refuses damage, two copies, and a log that may be short unless `--accept-loss`. Its word ends at a reboot. Founders wait while a peer is rejoining | operator-2, operator-4, core2-2, core2-3, core2-11 |
| The excess of a rush is told within 100 ms (C26, L5) | Later, also after a client's own outage, a step in the paths' length, or the loss of a near replica. Thin clients wait longer beside a gateway | history-known-a, sale2-8, known d |
| Every callback runs exactly once (L7) | At a close, calls that callbacks add over 100 deep, or past 65,536, are dropped | sale2-1: the close never ended |
| A call ends at its timeout (L4, L12, G15) | An answer that is arriving is waited for | history-3, clients-12 |
| A call for an unknown group is rejected at once (L3) | That takes group 0's word, and times out without it | clients-5, backup6-4 |
| A refusal is `not_done`, and a retry settles `unknown` (G5, L1) | A refused keyed spreadsheet, and some `id_reused`, are `unknown`. No retry settles those | clients-2, operator-3, sale4-2, sale4-3 |
| Every refusal is stored under its ID (C7) | `forbidden` is not | [A sale key under an operator's ID](bugs/sale-key-under-an-operators-id.md) |
| A keyed `mismatch` says why (G5) | It has no `detail` | clients-3 |
| Reads and unkeyed writes work under a reused name (I31) | Refunds, erasures and reads with a cursor need the ID | sale2-2 |
| A rename needs only group 0 (I25) | It needs the event's group too, and a key of its own | clients-2 |
| `force` with a `seen` of 0 skips the export's checks (I17) | Only with no `seen` | [archive-with-seen-0](bugs/archive-with-seen-0.md) |
| The feed has only the listed changes (I20) | It has `returned`, and an `unblocked` before a channel's standing hold | sale-6; steps of the clocks |
| Orders are numbered from 1 (I12, O17) | Not for an event that is created in a restored cluster. Revisions leap too | operator3-1, operator3-2 |
| Labels are opaque, and the listed files load (F3, F9, I27) | Look-alike labels and files with two readings are refused, and so are some sound files that look the same: GBK with only `1楼`, or a new row `Ž` beside `Ä` | sale-1 to sale-9, sale2-3 to sale2-5, and their neighbours |
| A down group adds a second to a creation (M9) | 5 s, if the creation names it | [Known b](bugs/known-b-slow-group-is-refused-as-closed.md) |
| A retired group answers until it is stopped (M8) | It is down from the command's end, to hosts with the older file | [Its payloads are deleted](bugs/retired-replica-keeps-its-files.md) |
| The balancer evens out any busy cluster (M11) | Not a restored group before its first write | backup2-3, backup2-8 |
| `add-group`, `replace`, `group retire` and `backup` go by the host's file (O7, O8, O13) | They refuse one that lacks a group, and all but `replace` need group 0. A backup fails if its lease lapses. `restore` refuses one that lacks a group, unless `--accept-loss` | operator-1, operator-5, backup2-1, backup2-5 |
| A backup has all that was confirmed (O13) | Not the sales of a group that was written off with `--accept-loss` and runs after all | Writing off, without which such a group blocks every backup |
| An event can move to any open group (M1) | Not directly from a group whose write-off was cut short | groups8-4 |
| Each change of role is logged (O5) | Lines are dropped once 1 MiB waits for the reader | hosts-2 |
| A gateway keeps the labels of 32 million seats (S10) | Fewer in short runs, and it reads the others again | clients-10 |
| A replica's memory (S11) | Up to 32 MiB more | Large answers |
| Programs keep working (P9) | Empty arguments, an event's name that looks like an ID, a TLS key that is open to all, and a viewer's half-closed connection are refused. `api::difference` is gone, and `api::Revision` is wider | clients-1, open-tls-key, hosts-4, sale-1, operator3-2 |
| The upgrade (P2, P6) | Again it is not rolling and has no way back, and it needs four of five | Version 3 of the formats |
| Speed | [About 0.6 ms more at the p99](cost-of-the-fixes.md) | All of them |

## Weaker, and no fix pays for it

In each the manual was changed to say what d131133 did already.

| Promise | Now | Could the program keep it? |
|---|---|---|
| Plan for the volumes once (S13) | Twice | Only by deleting the old state before a snapshot, which costs the vote (disk-6) |
| Any write may carry a payload (G9) | Not creating, adding seats or archiving | Yes, though nothing would read it |
| The gateway offers every operation (G1) | Not moving, pinning or draining | With new routes |
| A frozen event's holds do not expire (M2) | Their deadlines run on, and take effect at the thaw | Yes, but holds would outlive the deadline that their buyers were told |
| No sale needs group 0 (M10) | Finding an event that was born in a retired group, or in one that the file lacks, may | Only if every group kept the catalogue |
| A killed `group retire` goes on (M6) | It must be repeated, to mark the file | No: the file is the operator's |
| A draining group gets no new event (M9) | A creation that is under way may end there, and is moved out. Group 0 takes events if no other can | Not without refusing those creations |
| The source of a move deletes its copy (M13) | Not while a backup needs it, or no group that knows of the arrival answers | No: it may be the only copy |
| Added places go on sale at once (I28) | Not in a blocked pool | Yes, but a block would then no longer keep a pool off sale |
| An answered payload is in three logs (C2) | One that is no purchase's is not copied again after a lost disk | Yes, though the next checkpoint drops it |
| A hollow replica's entries stay under 2 GiB (C13) | Not for a moment at a restart, after two outages | [Partly mended](bugs/known-18-a-hollow-replica-overfills.md) |
| No kept identifier changes its meaning (O17) | A restore may give a name back to an earlier event | No: the backup is older than the later event |

The README's known issues list the promises that stand, and are missed.
