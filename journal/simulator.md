# The simulator, and what it found

## Choices

- **Check at each answer, not only at the end.** An answer must rest on an entry made after its call
  began, and synced on a majority, payload included, when the reply was sent. A check of client
  histories alone sees an early reply only if a power cut happens to follow. This one catches
  `reply_before_sync` in 169 of 200 seeds.
- **Heal only a majority** in half the seeds, and leave the other faults in force. Several liveness
  bugs below need that: full healing removes the hung disk or the one-way link that shows them.
- **Two services.** The inventory, checked by the benchmark's model, and a tally whose commands and
  results can have any size. The tally's large results found the storm below.
- **A broken invariant throws** instead of aborting, so seeds run on threads and one failure does
  not end a batch.
- **The datagram fuzzer edits a live group's traffic**, so it needs no corpus. The price is speed:
  13 runs a second under sanitizers on a busy machine.

A seed costs about 68 ms of CPU (100 seeds, one thread, busy machine); the aim was 50. The profile is
flat, with the allocator on top.

Seeds of the first 200 that fail with each planted bug: `local_read` 200, `ack_without_body` 180,
`reply_before_sync` 171, `wiped_replica_votes` 84, `no_duplicate_check` 78, `no_transfer_fencing` 10.

## Bugs

| Seed or script | Bug | Fix | Commit |
|---|---|---|---|
| 2, and 26 more of the first 32 | **Safety.** A payload was counted on a replica that had not logged its entry, so the whole request could be on fewer than a majority at the reply | An extra follows its entry into the log | e66f80b |
| 18305 | **Safety.** A new leader that had not heard a quorum's clocks stamped requests with the last entry's time | It orders nothing until it has | 39b15b4 |
| 381 | With a full log, entries took all room that came free, and every reply expired for want of its payload | Extras wait for no room | fe3e98e |
| 127, 160130 | Parts of abandoned bodies filled the pool for 3 s | They go after 300 ms once it is a quarter full | fe3e98e, 73789db |
| 1633 | A hung disk gave pre-votes to a candidate that could not win, and each new term reset the timer of the one that could | No pre-vote while the vote is unsynced; a new term alone leaves the timer | fe3e98e |
| 3510 | A replaced machine that ran on took turns with its successor in the roster, which fenced every transfer | The one with newer members stays | fe3e98e |
| Replayed datagrams | Late copies of a dead leader's heartbeats put off the election | An append counts only beside a fresh status | fe3e98e |
| 2970 | With `Spread::kLeader`, few probes reached the leader | It gets every other one | fe3e98e |
| Replier that reaches no client | Probes drew that replier again: waits of up to 358 ms against 250 | First probes go to replicas being heard | 42444f4, fe321e7 |
| Twice the capacity | Calls left the queue just before their deadline: 2,659 answers a second of 4,000 | They are shed instead; the test asks for over 3,000 | 42444f4 |
| 10109 | A leader whose checkpoint hung kept its role with a full log | It hands over | 39b15b4 |
| 17006, 32859, 122069 | Catch-up clung to peers that were heard but out of reach | Shun them longer, aim at the leader's commit, give a silent snapshot source one try | 39b15b4, 08f0cd9, a5ffd9c |
| 34393 | A few replies that waited for abandoned payloads held every replier's queue for 500 ms | The credit is freed after 50 ms | 08f0cd9 |
| 174681 | A large entry took a round trip for each small chunk | Bursts of at least 64 KiB | 73789db |
| 105040 | Each repair sent to a deaf peer cost a timeout | It is passed over for a while | 5305ce7 |
| 110919 | A client took an outdated machine's members for the truth | It asks its configured addresses again | 5305ce7 |
| 124039 | Late pieces of a finished reply had all of it sent again, and duplicates multiplied that | A flight remembers finished parcels | efc5869 |
| 110871, 132645, 106420 | Each late copy of one datagram took the room of a whole body, which nobody would finish. A whole body at the head of the queue also kept such parts for 3 s, not 300 ms | A piece starts a body only if it is new or expected; the sweep passes whole bodies | f9b7c66 |
| 159104 | With every catch-up source shunned, a follower that was heard but out of reach always came before the leader | Shunned sources take turns, oldest failure first | 880f5e8 |
| 108148, 137070, 142988, 149594 | A leader with a hung log, cut off from some voters, waited for its own disk for ever. It came with f00b9f0 | It waits only if every quorum needs a disk that is still syncing | e1b5053 |
| 237143 | Impatient and dying clients left thousands of bodies during an outage, and the leader ordered them all before the live ones | Past 1 s it orders from both ends: the same story now takes 1.25 s | c3cc5a6 |
| Command fuzzer | A prefetch did arithmetic on a null pointer | It returns early | 72d12f5 |

