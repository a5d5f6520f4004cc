# Upgrading without a stop

Every release up to 620845a needed a full stop, because a leader stamped its compiled format on each entry. 620845a was written with no
successor in mind, so the design had to work with what it happens to do:

- It skips added fields of a message, and drops an append with an entry of format 4.
- It takes such an entry in its own log for damage, sets its files aside and rejoins. On three machines that stops a group.
- It skips an added field of a checkpoint's record, so it would install a snapshot of format 4, and could then lead in format 3.
- It refuses a file whose envelope has a later version, and changes nothing.
- It stores a command that it cannot read as `invalid`.

## Who may hold the new format

| Option | Why not |
|---|---|
| Replicas say what they can run, and the leader logs the switch if all can | A member can go back between its word and the entry. Its files must also be closed to the old program before the first entry, snapshot or foothold of format 4 reaches them. That is three paths on two threads |
| The same, with the version in each log frame | Atomic for entries. But a checkpoint can get ahead of the log |
| The same, closing the files on the replica's thread | Two syncs on all five replicas at once, with no heartbeats. With syncs of 300 ms that is an election |
| **A replica closes its files first, and only then gives its word** | Chosen |

None of the first three was built. The pledge takes the race away, and one line at the door of `Replica` covers every path: two replicas ignore each other while one
holds a format that the other has not pledged. A wiped replica needs nothing more, since hearing a pledge makes it pledge.

It costs two bytes in each datagram between peers. And the way back ends at the pledge, some milliseconds before the switch. If a member goes back
just then, the group sells on in format 3, and switches by itself when that member returns.

A replica ignores unpledged peers from the moment the switch is in its log, committed or not. Waiting for the commit would let a replica that holds the
switch, but has not heard of its commit, vote for an old program. The price: a replica whose switch is to be truncated does not hear a leader that runs
the old program. That takes a wipe, a return to the old release and an election, all after `upgrade finish` has begun.

## Refusing what is new

Old and new replicas must store the same result, so before the switch it is `invalid`, and it stays with its key. Only the client can explain it.

| Option | Why not |
|---|---|
| The client refuses by the format that it last heard | Its news may be old, and another gateway's try may have taken effect: a false "not done" |
| The client turns `invalid` into a new code while the group is at format 3 | A retry after the switch would get another code |
| **It stays `invalid`, and the client adds a `detail` whenever the command is new** | Chosen. The detail also appears when such a command is invalid for another reason |

## Moves

The steps that copy an event name their source's format. A target at format 3 cannot read that field, and one at format 4 refuses a step without it.
A mover gives up its copies when its own group switches. The answer `invalid` is not taken for a refusal: it is not final, since a late copy of the
step could be applied after the target's switch.

## What stayed

The client's repeats of older creations and amendments were meant to be deleted. But a stored result matches only the bytes that were first sent, so without them a
retry would get `id_reused`, which says "not done". They moved to `compat`. Trying each count of groups is needed by today's hosts too.

## What the tests found

The test from the real 620845a takes about a minute on three cores. Two runs answered 55,883 and 53,310 requests and failed none, with 75 and 65 moves.
The longest silences, with leaders killed, were 278 and 266 ms.

- Directories of releases before 620845a switched by themselves. Their identity has version 1 or 2, which counted as a pledge that was behind the log. The fixtures showed it.
- The watch for replaced files took the pledge's new identity file for a restore, and stopped every replica.
- 620845a's checker reported wrong answers after the switch, because its model ages holds during a move. Its benchmark now moves events only until the switch, and today's moves them throughout.
- To save time, 620845a was first built at `-O1`. That program crashed in `std::stable_partition` at its first move, in 4 runs of 4. The first guess was a late status on a busy machine.
  The module is compiled with `-O3 -flto` whatever the build type, and was then linked at `-O1`. The same file alone passes at every level and under the sanitizers, so the compiler is suspected, but that
  is not proven. The script now uses the release's own flags.
- With the two bytes, `Doors.AllClientsHearAtOnceThatOneHasShut` failed on 4 seeds of 40, at 2% against a limit of under 2%. 620845a failed on none. After this release's other changes to the
  protocol it passed again, unchanged. The cause was not found.

## Details that the manual leaves out

As they stood at 66795804.

- *Upgrading.* An upgraded replica ignores such a peer, and `status` warns of it.
- *What works when (before the switch; after it).* A group that has moved: Callers follow it while they reach one of its machines, or get
  the new cluster file: Any group shows the way. Random idempotency keys: They are stored one by one, which slows a hot event: They are
  stored in bulk. `backup` and `restore`: Either release can run them: Only the new one can. `add-group`: Either release can run it: Either
  can, but only the new one can serve that group. The previous release on an empty directory: It joins: Its peers ignore it, and `status`
  warns.
- *What works when.* A standby cluster that 0.2.0 restored ends the holds that have run out since its backup.
- *The switch.* A group may skip a format. Two replicas ignore each other while one has a format that the other has not pledged. A replica
  also ignores a peer whose status has no readiness, which is older than the previous release.
- *The switch.* Format 6 adds the commands from `HoldPackage` on, the steps of a settlement, their results and records, the fields that
  `compat/api/previous_commands.cpp` does not count, and bundles of keys. A refund also gets a record of another kind, which the feed of
  orders needs, and the digest of results grows by a cheaper hash. Rows and records from before the switch stay as they are.
- *A request's content.* The hash is SipHash. From format 6, a command of up to 23 bytes gets a CBC-MAC with AES instead
  (`tickets/results/short_contents.h`), which is cheaper for a batch. A retry may match either.
- *Log records.* An entry of format 2 ends with its chain, and that format's receipts have no term. An entry of format 1 begins with its
  term, names bodies by checksum and has no chain, and that format's votes have no receipts.
- *Format, version 3.* Versions 1 and 2 are read as they are, and become version 3 at the next checkpoint.
- *The service key.* Hold IDs and content hashes depend on `service.key`, so a replica with another key refuses to start. The cluster's ID
  and the state each have a fingerprint of it. A cluster founded in format 1 lacks the first, so there an empty replica with a wrong key
  starts, differs from its peers and stops. A backup holds only two derived keys, but backups from before 0.2.0 hold the key itself.
- *Stays.* One that was vouched for needs only two to sync its stay. Earlier releases kept no stays in format 3, so a disk of that format
  loses its proof when it meets a peer that has switched.
- *Log records (kind; content).* 1, vote: `VoteRecord`: the term, the vote, the receipts, and the stays. Until format 4 is pledged, the
  stays follow the first receipt's fields, where earlier releases skip them. `compat/wire/lines.h` describes the lines and deeds that
  earlier releases put among them. The record's index is the solid commit.
- *Log records.* An entry's 16-byte `Chain` is its era, and the start of a digest of the previous chain, the era, and the entry's term,
  time, replier, bodies, members, format and ballots. The entry ends with its format, whose top bit is `stepped`, and its ballots. The
  format never falls along a log. From format 5 its doubt about the time may follow, in milliseconds. That is left out, of the digest too,
  if it is zero.
