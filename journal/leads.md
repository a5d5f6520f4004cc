# What became of the leads

The outside testers (models) who searched d131133 left leads, and most of their reports said where else to look. A developer (a model) went through all of them at dc949024.
No loss and no wrong answer was left among them. They gave [three](#what-still-showed) other bugs.

| How | Means |
|---|---|
| Test | That test covers it, going by its text, or by its name and the bug's entry. It was not run against the old build again |
| Run | It was tried once on real processes, and did not show. No test was added |
| Sim | The same in the simulator |
| Code | It was ruled out by reading alone |

A bug's name stands for its file in [bugs/](bugs). A lead that only points to another bug is left out.

## What still showed

| From | Lead | Outcome |
|---|---|---|
| The list | Replies expire with a bare majority 240 ms away | Sim: up to 450 while the majority changes, and none afterwards. The same runs showed [a silence of up to 9 s](bugs/leader-steps-down-before-a-far-foothold.md), and [needless shedding](bugs/longer-paths-that-the-quorum-needed-later-shed-calls.md). Both are fixed |
| hosts-8 | A gateway never says that it has refused a cluster file | [Fixed](bugs/gateway-refuses-a-file-in-silence.md). The library still says nothing |
| The list | A retried refusal's `title` differs across an upgrade | It does for `sold_out` and `name_taken` from 14945a9, and a `mismatch` from d131133 loses its `detail`. The other logged answers that were tried were the same. [Partly mended](bugs/retried-refusal-across-an-upgrade.md) |
| sale2-5 | `add-seats` fills up a share that was lowered | Only if the pool grows by at least that much. The event then has exactly the file's numbers, so this stays |
| hosts-4 | A caller that has gone keeps its place until its call ends | So it does, within the call's timeout, and the manual says so |
| backup2-7 | A backup holds the key behind hold IDs | A restore needs it, and the manual says so |
| moves-4 | A creation that is under way ends in a drained group | It is then moved out, as the manual says |

## Could lose data

| From | Lead | How | By |
|---|---|---|---|
| The list, core2-4 | An I/O error makes `vouch` choose the wrong files | Run | One EIO at each of about 370 opens, looks and reads of its main thread, with the vote in the set-aside files and in the new ones. It either failed, and then chose rightly, or chose rightly at once |
| The list, core2-5 | A failed `stat` of `marks-folder` | Test | `scenarios.disks.a_record_of_the_marks_folder` |
| The list | A later format's runs cause a rejoin | Test | `Damage.AnotherVersionOrASecondUser` |
| The list, backup2-5 | A step of the clocks ends a backup's lease | Test | `TicketService.ABackupsLeaseIsNotRenewed` |
| The list, sale2-2 | A refund or a cursor goes to a reused name's new event | Test | `scenarios.answers.no_cursor_or_order_number` |
| moves-1, backup2-2 | `Open` or any undone move lowers `entered`; a frozen heir drops a legacy's place | Test | `MoveScripts.AMoveToTheHeir`, `MoveScripts.TheHeirsOwnDeparture`. Every record goes through `Residences::put` |
| backup2-1, backup2-6 | A backup takes a lingering frozen copy | Test | `BackupAmidChanges.AFrozenCopyDoesNot` |
| operator-1, moves-7 | A group is added during a backup | Test | `BackupAmidChanges.ItFailsIfAGroupIsAdded` |
| operator-1 | `status` with an older file exits with 0 | Run | It exits with 2, and names the group |
| operator-11, moves-3 | The catalogue is ahead for a move or a retirement | Test | `BackupAmidChanges.TheCatalogueNames`, `BackupAmidChanges.AGroupThatRetires` |
| backup2-3 | A backup during a plain move | Run | The spare moved nothing, and shared no hold ID or order number |
| backup2-4, operator-8 | A creation is no first write; a restored drain ends the spare | Test | `Spare.AReservationIsAFirstWrite`, `scenarios.restore.a_spare_whose_group` |
| operator-2 | Unused directories from `add-group` and `restore` vote | Run | Both waited, `vouch` refused them, and the sale was kept |
| operator-4, operator-9, core2-2, core2-11 | `dump-log` and `vouch` pass over damage, a mark or a missing state | Test | `scenarios.vouch.a_changed_bit`, `scenarios.vouch.a_damaged_state`, `Vouch.HeedsTheMark` |
| core2-3 | A snapshot after the `vouch` that ends a divergence or a rollback | Code | Every `vouch` keeps its word in memory alone. The tests have the one after a move |
| core-1, core-2, core-3 | A witness is forgotten, looks hung, or is not waited for | Test | `Rollbacks.RememberAWitness`, `Unproven.AcknowledgesOnlyOnce`. The guess at progress is gone, and `led_` only delays a copy |
| core2-7 | Three hollow replicas wait for the two holders | Code | Only those two have the entries, so waiting is right |
| clients-1, clients-11, core2-10 | Other empty, octal or false words | Test, run | `scenarios.arguments.empty_words`, `scenarios.arguments.a_false_yes`. Also `replace`, `hold`, and a count of 0 or a bare row in `refund` and `release` |
| sale-1 | Look-alike pools, tiers, channels and rows, full-width letters, a final stop | Run | Each gave `mismatch` at the gateway |
| sale-7 | `1.0` in sections and rows, `12.00`, `12,0`, and an event from JSON | Run | The same, with data of 14945a9 |
| operator-5, hosts-5, operator-10 | Other writers of the cluster file undo a change, or use an old one | Code | `add-group`, `replace` and `group retire` all use `edit_cluster`, and ask group 0 |

## Could answer wrongly, or keep what was erased

| From | Lead | How | By |
|---|---|---|---|
| The list | A sale key takes or reads an operator's result | Test | `TicketService.ASaleKeyNeither` |
| The list, backup2-6 | Payloads stay in a stuck frozen copy | Test | `MoveScripts.AFrozenCopyGoesWhile`. They stay while no group that knows answers, as the manual says |
| The list, moves-8 | They stay behind a long truncated tail, or in a late piece | Test | `Eraser.DoesNotWait`, `TicketService.APieceOfAMove` |
| disk-1 | The other ways to drop a snapshot | Code | All go through `CatchUp::drop_fetch`, which discards the files |
| clients-2, clients-3 | The command line's corrections | Run | `id_reused` changed nothing, and refusals came again byte for byte |
| clients-5 | Every keyed command on a host with an older file | Run | Sixteen of sixteen were `unknown` |
| clients-6 | A look-up that is only shed; the stream | Code | Any failed look-up is the answer |
| operator-3 | The creation's second step | Test | `WithoutDigests.ACreationIsRepeated` |
| history-1 | `tessera availability` mixes revisions | Run | 100 reads amid 200 amendments |
| history-known-5, core2-1 | Closing times; two wrong clocks of five with one down | Test | `WrongClocks.DecideNothing`, which has two down. Closing goes by the same time |
| moves-4 | A drained group takes events; an old creation loses its name | Test | `scenarios.moves.a_group_gets_no_event`, `MoveScripts.AnEventThatWasReserved` |
| sale-2, sale-3, sale-4, sale-8, sale-9, sale2-3, sale2-4 | The other totals, headers, dates, signs and columns; the gateway's imports | Run | Fifteen files were refused or read rightly |
| The list | An old block shows today's prices; a share of 0; a reference of spaces | Test, run | `Corrections.AnAmendmentChangesNo`. The share makes no channel, and the reference has its apostrophe |
| The list | Places added to a blocked pool; a frozen event's deadlines; `Tessera-Group`; payloads of corrections | Code | The manual now says what the program does |
| The list | An open TLS key; an empty line before a request | Test | `test_a_tls_key_that_all`, `test_empty_lines_before` |
| The list, page-3, page-4, page-5 | The page's reference, blocked seat, dots, released or bought hold, and zoom | Test | `test_nothing_of_a_customer`, `test_a_picked_seat_that_is_blocked`, `test_references_of_dots`, `test_the_basket_follows`, `test_a_hold_that_is_bought_elsewhere`, `test_a_purchase_elsewhere`, `test_a_correction_moves_no_seat` |

## Could crash, hang or be slow

| From | Lead | How | By |
|---|---|---|---|
| The list, disk-5 | A compaction meets a full disk, or starves; the reclaimer fails | Test | `Failure.OfACompaction`, `Failure.OfCompactionsToKeepUp`. The reclaimer reports to the same place |
| The list, core2-4 | Threads catch nothing; a start without memory | Test | `scenarios.process.a_start_that_is_refused`, `scenarios.process.a_process_that_is_refused` |
| The list | A slow move starves; inherited archives scan all keys | Test | `SlowMoveScripts.EachOfMany`, `Heir.ABequestOfArchives` |
| The list | Shedding for 8 s after a rush on links of 60 Mbit/s | Sim | Eight runs with 8 to 1,000 clients shed nothing from 1 s after it. It was seen only once, so this proves little |
| The list | The harness skips rolling restarts in runs with rushes | Run | With that check back, 70 s of restarts, hand-overs and rushes held |
| The list | The package is still 0.1.0 | Code | It is 0.2.0 |
| disk-4 | A damaged footer aborts `backup` or a receiver; RocksDB asserts | Run, test | A backup passed over two such followers. A receiver opens tables by the same code. `Failure.ThatRocksDbAsserts` |
| disk-2, operator-7 | A damaged source in a group of five | Code | The rule does not depend on the size. The test has three |
| disk-6 | Other leftovers keep a disk full | Test | `scenarios.disks.no_leftover` |
| core-4, core2-12 | Long paths in a hand-over, and for a learner | Test | `Pace.AHandOverWaitsForLongPaths`, `Pace.AFarLearner`. The leader's own hand-overs use the same function |
| core-7, core2-6, core2-8 | Other users of a peer's run, or of the fixed second; a group of five | Code | They read the roster, which has the fix, and a comparison belongs to one run |
| moves-2, moves-5, moves-6 | A one-group file; a cut bequest; stale addresses | Test | `scenarios.moves.a_first_move`, `MoveScripts.FollowersSendTheBequest`, `scenarios.moves.a_group_passes_on` |
| sale-5 | Other corrections make a manifest unreadable | Test | `Corrections.TheLargestManifest` |
| sale2-6 | `unblock`, `set-aside` and `open-channel` of 4,000 rows | Run | 30 ms or less each |
| sale2-7, clients-10 | Other callers of `revise`; past prices in the cache | Code | `revise` appends for all, and each event's bytes are counted |
| sale2-8 | The delay also feeds the shares and the door | **Not settled** | By the code, a replica's share does shrink until it has forgotten the old length. What that costs was not measured. `WithRoom.PathsThatGet` sheds nothing with both at work |
| clients-4, clients-12, history-2 | Other large, deferred or repeated answers | Code | The fixes are in the parcel and the body, whatever the read. The tests have one kind each |
| clients-8 | Many pages of changes at once; labels | Run, test | Of 1,499 pages of 300 KB, 679 came and the rest got 429, within 0.7 s. Another event's read took 53 ms. `scenarios.web_host.a_hold_does_not_wait` |
| history-3 | A gateway has only 5 s for a large export | Run | One came whole after 9 s |
| clients-7 | The example after a 429 | Code | It takes the path of the 504 |
| clients-9, hosts-7, sale2-1 | Other calls in a forked child; a held mutex; a retry that spins | Code, test | All calls pass one guard, and the child has a new resolver. `SilentGroup.RetriesOfWhatCannot` |
| hosts-1, hosts-3 | A peer's data port; a slow look-up of its own name | Code | Sources are noted only for callers, and the binding is worked out twice a second |
| hosts-2 | A paused terminal; operators' calls | Run | A hand-over, a backup, a sale and SIGTERM all worked |
| hosts-6, hosts-8, hosts-9 | Links and comments; a lost group; a relative path; stale TLS errors | Test, code | `scenarios.cluster_file.an_edit_keeps_mode`. The view uses `Atlas`, and each TLS call clears the queue |
| hosts-10, operator-10 | `cluster up` is killed; `down` on a copy | Run | Sixteen kills left no process, and the original ran on |
