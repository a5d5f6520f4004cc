# Following the runbooks at random

**Problem.** Outside testers (models) lost no sale to kills, pauses or partitions. They lost sales where files or a vote change hands: in `vouch`, `vacate`, a start on a copy, a restore. The simulator runs none of that,
and each scenario tries one case that somebody has thought of. `vouch` alone had been patched about twenty times.

**The design.** A seed picks a group of three or five, its settings and its load, and then four **stories**, such as a move of a majority or a rollback. Each story is a runbook with faults drawn into it.
Real processes run it, in the scenarios' namespaces. The code is in `tests/system/scenarios/runbooks`, and `run_runbooks.py 1-200` runs any range of seeds.

- **The buyers** hold and buy through a gateway, compete for seats, erase some payloads, and send old requests again. They check each answer at once. After each story an export must have every confirmed order, and at the end every request is retried and every payload compared.
- **The operator** starts what is down, reads why a replica exited or `vouch` refused, and does what the message says. It knows which disks were lost, as a real one does. It fails the seed if it is told to give up files that no fault has touched.
- **After each story** `status` must come to exit with 0, and then a new sale must be confirmed with no further help. While disks hang or links are cut, the group must sell or `status` must say that it does not.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| How to draw faults | Stories that begin with a group that is well | Single steps in any order. Most such sequences leave the fault model, or reach nothing: a loss needs about ten steps in the right order |
| How to make a bad copy matter | Stop a minority and sell on. Later start the doubtful replica with only those, and give them 1.5 s | Starting all together. A sound replica then wins the election and mends the copy, so the loss stays hidden |
| Power cuts | Replicas run with `--hold-unsynced-writes`. Each file that the operator copies gets a hard link, which a preloaded `fsync` deletes. A cut truncates the files that still have one | Loop devices and a file system's shutdown call, which need root |
| Steps that are cut short | The same library kills a command at its nth sync | A kill after a random time. `vouch` waits a second for its peers, and then does its work in milliseconds |
| Disks | A tmpfs for each host, which can also be filled. Syncs take 0, 1 or 4 ms | The real disk. Each copy is 16 MB, and seeds side by side would wait for each other |
| The checker | A small one in Python, for holds that never end | [The full checker](checker.md). It needs a whole record, and cannot follow a restore, which takes back answers |
| Known issues | A list of names in `steps.py`, which `--with NAME` overrides | Reading docs/known-issues.md. An edit of the manual would then change what CI runs |

A seed fixes the faults, not their timing. Each story has its own random numbers, so one that takes another turn does not change the next.

## What it catches in release 0.3.0

There the operator leaves out `--vacated`, which that release lacks. Of seeds 1 to 50, 29 failed with the test's first version (1c076652). Nineteen of those were run again with all the faults in, and 18 failed.
A seed stops at its first failure, so common bugs hide rare ones. Each failure was matched to its bug by its steps and messages, not by trying that bug's fix alone.

| Bug | Seeds | How it shows |
|---|---|---|
| [A fresh copy is not synced](bugs/a-fresh-copy-is-not-synced.md) | 3, 9, 33, 41 | After a power cut a majority has cut files, and the group is gone |
| [Vacated copies still start](bugs/vacated-copies-still-start.md) | 15, 26, 36 | Old hosts give away a sold seat |
| [An unused `vouch` overrules a stay](bugs/unused-vouch-overrules-a-stay.md) | 2, 27, 28, 47 | A confirmed hold is gone, or two buyers get one order number |
| [Deploying again strands every sale](bugs/deploying-again-strands-every-sale.md) | 4 | All are learners for good |
| [Old hosts hide a moved minority](bugs/old-hosts-hide-a-moved-minority.md) | 25 | The moved replicas never get their votes |
| [Deleted state files go unnoticed](bugs/deleted-state-files-go-unnoticed.md) | 21 | The replica sells on |
| [A wrong group size is taken](bugs/a-wrong-group-size-is-taken.md) | 34, 42 | The start is not refused |
| [`vouch` takes a log that ends in zeros](bugs/vouch-takes-a-log-that-ends-in-zeros.md) | 11 and 41 of the first version, whose moves drew other faults | A confirmed purchase's retry gets `unknown_hold`, or the replicas diverge |

Seeds 10 and 11 fail too, after bad copies, and were not matched to a bug.

## What it found in 0.4.0, before its release

| Find | Outcome |
|---|---|
| The end block of a finished segment was erased without a sync. After a power cut, `vouch` took a copy that lacked the newest segment, and sales were lost | Known in part. The erasure is now synced |
| In a small state, one flipped bit of a payload kept the state from opening. On a majority, that ended the group | Known in part. Such a replica now keeps its vote |
| `vouch` refused a whole copy that came back to a host where its replica had been killed | [Mended where `vacate` runs](bugs/a-repeated-vacate-mends-nothing.md) |

## Failures that were the test's own

- After a restore it forgot that a buyer had asked for an order, and called the order in the backup a stranger's.
- A SIGKILL can tear a write on a tmpfs, as a power cut can on a disk. `vouch` then refuses a whole copy, as the manual says that it will. So the operator passes `--accept-loss` for that message, but only for a whole copy of a replica that was killed and not vacated.
  It does the same when a whole copy returns to a host that was not vacated, and does not fit the mark there. The buyers still allow no loss.
- It cut the power before any start had synced a copy, and still took that copy for whole.
- It moved a replica back to an address that `replace` had left, and ignored the command that `status` then gave it.

## What it does not do

It leaves out two faults that no rule covers: a majority of old hosts that were not vacated, and damage to every replica's state (`--with every-state-damaged`).
It has one group, so no event moves. It has no upgrade, no wrong clock, and no hold that ends. A power cut takes the contents of files, but undoes no rename or deletion; `storage.PowerCut` does that on a fake disk.
It allows 60 s for every wait, so it checks none of the promised times.