A fix changes what a seed does, so a listed seed that passes afterwards is weak proof alone. Seeds
with the same symptom were grouped from their final state, and not all were traced. For example,
110871, 132645 and 159104 all passed at 8f04f1c with their bugs still there. So they were traced at
e8521f3, and f9b7c66, 880f5e8 and e1b5053 each have a test that fails at 8f04f1c. Blaming the tiny
chunks for 159104 was a wrong guess: its bug needs no special setting.

## Where the tests were wrong

- Seed 807: every machine that a client knew had been replaced. Clients now restart with new
  addresses once a majority has moved.
- Seed 345: `Spread::kLeader` was asked to get round a leader cut off from a client. It has no means
  to, and now gets full healing only.
- Seed 32838: a burst was counted in datagrams, so on a quiet link it lasted seconds. It now ends
  after 50 ms.
- The background load refunded the order that a script had made, which looked like seats sold twice.
- The first overload script limited the disk's latency, not the capacity. It now charges each request.
- The slot script read counters that miss a slot freed by a refusal. It now watches the transfers.
- The log fuzzer damaged the log and the mark at once, which the storage manual names as unseen.
- Preloading mimalloc 2.0 for speed failed every seed: it misaligns blocks of 512 and 1,024 bytes
  asked for at 512. No block aligned at 4,096, which the real disk uses, was wrong.

## An independent check of the changed tests

By an engineer who wrote neither the tests nor the changes. The stricter forms all pass, and none
needed a change to the system.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| The progress check retries a shed call (d82501c) | Yes. Shedding is a stated outcome, and the caller must retry | Yes. The 3 s still count from healing, and the retry keeps its ID |
| Bursts end after 50 ms (08f0cd9) | Yes, after healing: a link that is down for seconds is not connected | **No.** It also thinned the loss during the faults and in the 5% script. The cap now starts at healing (31904e7) |
| Clients restart once a majority is replaced | Yes. A client that knows no live machine can find none, and the manual says so | **No.** It hid whether running clients learn addresses. A script now replaces all five under the same clients (31904e7) |
| `Spread::kLeader` gets full healing only | Yes, for a leader cut off from a client | **No.** It excused every other lasting fault too. It now gets a healed majority, with only its clients' links all mended (31904e7) |
| Overload script | Yes, going by the note above: a slow disk is no limit on capacity | Yes. It proves refusals, and wants 75% of capacity in the fourth second |
| Slot script (fe321e7) | Yes. The counters miss a refusal | **No.** It did not see the old transfers' first asks, so a repeated ask passed for a freed slot, and the 200 ms held even with fencing off. Now the planted bug must fail that very limit (158a3c0) |
| Replier script | Unknown | Yes. It proves 16 replies owed, and asserts 250 ms and 1% |
| One-way leader script | Unknown | **No.** It allowed 3 s to step down and 3 s more to answer. It now allows 3 s in all (31904e7) |
| The log fuzzer excuses damage to both log and mark | Yes. That can look like a torn write | **No.** It excused any contents at all. Only the last sync may now be missing (1350da8); 76,189 runs in 2 minutes pass |
| The real replier tests retry their set-up for longer (4b5bfd9) | Yes. A retry after 300 ms met repliers benched for 5 s | Yes. No assertion changed, and failed set-ups count toward the waits |
| The protocol tests number their statuses (b9e6618) | Yes. A replica never sends one number twice | Yes. A new test shows that a repeated number is ignored (9b1872a) |

The client restart, the `kLeader` and fuzzer exemptions, and the overload, replier and one-way scripts
were changed before their first commit, so only their present form could be read. The four scripts
also pass on 30 seeds each, not only on the three that CI runs.

