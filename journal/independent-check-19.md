# The nineteenth independent check

An outside tester (a model), which wrote none of the code, repeated [the sixteenth check](independent-check-16.md) on bundles, the new gateway, the web clients, parities and the containers' layout.
**It found one wrong answer, [now fixed](bugs/restart-in-mid-copy-forgets-old-keys.md): a retried hold ran twice.** No record showed a lost or doubled sale.

Its changes (`journal/independent-check-19.patch` at fc98a52f) apply to that check's recorder. Each call now goes by HTTP/1.1, by HTTP/2 with interleaved frames and resets, in a batch, or through the Python or TypeScript client.
A retry picks its way anew. Keys of live events are retried at random, all of them at the end, and again in each restored cluster.

```sh
export TESSERA=/path/to/build/bin/tessera TESSERA_PREVIOUS=/path/to/620845a/tessera IN_MEMORY=1
./run 2 70 "$PWD/record" upgrade void again inside retained_bytes=1048576
python3 mid_copy.py   # the bug alone, on real processes
```

## The runs

All had `retained_bytes=1048576`. Seeds 3, 5 and 6 had `max_datagram_bytes=1200`. Seeds 3 and 6 had `copies=majority`, `PAYLOAD=8000`, `RATE=600`, and a build that printed each use of a parity.
`FILL` was 200 for seeds 4, 7 and 8, and 100 for 5 and 6. Threads race, so a seed does not repeat a run exactly. Seeds 1 to 6 ran 80bcfcb, and the others 91f5bd8 with the fix.

| Seed | Seconds | Options | Tries | Faults | Verdict |
|---|---|---|---|---|---|
| 1 | 40 | `inside` | 55,314 | 23 | Held |
| 2 | 70 | `upgrade void again inside` | 181,286 | 116 | **Broken** |
| 3 | 60 | `library minority loss`, at 2% | 81,737 | 42 | Held |
| 4 | 40 | `upgrade void inside` | 78,153 | 71 | Held |
| 5 | 50 | `damage loss move_bytes_per_s=1048576` | 58,644 | 36 | Held |
| 6 | 45 | `library inside loss`, at 3% | 34,321 | 27 | Held |
| 7 | 35 | `upgrade void inside move_bytes_per_s=1048576` | 69,077 | 59 | Held |
| 8 | 30 | `upgrade shape loss move_bytes_per_s=1048576` | 86,351 | 65 | One alarm |

In seed 8 a gateway answered three calls with 429, as the manual says that it does when short of processor time. The checker is older than that rule, and still raises the alarm. All answers were right.
`mid_copy.py` got a second hold without the fix, and the first hold with it.

## The promises

| Promise | Evidence from seeds 1 to 6 |
|---|---|
| A confirmed purchase survives, and no seat is sold twice | 20,517 purchases through 465 move commands. All 67 final exports equal the model |
| Every answer is linearizable, by any way | 255,109 replayed. HTTP/2, small batches and each client carried about 25,000 tries |
| A retry gets its first answer | 210,198 retries of 119,604 random keys, 22,150 counted ones and 16,669 of the clients' own. **One differed** |
| That holds after a restore, which has all that was confirmed | 200,629 more retries, and 126 restored events |
| `NotDone` and a first try's `not_done` are certain | The model counted on 605 that no log had given |
| A rebuilt body is the one that was sent | Parities rebuilt 7,487 pieces and 1,547 cores, in runs that read back 19,012 orders |
| A volume that is rolled back with its mark inside does not vote | 23 times its group answered nothing until a holder came back. In 16, those of seeds 1 and 2, our copy gave the mark away. Of the other 7, a receipt exposed 3, a later stay 3, and the switch 1 |
| With a majority, answers resume within 3 s | The longest wait that was judged was 1,008 ms |

The checker caught all six forgeries of seed 1's record that we tried, among them a changed retry after a restore.

## Tests that changed since 6748e4c

We ran the old `Crowding`, `WithRoom` and `Doors` tests below on the new code, to see which assertions fail.

| Test | Verdict |
|---|---|
| Three of `WithRoom.PathsThatGet...`, `Doors.APathThatGetsLonger...` | As strict. Only marks failed, and no wait or count of shed calls |
| `Crowding.ALeaderHandsOverOnce` | As strict. Its waits still pass, and only the hand-over is gone. The old link and the old assertions each live on in a test |
| `Crowding.AnHeirStaysFiveSeconds...` | The same assertions on a narrower link. The old link no longer causes a hand-over |
| `Crowding.ALeaderThatIsQuicker...` | It pinned a deleted rule. The new p99 is 25 ms, against a limit of 30. The quick leader keeps 12% of the payloads, where it kept over 25%. We did not measure the old waits |
| `Unproven.*`, `Stays.ChangeNeither...` | As strict. They ran at format 3 with a pledge that they had by default. `StaleProofs` covers the time between the pledge and the switch |
| `Directory.RefusesAMarkInside...` | It pinned a deleted refusal. The containers' tests and the rollbacks above cover that layout |
| `Memory.test_unfinished_bodies` | Stricter: it needs 290 refusals where it needed one. The bound on memory is the same |
| `Memory.test_stalled_viewers` | As strict. It raises the limit on connections, so that all viewers still get in |
| The examples' tests | They moved to `tests/clients`, and match the output more exactly |
| The checker's planted answers | Stricter: each must be caught in both of its modes |
| `.ci/run` in 3ce45ea | Every test still runs, with the same limits. But ASan's loaded tests got more processors after one had failed, which eases their conditions |
| The simulator's disk queue | It adds nothing at its default, so existing tests run as before |

The other changes only add cases, tighten an assertion or follow a signature.

## Not shown

Runs had two cores of a busy machine, and files in memory. So rates were low, and an event had some tens of thousands of keys at most.
Spares were not counted, and late keepers were judged only by right answers. Leaks, TLS, series, the clients' feeds and rations were not tried.
