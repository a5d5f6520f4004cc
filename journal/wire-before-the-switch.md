# What format 5 may carry

**Problem.** Whatever changes the wire must wait for `upgrade finish`, but nobody had compared the messages with 0.4.0's (cd0e6771).
0.4.0 skips added fields and drops unknown kinds, so the tests beside the real program passed either way. This is the diff of `replication/wire`, `host/admin/messages.h` and the seal.

| Added since 0.4.0 | Was it sent in format 5? | Now |
|---|---|---|
| `Status::delay_us` | Its tag was, but no value | No bytes |
| `Status::second_sale_key` | Yes, nearly always as 0 | No bytes |
| `Grant::second_replier` | Yes, always as false | No bytes |
| `ParcelPiece::resend_us` | Yes, with a value | No bytes. That wait counts as `keeper`, as it did in 0.4.0 |
| `MembersAsk::known` and `own`, and the answer `Whereabouts` | Yes, by every replica, client and gateway | Only a group in format 6 has whereabouts. So until one has switched, the question is empty and gets only the members |
| `PeerHeader::tutors`, the operator's `Tutor`, and `Replace::was` and `successor` | During `replace` | **Unchanged** |
| The operator's `Status` and `Report` (sales, keys, generation, warnings), `Vouch`, `NoteBackup`, `GetWhereabouts`, `Faults`, `OpenBackup::log` and the calls of `recover` | Yes | **Unchanged** |
| `CheckpointMeta::lineage`, and a generation in the seal | No. Only a recovery sets them, and it switches the group | |
| Nudges | They are `Probe` and `ParcelAsk`, which 0.4.0 has | |
| `Grant::floor_ms` | It is the byte that was `longer_path_ms`, and the next leader uses it in the same way | |
| `Status::to_successor` | It no longer exists | |

A struct that names `kFirstFields` leaves out added fields that are zero. For an alternative of a variant the codec took that name to mean "has no count of bytes", so it needed one more condition.

## What stays, and why

**Tutoring.** 0.4.0 moved a group of one, or a whole group, by copying its files, and that is gone. Without tutoring neither could move before the switch. `replace` tutors only if no replica that answers runs 0.4.0.

**The operator's calls.** Step 1 of an upgrade is to use the new command line, and its `status`, `vouch` and `recover` must work on a group that has not switched. `Status` and `Report` could leave their new fields out,
but most of those are warnings, which are needed most in an upgrade. This is a departure from the rule, and no test covers these messages.

## What it costs

Before the switch, a caller that was quiet while all of a group's machines were replaced needs the new cluster file, as with 0.4.0. And `recover` cannot learn from a later group's calls that its cluster file lacks that group.

While only some groups have switched, those tell the others where they are. That is on purpose: `recover` switches one group, and callers must find it through the rest.

An empty question now asks for all whereabouts, but a channel sends the same question only for the members. Thousands of channels must not each get a hundred datagrams, so it gets at most eight.

## The test

`sim.PreviousWire` has the number of fields of each of 0.4.0's structs, and walks every datagram of a group in format 5 through rests, losses, a failover and a snapshot. In format 6 the same walk must find the new fields.
The gossip is not simulated. A unit test pins the empty question, but none shows that a real replica in format 5 keeps its whereabouts to itself.
