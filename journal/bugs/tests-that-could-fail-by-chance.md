# More tests could fail by chance

A model that wrote none of them read the tests on real processes that are new since 0.3.0, and ran the scenarios with injected delays. One more failed in a loop on a crowded machine.

## The delays

A preloaded library and a patch of Python's `sleep` made them. Neither is in the project. Each pass ran the 210 to 230 new scenarios once. The older ones passed under the fourth.

| Pass | Delays | Failures |
|---|---|---|
| 1 | Log lines 200 ms late, slow starts, and a sync or a pause of up to 0.9 s every few seconds | 2 |
| 2 | Every disk hangs at once, for 2.3 s of each 7 | 1 |
| 3 | Each process pauses for 550 ms every 2 s or so, which causes elections | 7 |
| 4 | The test itself looks up to 1 s late | 1 |

The tests of slow disks, the rolling upgrades, `busy_move` and the C++ rigs were only read, since delays break what they measure. The runbooks' hosts preload a library of their own, so they got none either.

## What was wrong

| Test | The race | Now |
|---|---|---|
| `short_copies.a_log_that_the_leader_showed_to_be_short_is_refused` | It stopped a replica after its rejoin. That had caught up 150 ms later, and `vouch` then rightly took its new files | The replica cannot get one large payload. A wait of 12 s there passes |
| `groups.a_backup_does_not_rely_on_the_lease_of_a_group_that_has_retired` | Its firewall rule never matched, since a group calls another from 127.0.0.1. It passed only if it looked within the second in which the group was closed | The group has a file that lacks its heir. The test still fails on 0.3.0 |
| `bench.Comparing.LeavesOutOneThatSeemsReadyAndNeverGetsThere` | A replica whose disk hangs now says so after 5 s, and the test first made 384 calls one after the other | A stand-in says that it is ready, for as long as it takes. The assertions on the comparison are the same |
| `creations.the_rename_with_the_later_position_wins` | It took any new entry for the rename's claim, but a read comes first | It looks for the claim in the log |
| `rollback.a_volume_that_returns_to_its_first_host_waits`, in both formats | An election commits an entry, and a receipt then exposes the rollback before the stale proof does | The election timeout is 1.5 s. So it takes a longer pause, but is not impossible |
| Five checks of readiness, and four of `status` | They looked twice, or once, and an election could come just then | They use the look that they waited for, or wait for a leader |

`left_behind.a_replaced_machine_that_boots_begins_no_term` failed for a fault of the product's. When the successor led and paused, the old machine was advised to `vouch`. That has been mended.

## What is left

- The half-switched cluster in `switch_test.py` expects a move to fail for the upgrade's sake. With repeated elections in those seconds, it fails as interrupted instead.
- `standby_test.py` needs one backup that takes under 4 s, and tries for a minute.

A wrong guess: `status` exits with 0 while a new group still waits for group 0, so many tests seemed to race its acceptance. But a creation, a move, a backup and a retirement each wait for it.
