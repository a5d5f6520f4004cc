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
| Command fuzzer | A prefetch did arithmetic on a null pointer | It returns early | 72d12f5 |

A fix changes what a seed does, so a listed seed that passes afterwards is weak proof alone. Seeds
with the same symptom were grouped from their final state, and not all were traced.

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

## Long runs

| Commit | Seeds | Calls checked | Safety failures | Over 3 s after healing |
|---|---|---|---|---|
| f096c07 | 100,001 to 200,000 | 90,702,644 | 0 | 6 |
| 73789db | 100,001 to 120,000, then stopped by the storm at 124039 | 18,212,872 | 0 | 3 |
| efc5869 | 100,001 to 200,000 | 90,738,396 | 0 | 7 |

Of the last seven, four pass at d82501c. In 108052 and 132808 the check's own call was shed and
never retried; it is now retried within the same 3 s. That commit also stops a leader with a full
pool from taking itself for deaf, which 132645 showed. 176610 and 194400 were not traced.

Three still miss the 3 s, and their causes are not fully understood: 110871 and 132645 with a
512 KiB pool, and 159104 with 2 KiB chunks. Both settings are far below the defaults.

Fuzzing: 51,579 command runs and 114,017 log runs in 4 minutes each, and 11,588 datagram runs in
three jobs of 5 minutes, which is shallow.
