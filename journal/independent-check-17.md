# The seventeenth independent check

An outside tester (a model) tried to break the rules for [copies of a process](copies-of-a-process.md), [stale proofs](stale-proofs.md) and lost files, catching up, and reads from the disk.
It read the code against each argument, and ran each case once on real processes, at 8d17d05, on three busy cores. It found one leak, and no lost sale or wrong answer.

## What was tried

| Case | Result |
|---|---|
| A payload is erased, then a follower stops | **It returned to the disk.** [Mended](bugs/erased-payload-returns-in-a-spill.md) |
| A gateway's memory is put back twice after each of: nothing, the switch, a move, a kill of all, a move back with a kill | 120 calls got 120 different holds, and 120 seats were held |
| Each three of five restart alone | All ten sold |
| A volume runs on three hosts and returns to the first or the second. It starts alone, then twice with the two that missed a sale | It never counted, and the sale stood |
| Under a selling replica: `cp`, hard links, `tar`, `chmod`, `chown`, `touch`, bind mounts, an emptied `/dev/shm`, a second `serve`, `dump-log` | It went on |
| A spill is deleted or cut short, or its keeper is killed as the peer returns | One snapshot each. All orders were read back, and no spill stayed |
| A spill grows on a disk of 130 MiB | It was given up after 30 MiB, and the replica went on |
| A byte changes in an old volume of a 97 MB state, which then starts without noticing. A backup is taken | The backup passed over that replica, which rejoined |
| The same, but the replica leads and its event is moved | It rejoined, and the move ended in 2.7 s. All 5,999 payloads were right |
| 438 erasures, 20 backups and sales in the 75 s after a start, when the background check runs. Then a move there and back | No false report of damage, and no erased payload was read |
| `order-reads.toml` at 8,000 a second with a fifth repeated, and a kill of all just before the burst | All 359,603 requests were answered, and the check passed. The generator fell behind, so its times say nothing. It may not have overloaded the disk |

## Read, and not run

- A group of format 3 files a strand's ID under its whole client. A client makes none for such a group, but a caller could retry one there after the restore of a backup from before the switch.
  If it retries that ID again after the restored cluster's switch, the request runs twice.
- The background check keeps any error as damage, also a passing one such as a lack of descriptors.

## Were the changed tests kept as strict?

It read the changes since 620845a to the tests of those parts, and to CI.

| Weaker, and mended | How |
|---|---|
| With `--rollbacks`, changes of host replaced up to half of the rollbacks | `--rollbacks` draws as it did. `--host-changes` adds them, on 75 more runs |
| Half of all seeds had room to spill. Of 800, 37 lost a snapshot's source where 53 had, and 41 resumed one where 60 had. Other changes may share in that | Only `--spills` gives room, on 180 more seeds |

| As strict | Why |
|---|---|
| The codec's margin is 32 bytes, and was 40 | The seal has grown by 8, so the message has the same limit |
| The simulator's sockets follow a web host's run | The server's do. A client without a copy must now keep its run too |
| The sealer's death after a fork became a test of four keystreams | The abort is gone, and this tests what it guarded |
| A damaged source must say so, where its receiver did | The source now finds the damage first. The test also forbids the install, and `Damage.AnInstallReadsAll` keeps the receiver's check |
| `LoneReplica`, `vacate` in the move by `vouch`, the options in `Damage`, the slices' salt | They follow the code, with the same assertions |
| `.ci/run` | The sanitizers leave out the same patterns. The simulator, `-LE alone` and `-L alone` cover the rest once, and TSan never ran the simulator. A step passes only by its own mark, so a failed build, a skipped test, a sanitizer's report or a killed step fails the run. Read, not run |
| `scripts/tidy` | Each file in git gets every check, through its unit or alone. Read, not run |

Every start now asks about stays, so a pinned seed still does not replay the run that once failed. The planted bugs are what shows that the seeds find things.