The real replier tests assert 3 s, and only print the longest wait and the extra traffic. The 250 ms
and the 1% are asserted in the simulator alone. In one run the longest waits were 89 ms (paused),
152 ms (mute) and 514 ms (killed); that last run includes a failed set-up, which stops commits for 500 ms.

## A second check, of the stricter forms

By a model that wrote none of them, reading each against the fault list. The progress retry,
the burst cap, the five replacements, the control mode, the one-way leader, the replier scripts and
the log fuzzer are as strict as asked. These were not, and pass in their new form (b3e73f5):

| Script | Gap | Now |
|---|---|---|
| Slots | When only a new term could free them, the 400 ms timer did so within the 200 ms too | A script with short elections wants all eight fenced and none timed out, 20 times |
| Overload | A cap on open calls could have ended the overload | The last second must offer twice the capacity |
| 1% loss | Resends were a share of all bodies, the loss-free ones too | Of the lossy part alone |
| Each follower dead or slow | The first 250 ms had no limit | No wait may pass 250 ms |
| Two sides; a hung checkpoint | They allowed 4 and 6 s | 3 s from the fault |

## Long runs

| Commit | Seeds | Calls checked | Safety failures | Over 3 s after healing |
|---|---|---|---|---|
| f096c07 | 100,001 to 200,000 | 90,702,644 | 0 | 6 |
| 73789db | 100,001 to 120,000, then stopped by the storm at 124039 | 18,212,872 | 0 | 3 |
| efc5869 | 100,001 to 200,000 | 90,738,396 | 0 | 7 |
| 8f04f1c | From 100,001, stopped past 149,594 to run the fixes | Not counted | 0 | 5 |
| 31904e7 | 100,001 to 200,000 | 91,054,198 | 0 | 0 |
| 31904e7 | From 200,001, stopped past 237,143 to run its fix | Not counted | 0 | 1 |
| c3cc5a6 | 100,001 to 200,000 | 90,965,973 | 0 | 0 |
| c3cc5a6 | 200,001 to 280,000 | 72,026,672 | 0 | 0 |

Of the seven at efc5869, four pass at d82501c. In 108052 and 132808 the check's own call was shed and
never retried; it is now retried within the same 3 s. That commit also stops a leader with a full
pool from taking itself for deaf, which 132645 showed. 176610 and 194400 were not traced.
The other three, and the five at 8f04f1c, are in the table of bugs.

Fuzzing: 51,579 command runs and 114,017 log runs in 4 minutes each, and 11,588 datagram runs in
three jobs of 5 minutes, which is shallow.

## Seeds at bf09d05

Seeds 2,000,001 to 2,100,000 pass. So do 10,000 from 2,200,001 with `--narrow-links`, and 10,000 from
2,300,001 with `--slow-syncs 150`.

## Details that the manual leaves out

As they stood at 66795804.

- *The simulator and the fuzzers.* A seed draws three or five replicas, a few clients and tiny limits, so that a few hundred calls bring
  trims and snapshots. In odd seeds a machine whose process is down refuses datagrams, and in even ones it is silent. The seed then injects
  faults into the network, processes, clocks and disks, while operators run the real `replace`, two at once or cut short, and clients die or
  reuse IDs. Last it heals everything, and every call must end. These flags add to that:
- *The simulator and the fuzzers (flag; adds).* `--copies`: Files that are copied to a new host, which rejoins. With `--host-changes`, old
  hosts start again. `--upgrade`: Mixed releases, and the switch. Odd seeds begin in format 3, and even ones in format 5, unless you add
  `--from-format N`.
- *The simulator and the fuzzers (flag; adds).* `--losses`: Groups, also group 0 and several at once, lose the ends of their logs and
  settle, while events move and are created, amended and archived. Old machines may run on. `--replicas 1` gives groups of one. `--lists`:
  Waiting lists and frozen holds, amid moves, backups and restores. By turns, seeds add the switch from format 5, a series, clocks' steps or
  a tour.
- *Fuzzers.* `datagram_fuzzer` edits a live group's messages. Nothing from a client may break an invariant, although a false message from a
  replica may.
- *Fuzzers.* `log_fuzzer` damages the log's files. A start must find exactly what was written, or distrust the disk. Damage to both log and
  mark may cost the last two syncs.
