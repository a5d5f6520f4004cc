# Were the changed tests kept as strict?

A second model, which made none of the changes, read each line that was changed or removed since d131133 in a test, the simulator's harness, the checker, the lint
script or CI. It went by the diff, up to 9cf1010. It ran only what is said to have been run.

## Weaker, and mended

The checker took a sale key's `forbidden` as the answer to every try of its ID. That answer is no longer stored, so an operator's try could go unanswered unseen.
It now settles only tries that are like it. `WrongHistory.UnknownOutcomeThatOnlyAnotherKeysRefusalFollows` failed before.

## Weaker, because the product now promises less

All but the last follow from [the proof in memory](proof-in-memory.md), whose cost the manual states.

| Change | Verdict |
|---|---|
| A "power cut" in the fault tests and the simulator keeps the machine's memory | The tests in which any three go on after one now show a restart. Reboots have their own tests, and come in a quarter of the seeds |
| `AreNotAwaitedForEverBehindAWitnessWhoseDiskHangs` asserts no copied log | Its C has a proof, so it needs no witness. With C rebooted the old form fails on 40 seeds of 40, since a witness must sync a term. With one replica dead, one disk hung and one rebooted, the group waits, and C names the dead one. It goes on when that returns (run) |
| The nemesis heals four if proofs are lacking, and may vouch and set a clock right | Needed, and only where a replica has no proof. Otherwise it is harsher: no truce, rollbacks behind narrow links, wrong clocks in groups of three |
| Tests of a loss, or of a second vote, restore the memory too | Without that the loss is now prevented. Their assertions stand, and new tests cover the old set-ups |
| The nemesis sets its wrong clock right once a leader says that it cannot judge the clocks | Needed, since [that refusal](log-time.md) replaces a guess. It does not check that the refusal was due, so only `WrongClocks` would catch a needless one. It came in none of 700 seeds, 300 of them with rollbacks (run) |

## As strict, or stricter

| Change | Why the old form had to go |
|---|---|
| `DeadMachines.TwoOfFive` enlarges the kernel's queues for dead neighbours | The fault had ceased to strike, and the test said so. It is harsher, with the same assertions |
| `vouch` must refuse to choose between two set-aside copies | The shorter may be a newer one that is damaged. The right copy must still come back whole |
| An event that is created after a restore does not count from 1, also in the checker | That was the bug |
| The checker's feed, `set-aside` and `archive` | They follow fixes, and are still compared exactly. It no longer models the `archive` of format 2, which `guards_test` keeps |
| `name_reused` is `unknown` for a keyed write | An earlier try may have taken effect in the archived event |
| A rename under a hold's key gets `id_reused` | The test asserts that, and then all that it did before |
| The largest CSV cell has no quotation marks | A stray one is now refused early, so it measured nothing |
| Bytes set aside are summed over `segments` and `state` | A copy of the mark lies beside them. The sum is still exact |
| Three messages, a format's number, a cache's unit, a count of commands, the limit given to `unpack`, `may_resume`, renamed calls | They follow the code |
| CI fails on a skipped test | Stricter. Only new tests are left out of the sanitizers and mypy |

The harness draws differently, so a seed that is pinned because it once failed is now another run. The planted bugs are what shows that the seeds still find things.

## The tests that had been weakened before d131133

| Test | Now |
|---|---|
| The page's lost purchase | As strict: the deadline passes on the server again. Only its set-up is repeated, if Buy came late |
| `NarrowPaths.ThatNarrowUnderLoad` | Unchanged, and sound: any leader may send the slices. It still waits for the entries because a replica calls itself ready too soon |
| Stalled handshakes | As strict: one try of `/healthz`, and a sale. It again needs its process to run within a second |
| `MovingDemand` at twice the capacity | Nine seeds meet the limits of the other loads. The tenth is expected to fail, and does so for the stated reason: two moves were still behind after 180 s (run). The first strict form was never committed |
| The paths | The first limits hold between replicas. For clients they were expected to fail, until [that was mended](bugs/known-35-a-clients-path-is-followed-slowly.md) |

## New tests

Each asserts something, itself or through a helper that throws. `ByHand.RootDoesNotVouchForAnotherUsersReplica` skips itself unless root runs it, and the scenarios
do without user namespaces. CI sees both. It does not see the gateway's memory tests skip themselves, which they do only under sanitizers.

The `sim.KnownIssues` scripts assert their misses, so a fix makes them fail.

`KnownIssues.ClocksThatStepForwardEndNoHoldEarly` took the steps of an ordinary expiry, and could not have noticed a fix. `sim.Seeds/ClockSteps` sets real replicas' clocks instead.
`Guards.ClocksThatFallBehindAndReturnExpireNoHold` and `AnEventThatMovesWhileTheClocksAreBehindKeepsItsHolds` now give the inventory the step that the leader logs, where they only waited.

## Four bugs' scripts

| Script | Verdict |
|---|---|
| moves-6 | Made wrong by a sound fix: `add-group` must ask group 0. With group 0 started first it shows the bug at d131133 and passes now (run). Its simulated test takes the same steps |
| backup2-7 | Still exits with 1 (run), as its own notes foresaw. A backup's key now makes no step, and the new test shows that with a control. The key is still in each backup, so that half was a corrected manual and no fix. It has since been [fixed](bugs/backup2-7-operator-key-obtains-the-service-key.md), and the script passes at 0af3c20f (run) |
| core2-13 | Cannot tell, also with C's proof removed (run): C then waits for a third witness, which the script cuts off. The second window is gone, so the fix is sound. The new test is narrower: it makes the foothold's two calls itself, and no test takes a real foothold during a copy |
| disk-6 | Passes (run) with the volumes counted twice, as its notes allow. That is a weaker rule, and the need for room is unchanged. The script no longer fills the disk, so `no_leftover_keeps_a_disk_full` alone tests the blocked start, with five kinds of leftover |

## Changed after that reading

A third model, which made none of these changes, read them. It found the second as strict. The first is as strict on safety and weaker on progress, as the new rule requires, and could hide another stall
in those seeds. The third had become weaker, and now counts the lines once the replica has stopped.

| Change | Its author's reason |
|---|---|
| With `--rollbacks`, the nemesis vouches when a replica reports a wait and only a bare majority votes | A replica without proof now never needs fewer witnesses. 8 of 1,000 seeds waited |
| `Reboots.GoOnWithTwoWipedPeersOnceAllAreHeard` became two tests, one of which waits for the operator | It asserted the rule that lost a sale |
| `Sale.AnotherWireVersion` waits for its log line | The log is written by another thread now |

## The page's payload, and labels that look alike

`test_of_two_tills_that_buy_at_once_one_has_sold` expected an order with no payload. It now expects the till's own, and `test_a_gateway_that_lacks_the_group_ends_no_sale` that a hold made on the page gets none.
`Likeness.EveryCharacterFoldsAsItAlwaysHas` has a new checksum, since more characters count as apostrophes. No release had the old one.

## The last reading

A fourth model, which made none of the changes, read those from 54cb30c3 to 8a3927aa, the page's and the labels' above, and three earlier ones. It ran nothing.

Two were weaker, and are mended. The simulator's checker took any step forward from the log, so no seed would have noticed an invented one. The oracle now refuses it unless a majority's clocks were set.
The rush on slow links had lost its check of recovery and of the history, and has it again.

| Still weaker | How |
|---|---|
| `SlowDisksAndThinClients` ends 3.5 s after the kill | It judges the calls of the first half second, where the expected failure judged a whole one. It has one seed |
| The backup with a written-off group archives with `--force` | The group now has an order. No test takes the manual's way out, which is to export first |
| `a_replica_on_a_shared_port_follows_its_name` sleeps for 3 s | The line that it awaited was the bug. On a slow machine it can now pass without having seen both addresses |
| TSan does not wait a second at an exit | It may miss a race with a thread that outlives `main`. Restarts take their true time again |

| As strict, or stricter | Why |
|---|---|
| `Sale.AnotherWireVersion` | It counts the lines of a whole log, and keeps every assertion |
| The bad file in `answers_test.py` has an unclosed quotation mark | The old one had become valid. The outcomes are the same |
| Sanitizers leave out the scenarios, and ASan also `WithRoom`, `KnownIssues`, `Overload`, `LongRepairs` and `SlowDisksAndThinClients` | They are new since d131133, and the plain stage runs all. But code that only they reach meets no sanitizer |
| Four kinds of fault test run alone | Their limits, loads and faults are the same. They lose only the chance load of other tests |
| The two `Guards` tests of clocks are given the step | That is the log's new form. `ClockSteps` and `Sale.ClocksThatAllStepForward` show that a leader logs it |
| `OnePath.ANarrowOneIsFoundSoon` sends 1,472 bytes | It keeps to the case that still waits. `PromptPath` has the old size, with a limit of 1 ms |
| Longer paths shed nothing, where 2% was allowed | Stricter |
| Expected failures were turned round: the copied tab, sliced answers, far longer paths, clients' paths, the far heir, two outages, the written-off group that hears of it | Each now asserts the right result under the same kind of fault |
| The `Rollbacks` fixture and two of its scripts moved | Their text is the same |
| The till's payload, the checksum of likeness, a message, a test's name, the argument `stepped` | They follow the code |

Every new test asserts something. `an_edit_keeps_the_access_list` returns unseen on a file system without such lists, and `a_process_that_is_refused_memory_says_so` takes any last line of the program's.
The limit of `ARushOnSlowLinksRaises`, 1.4 times the lull on one seed, guards what was reached and is not the promise. An expected failure has the promise's 90%.

Two expected failures give one class its inputs by hand, and would not notice a fix outside it. `SuspendedMajority` missed the clock that runs through a suspension, and is now `FrozenMajority`, for machines that have none.
`AThinClientThatComesBackLate` would miss a change to `Credit`, and its cause is only the likely one of what real processes showed.

## The reading after that

A fifth model read the changes from 197c7040 to 2808b394. It made one of them, the two polls in `AsAWitnessVouchesForNoTerm`, whose assertions stand. It ran only what is said to have been run.

Two of the weaker ones above are mended. `SlowDisksAndThinClients` judges a whole second's calls again, and a new scenario exports a written-off group's orders before it archives them.

Two were weaker, and are mended. `Growth` in `api_test.py` had dropped the outcome of a refusal, and `an_export_that_its_caller_has_left` allowed 16 s of the link where its expected failure allowed 8 s.

| Still weaker | How |
|---|---|
| TSan leaves out `DeadMachines.TwoOfFive` | The test is the same, and runs plain and under ASan. But the cause of its one failure was not measured, and only `CostALiveOneNoDatagram`, on one thread, now takes the second socket under TSan |

| As strict, or stricter | Why |
|---|---|
| `NarrowPaths.IntoTheReplicas` waits up to 10 s | Alone it is weaker. Its twin keeps the old assertion with no wait, under a load that makes the leader send large datagrams |
| Restored clusters move to leased ports | Only the ports change. But these tests no longer start a cluster on the ports that `restore` chose |
| The page's test of another cluster loses its reads for 3 s | Harsher, with the same assertions |
| `WrongClocks.StopTheSaleIfNobodyCanTellThem` waits 10 ms before the restart | A dead replica's status could tell the time, against the test's premise. The assertions are the same |
| Two `SilentGroup` tests name a missing group, and not its event | Such an event is now looked for, which a new test covers. They still take the path of a rejection |
| `AGroupThatRetiresMeanwhile` retires it through the library | The command now waits for the backup, which a new test shows. The restore is judged as before |
| `a_retired_group_leaves_no_payload_behind` kills one replica, and reads through an older file too | Stricter |
| `a_retirement_is_finished_in_another_file` sets its folder aside before the retirement, once the replica has looked | The files now go at the retirement. It asserts the same |
| The proofs' test wants two files for each replica, the fullest status has more fields, and a large answer has 2.5 s where it had 4 s | Stricter |
| The hand-over to a newly far replica was turned round, with 2 rounds where it had up to 16 | It also limits each wait. Without the fix it fails on all four seeds (run) |
| Expected failures were turned round: the stopped majority, the event of a group that a file lacks, UTF-8 under GBK, a gateway among thin clients | Each asserts the right result under the same fault. The gateway must get 80% of its calls, and so must the thin clients, which lost under 2% before. The larger rush is a new expected failure |
| `Growth` expects the first answer from a gateway whose file lacks the group | The refusal was the bug. A made-up ID now gets it |
| `FrozenMajority`, the options of `mount`, a `/dev/shm` of their own for the hosts' tests, a status's look, moved helpers | They follow the code or the machine |

Every new test asserts something. `a_backup_passes_over_a_group_that_retires_before_its_lease` also passes if the backup gives up on the paused group, and then shows nothing.

Two faults of new tests are mended. `clock_test.py` passed unseen without time namespaces, and now skips itself, which CI sees. `a_retry_waits_for_a_read_that_names_the_cluster` could fail
by a race in the page: a read that was sent before a lost write ended the doubt about it.

## The final reading

A sixth model, which made none of the changes, read those from 2808b394 to 84f166d8. It ran no test.

| Weaker, because the importer now refuses more | How |
|---|---|
| `Encodings.TrueOnesOfSeveralBytesLoad` and `Utf8IsNotReadAsAnother` | `1楼`, `380元` and `1호` alone must now be refused, with both readings. `一楼`, `站票` and `A홀` alone in their own encodings are in no test of loading. The guess that loaded them misread UTF-8 |
| `Encodings.NewLabelsBeyondAsciiAreAdded` drops `Í` and `Ž` from the list with `Ö` and `Ä` | Code page 850 makes the one of the other, so those pairs are refused. It gains four other lists |

| As strict, or stricter | Why |
|---|---|
| `a_neighbours_slow_name_stops_no_restart` calls a helper | The steps and assertions are the same, and a second test takes them with a name that is unknown |
| The other `Encodings` tests moved to a file of their own | They keep every case, and gain some |
| `a_backup_passes_over_a_group_that_retires_before_its_lease` stops the backup itself | Stricter: the backup must succeed and verify, where it could give up |
| `an_event_that_left_a_written_off_group_stops_selling` became three tests | The move must now be refused. The expected failure keeps its assertion for a group that is added later, and a backup must then fail |
| `SilentGroup.BadInputIsRejected` has two more inputs; `learn` has another argument; `OneWrite::answer` takes a parcel | Stricter, or they follow the code |

## Whole venues, sides and wording

| Changed | Why |
|---|---|
| The two `scenarios.upgrade` tests of d131133's answers became one | Weaker, as the promise is: it ignores `title` and `detail`. It compares every other field of all the calls, with those of the expected failure |
| `a_bad_file_is_not_done_only_if_no_try_can_have_taken_it`, and the gateway's, page's and command line's tests that add seats | They confirm their addition, or list the whole venue. They assert the same |
| Nine tests of guesses at dates, accents and code pages are gone | So are the guesses. `ASpoiltLabelIsMissingFromTheWholeVenue` tests the rule that replaces them |
| The checker's random histories draw each addition against the event's manifest | Otherwise all would be refused. They cover both listings |
| `test_a_body_without_a_length_is_not_taken_for_none` | Stricter: a late body and a byte-order mark too |
| `SeatsThatAreLeftOutBreakARow` no longer joins 1 3 5 6 4 2 | The rule changed, and another test has it as two runs |

## Enrolment

| Change | Why it is as strict |
|---|---|
| The two scenarios about written-off groups that were expected to fail now pass. The first is now `a_written_off_group_that_cannot_reach_group_0_sells_nothing` | Their first step, creating an event in a group that group 0 has not heard from, is now refused. So they try to move an event there, write the group off, sell with that group's file, and demand that the cluster has the order and can be backed up. Both fail on 620845a |
| The ten other scenarios in which a written-off group has events moved to `older_groups_test.py` | Only a group of format 3 can get there, so their clusters are founded at that format. The steps and assertions are the same |
| Every seed with `--moves` begins with enrolment, so its timing has changed. The five seeds that are pinned in `moves_test.cpp` no longer replay the runs that once failed | The draws and checks are the same, and each seed has the checks on enrolment too |
| `a_host_does_not_deny_an_event_whose_group_has_yet_to_reach_group_0` founds its cluster at format 3 | Only then can such a group have an event. The steps and assertions are the same |
| `a_retirement_that_cannot_end_shows_in_status_and_the_log` cuts its group off after its acceptance | A group that still waits is written off instead. The assertions are the same |
| The simulator's restore reopens and accepts groups | It now does what `restore` does |

## Stays

| Change | Why it is as strict |
|---|---|
| `a_copy_that_a_move_left_behind_loses_no_sale` runs `vacate` on the old machine, and is no longer expected to fail | That step is now part of a move by `vouch`. The rest is the same. Without the step the sale is still lost, which the manual says |
| With `--rollbacks`, volumes also changed hosts and returned, in place of up to half of the plain rollbacks | It was weaker, and [is now a run of its own](independent-check-17.md) |
| Every start asks its peers about stays, which shifts the timing of all seeds | The draws and checks are the same |
| Two peers confirm the stay of `LoneReplica` before each of its tests | It could not stand otherwise. The assertions are the same |

## Holds that stand still

| Change | Why it is as strict |
|---|---|
| The `ClockSteps` scripts keep their faults and seeds. Those named after the looks have new names, and none asks for the mark "log time set forward" | A hold must still not end 500 ms early, and must now gain each outage less 5 s. The upper bound is wider, as the promise is: the outage, 2 s for its election, and 1 s for each step. After a step back in an outage, log time may be 5 s ahead |
| The four scripts that asserted a miss assert those bounds | They ran on fewer seeds, and demanded the wrong answer |
| `steps_test.cpp` went with its class | Its two expected failures gave readings by hand. `ForwardAfterACrashThatFollowedOneBack` and the time namespaces of `clock_test.py` have those faults |
| `a_suspension_is_no_step` is now `a_suspension_costs_a_hold_nothing` | The fault is the same, and the rule is reversed. The gain is bounded on both sides |
| `ClocksThatStepForwardWhileAnEventIsFrozenEndNoHold` is now `FrozenHolds.OutliveAStepOfTheClocks` | The same 100 ms, around a deadline that includes the freeze |
| `AnEventTakesItsOrdersHoldsAnswersAndFeedAlong` allows `returned` at the feed's end | Their sum must be exactly what the hold has gained |
| The oracle no longer refuses a `stepped` entry when no clock was set | The model takes gaps from the times alone, so a flag that is missing or false gives a wrong answer about any live hold |
| The simulator's backup ends with `RenewForBackup` | It is checked as before, unless the clocks have stepped and a lease has lapsed |

## Events that the heir creates

| Change | Why it is as strict |
|---|---|
| The simulator tells the checker of an event that group 0 created for a retired group | [Its answers were checked against the wrong log](what-two-checks-left.md). None is left out, no draw changes, and one check is new |

## Rolling upgrades

| Change | Why it is as strict |
|---|---|
| A wiped replica pledges before it catches up, and a peer's header has two more bytes. That shifts the timing of all seeds | The draws and checks are the same, and two checks of the format are new |
| Hand-made peer headers and steps of a move name their format | They would be ignored or refused otherwise. The assertions are the same |
| The simulator expects a freeze to lengthen holds only in format 4 | Only the new runs with `--upgrade` have a freeze in format 3. Those add no seats, which is refused before the switch |
| With `--upgrade --rollbacks`, a volume returns only to a host that it left after the switch | Seed 5060 split a group of three at format 3, by a return to a host with its old proof. That is 620845a's bug, and the manual promises its fix only from the switch on. Later returns, and all runs without `--upgrade`, are as before |
| In the upgrade from 620845a, that release's benchmark stops moving events before the switch | Its model of a hold is wrong from then on. Today's benchmark was added, and moves and checks throughout |
| That test first waits for checkpoints, and asks again for a status that is missing | Without a checkpoint no wiped replica needs a snapshot. A replica that stays silent still fails it |

## Found by the first whole run

| Change | Why it is as strict |
|---|---|
| The datagram fuzzer lets a client take a new run | A forgery under a client's run is just what a copy sends. The check against a needless new run is new, and holds in every other test |
| `the_proofs_of_deleted_clusters_do_not_pile_up` expects one file for each replica | The second was the last look at the clocks, which is gone. Each proof must still survive |
| `FarSiteMisses` searches for its miss | See [reads-from-the-disk](reads-from-the-disk.md#a-test-that-was-replaced) |
| The simulated operator also counts a volume from before a rejoin as a lost voter | Seeds 6002752 and 6004902 with `--rollbacks --host-changes --spills` made no progress. In both, one disk was damaged, another went back to an earlier incarnation, and a third replica had rebooted. It then has two witnesses, and must wait for `vouch`. The operator already vouched after any other loss of two voters. No check has changed |
| `Lifecycle.ALateAnswerShowsTheMomentOfItsRead` restarts before it reads | A recent payload is now answered at once. The assertions about the late answer are the same |

## The changes for 0.4.0

Three outside testers (models) read the tests that others had changed. They judged all as strict or stricter, but for these:

| Change | Verdict | Since |
|---|---|---|
| The test of a trusted install no longer showed that an install ends the trust | Weaker | Mended |
| The test of the largest manifest dropped a premise | Slightly weaker | Mended |
| `@known_issue` only reports a pass | Weaker | Kept, so that chance cannot fail CI |
| `PlantedBugs.StaleProofCounts` searches 3,000 seeds, not 300 | Weaker. The fault should be made likelier | Open |
| The simulated operator vouches again whenever a vouch is overturned | Weaker | Open |
| `FollowsAChangedBudget` has a second round, and `Unproven` leaves out stays | Weaker | Open |
| Seven files of totals now say `more`, and `1 2 4 6` pairs 1 and 2 | Weaker, with the new rules | Kept |
| The write-off of a closed group has no scenario, and two scenarios lost their data of 0.2.0 | Weaker | Open |
| Half of the upgrade's seeds, and its scripts, begin in format 4 and not 3 | Covers less | Open |

These came later. A model that did not write them read the first two, and nobody has read the rest.

| Change | Verdict |
|---|---|
| `FarSiteMisses` searches 8 seeds, and only reports a search in vain | Weaker: it no longer proves known issue 5 |
| `Rebuilds.WithNoRoomToSpill` takes repeated fetches as well as repeated installs | It accepts more runs, but now also forbids a spilled entry |
| `HoldTime.PassesInAGroupWhoseCommitsTakeSeconds` allows for measured spans without a commit, and the oracle believes a leader's flag on a short gap | Looser, by its author |
| `Clocks.TwoThatAreSecondsOff`, `AgreementTest.ADifferenceCounts` and `Answers.ThatAParcelHadNoRoomFor` asserted bugs, and were turned round | Unread |
| `Printing.UsersTextStaysText` expects a bad byte to be spelled out | Unread |

### After f33f1c3c

Six outside testers (models) read these, without running them. They found the rest as strict or stricter.

| Change | Verdict | Since |
|---|---|---|
| `BehindSlowLinksAnswersResume` allows 4.5 s for 99% of calls, not 3 s, and has two new bounds | Weaker. The old bound failed 5 seeds of 8 in 0.3.0 too | Kept |
| 4,096 stalled TLS handshakes may take 256 MiB, not 80 or 96 | Weaker, since they no longer take turns | Kept |
| `ALongSnapshotOutlasts` excludes a leading source, and bounds wasted bytes | Narrower | Kept |
| A forbidden hold got 1 s, and a wrong size 60 s | Weaker | 8 s again, and 10 s where it was 2 |
| The slow leader's hand-over became an expected failure | Weaker | A passing case is back |
| One test of crawling disks asserts a miss | Weaker, with an undone fix | Open |
| `stays_test` lost "no writes", the seeds roll back roughly half as often, and two tests of clocks each lost a case | Weaker | Open |
| An event of a written-off source that runs 0.3.0 has no expected failure for a later group | Covers less | Open |
| The runbooks' test passes `--accept-loss` in one documented case, and no longer copies before it vacates | Covers less | Open |
| Three tests of slow disks passed unjudged on a crowded machine | Weaker | Undone. They run alone, with their data in memory, which nobody else has read |

Of the earlier rows, `StaleProofCounts`, the second vouches, `Unproven`, the write-off, the data of 0.2.0, format 3's upgrade, `FarSiteMisses` and `HoldTime` are mended.

### All changes since 0.3.0

A model that made none of them read each changed or removed line of `tests/` and `.ci/` from 6748e4c6 to 1d063316, and the lines that were added inside existing tests. It ran what it restored, and nobody else has read that.

| Weaker | Now |
|---|---|
| `BehindSlowLinksAnswersResume`, with 4.5 s | Of seeds 1 to 4, each met the old 3 s, by 22 to 103 ms, and a later one missed it. `BehindSlowLinksOtherCallsWaitOver3sInSomeRunsOnly` demands a seed of each kind |
| Stalled handshakes, with 256 MiB | They take 174 MiB, and may take 208. The old 80 and 96 MiB are expected failures |
| `stays_test` without "no writes" | A plain start among earlier releases writes and sends nothing. One without a proof writes exactly once, which is the fix for a stale proof in format 3 |
| Two tests of clocks | A split of 2 s stops the sale before the switch again, and the restarted replica's view is back. After the switch, an answer's time and a hold's gain have bounds on both sides |
| `FollowsAChangedBudget`, with a second round | After the first round the log is within its budget too, and short by less than one file (7,808 of 8,192 bytes). The old equality held only through a frame that is gone |
| The runbooks never copy before they vacate | A scenario does. So do the seeds with `--with copy-before-vacate`: 28 with four moves each passed, and none needed `--accept-loss` |
| 507ecb09's upper bounds | Under load, six steps give a hold under 500 ms in all, as before. In an idle group they give more, which is an expected failure. An outage must not age a hold, so that old bound is the opposite of the promise |
| No expected failure for a written-off event in a later group | It is back |

| Still weaker | Why |
|---|---|
| `ALongSnapshotOutlasts` excludes a leading source | Such a source is given up after a second, on purpose. `ALeaderThatHandsOverAndStopsStallsNoSnapshot` has that case |
| `ThatAParcelHadNoRoomFor` gives its pages 6 s, and not 0.5 s | The old form asserted that a call outlives its timeout. A second test now forbids that |
| `ABitFlippedInACheckpoint` awaits the rejoin | The replica now keeps a needed vote. Meanwhile it must not be ready or apply anything |
| Half of the rollbacks to a second host take a calm path | It finds the planted bug within the fixed seeds. Rollbacks as such are as many as before |
| `PassesInAGroupWhoseCommitsTakeSeconds` allows for up to 13 s of outage | The gain is also held to the measured gaps, and a second test with syncs of up to 1.5 s allows nothing |
| The rolling upgrade starts from 0.3.0, and not 0.2.0 | Only that one is promised. Data and datagrams of 0.2.0 have `older_data_test.py` |

The rest is as strict or stricter, also the rows above that say "Unread": the tests of clocks and agreement forbid the old wrong answers, and the printer's test is still exact.
`ACandidateWhoseVoteTakesLongest` asserts a miss, but 0.3.0 had no such test.

### After 1d063316

The same model read the others' changes up to cc300316, and those of the disks' pace that were about to follow. It ran their new and turned-round scenarios with injected delays, but for those of slow disks.
No test that 0.3.0 had became weaker. The rolling upgrades now run alone, with the same load and limits. [Its own changes](bugs/tests-that-could-fail-by-chance.md) have had no second reader.

| Change | Verdict |
|---|---|
| `copies_that_met_their_peers_in_turn_leave_no_trace` was turned round, and waits until the copies miss the first peer before it starts the second | Narrower than the expected failure. If the second starts sooner, the copies have heard all at once, and the new expected failure has that case |
| `going_back_and_forth_in_format_3_keeps_the_proof` was turned round, and waits until all have applied alike | Narrower: no replica is behind at the upgrade. A trimmed log is a new expected failure |
| `two_old_hosts_of_the_previous_release_stay_behind` was turned round, and tries to hold for 3 s, not 20 | Shorter, but only once both peers have refused both hosts. It gains a reboot and an upgrade |
| `an_export_has_every_payload` was turned round, with 20 s for 5 | It had never met 5 s. It now checks each payload too |
| `the_advised_vouch_mends_a_move_that_was_called_off_late` is gone | `vouch` now refuses that step. Two tests with a real sale cover the refusal and both ways out |
| `AStatedAislePartsSeats` lost the marks `L`, none, `R`, `L`, `R` | A row whose last run has two seats has no case now. It gains several others |
| `AVouchThatOverrulesASuccessor` waits for ever for a better log, not 5 s | Stricter on safety |
| The other expected failures that were turned round, and steps that moved into helpers | As strict or stricter |

ASan no longer runs the four longest searches of `PlantedMoveBug`, which the plain stage still runs unchanged. `frozen_results_left` took 72 s at 1d063316 and 175 s at 2104c500, most likely because a shift of timing put its first catching seed later.
Under ASan it then passed CI's cap of 600 s of processor time, and two others had taken 438 and 541 s on the clock.

### After 2104c500

A model that wrote none of them read every change to `tests` and `.ci` up to 4ff26436. It ran the new and changed scenarios 574 times on crowded cores, as a user who is not root, and mostly with injected delays.
One expected failure could fail by chance, and was mended before it landed. Its own edit, ec21406c, has had no second reader.

| Change | Verdict |
|---|---|
| The simulator's `check_flag` allows a short flagged gap in three more cases | It is more lenient, as the new rules need. Two cases take a silence of over 4 or 5 s. The third is a little wider than the rule: it also allows a leader's second gap after a quick first commit, if that gap ends over 5 s after the last commit that the leader inherited. Three planted bugs (flag each leader's first gap, flag its second, repeat a flag) each failed 21 to 31 of 48 clock scripts through this check |
| `retries_of_old_keys_hold_up_no_other_event` has reads of 500 ms, not 50 | It is as strict about reads, since the limit is still four, and it now demands a 201. It no longer shows a stall of under 0.5 s from another cause, and the disk's writes are no longer slowed. The hold took 1.31 to 1.46 s of the allowed 2 s in 16 runs on a busy machine |
| The runbooks' operator doubts the mark that a spoilt copy left | It is slightly more lenient, and needs to be. If `vouch` has taken a spoilt copy, a later move back to the old host may use `--accept-loss`. Every confirmed sale must still survive |
| The runbooks' operator, and the scenarios, add `--accept-loss` to a call-off | They check the same sales. They no longer show a call-off without that flag, which the product now refuses. `called_off` and `left_behind` assert the refusal |
| ASan leaves out four searches of `PlantedMoveBug` | The plain stage runs them unchanged, so each planted bug must still be caught. ASan no longer sees those seeds. It still runs the other 15 searches, of which the longest takes under 3 s without it. The four took 130, 31, 16 and 11 s |
| The expected failure for a peer that returns after a call-off with `--vacated` was deleted | That was weaker without need, because the group still stops in 20 runs of 20. The test is back, with `--accept-loss` |
| `originals_overrule_copies_that_had_all_rejoined` became `..._sell_by_the_advised_steps` | It asks for less than the expected failure did. It shows that `status` names a step and that the group then sells, and no longer that the copies' sale survives. That step loses the sale, as the manual says |
| `originals_beside_peers_without_stays_are_told...` became `originals_that_no_peer_would_tell...` | It demands a refusal in place of a warning, and that the sale survives the move back. It is as strict |
| `a_restart_stops_nothing_after_only_the_moved_replicas_went_back...` waits 60 s, not 10 | It no longer notices a stop of 10 to 60 s, which a crowded machine can cause too. It adds a restart, a sale and an upgrade |
| `an_export_names_a_payload...` repeats the export | It is stricter about the code, and also asks the gateway. It would not notice if only some exports blamed an overload |
| `both_releases_answer_alike...` uses two keys | It is still an expected failure. Its form with one key is now an ordinary test, in both orders |
| Two expected failures for a slow leader give the followers slow syncs | They show what is still open, under the same limits. The mended form is tested in the simulator and alone, but not on real processes |
| `ALeaderBehindANarrowLinkKeepsTheLead` became `NarrowLeader.*` | It has the same load and link, and two controls. It is stricter |
| `Wordings`: three misread files, and two that were parted by a guess, must be refused | It is as strict about wrong pairs. `Aisle seat` with Y N Y Y Y was listed as wrongly refused, and that refusal now counts as right |
| `Stays.MovedFilesMayOverrule...` goes by the pledge | It follows the wider rule and checks both sides of it |
| `sale_cli` expects exit 3, not 2, for an archiving under a reused name | It is as strict, for the new outcome |
| The other expected failures that were turned round, and steps that moved into helpers | They are as strict or stricter |

## Since 0.4.0, for 0.5.0

A second reader (a model), which made none of the changes, read each line that was changed or removed since cd0e6771 in a test, the simulator's harness, the checker,
the lint script or CI. It went by the diff, and ran only the importer's dry runs. The verdicts are from before any repair.
The merge of fc98a52f brought no longer limit, lighter load or smaller set of seeds, and undid no repair of a test.

### Weaker

| Test | Change | Verdict |
|---|---|---|
| `older_groups`: `no_event_leaves...`, `the_switch_leaves_out...` | The move times out, where a ban refused it | Rightly retold, since only a running 0.3.0 gets as far as the ban. But logged entries still do, and no test now notices if `Arrivals::start` ignores a ban. That is needless: `enrolment_test` can send the steps |
| `previous_hosts.two_old_hosts...` | The old hosts run 0.4.0, which outbids nobody | Rightly retold, with the same promise and a longer hold. But no test now starts on files that 0.3.0 has outbid, which the constructor of `Stays` must undo. That is needless: `stays_test` can store such a stay |
| The checker, on a series' availability | It accepts any answer from the sending of a date's archiving whose answer is lost, until that date says `event_archived` | No record that 0.4.0 could make is affected, and the answer does not count as checked. It is wider than it must be: only the model's answer without that date needs to pass. No wrong history tests the bounds |
| The checker, on a date's reservation | It accepts any refusal of a free name | Only for dates, whose series may be older than the record. It is wider than it must be where the record has the series |
| The importer's `Wordings` and `Rivals` | Deleted with the word lists. `Unread` and `Aisles` replace them | Rightly dropped for a caller who names no column: 49 files of those tests, or like them, are all refused (run). One who pastes the printed flag now loads a line `1` to `7` with `Aisle after` = `4`, or a row whose seats all say `Aisle seat` = `Y`, without an aisle (run). 0.4.0 refused both, and no test records this |
| `Venues.HaveExactlyTheirAislesOrAreRefused` | Only a file that states its runs must load | As strict about false pairs, with the same seeds. It asks less of what loads, as the importer now promises |
| `MovingDemand.AGroupThatIsAdded...` | An expected failure for three seeds of ten, with a floor | Weaker than in fc98a52f, whose cure was left out. 0.4.0 had no such test, and the known issues say it |
| `page_truth_test`, after Back through another site | After a failure, it also accepts "This tab was copied or reopened" with the right order and amount | Acceptable. The way that 0.4.0 tested is as strict, and a denied sale or a stale receipt still fails. But the clerk is warned needlessly, which belongs in the known issues |

### Repairs

| What was weaker | Now |
|---|---|
| A ban on an arrival | `WhatFormat3StoredStaysInForce...` brings a banned event and another. It fails if `Arrivals::start` ignores the ban |
| Files that 0.3.0 has outbid | `ThatAnEarlierReleaseOutbid...` starts on them, with the deed and without. It fails if the constructor keeps the stay |
| A series' availability | No answer is excused. If one lacks a date whose archiving may have arrived, the model archives that date, and then the answer must match. So the record keeps these answers whole. `LostArchivings` has four wrong histories, of which three passed before |
| A date's reservation | Only a refusal that fits what the record knows of the series passes. `DateRefusedForAReason...` has the wrong histories. A full series and a taken name stay among the checker's limits |
| The two `AFalseAlarmIsExpected...` had no known issue | They are issue 84 |

One test changed with [find 4](independent-check-25.md), after this reading. `a_refusal_names_the_date_that_cannot_be_found` expected `event_archived` for an archived date, which only a series without a granted package gave.
It now expects `not_in_series` with that date's ID, as the manual says, and keeps `event_archived` for an archived plain event.

### As strict, stricter, or rightly dropped

| Test | Change | Verdict |
|---|---|---|
| `previous_hosts.a_move_that_is_called_off_late...` | Its peers keep stays, so the originals wait and the copies bring the sale back | A peer without stays is rightly dropped: such a run is now ignored, which `IgnoresAPeerThatStatesNoReadiness` asserts. The faults and the promise are the same |
| `older_groups`, `unheard`, `write_offs`, `older_imports`, `previous_moves` | They go on from folders that 0.3.0 left, most after `vouch --vacated` | Rightly retold, with the same assertions but for the ban. The vouch only makes the unpacked mark count, and no assertion is about it. Retries through a gateway of 0.3.0 went with that program |
| `unheard`, on the first upgraded follower | Its peers cannot reach group 0, and the event comes after the receipt | As strict. The follower's receipt is still the only one |
| `write_offs.under_the_previous_release...` | The group retires by itself | It follows 0.4.0. Another test asserts the backup's hint |
| `previous_release`, `switch`, the simulator's upgrades | They begin in format 5, and still in 4 and 3 | Stricter. Six expected failures among the scenarios of the previous release now must pass |
| `older_data`, `monitoring` | No notice for a caller of 0.2.0, and no old names of metrics | Rightly dropped with the code. That caller is still never served |
| `MovingDemand.AtTwiceTheCapacity...` | All ten seeds must pass, and seed 13 is the expected failure | Stricter, with the same limits |
| `page_truth_test` | Back also goes through another site and a sign-out. The countdown stops in a real outage, and not when the link is cut | Stricter. It no longer demands that the browser's cache was used, which the page now forbids. Every text that the clerk sees is still asserted |
| The checker's record, and its joining of tries | A call with one try has no ID, and long records are joined in parts | The rules are unchanged, and every wrong history must be caught both ways. A lost archiving excuses only its own event |
| `memory_test.unfinished_bodies` | At most 500 peers may go unrefused, where the 501st had to be refused | The same bound, without an order among threads |
| `memory_test.stalled_viewers` | It allows twice as many connections as peers | The same load and limit. The default is higher still |
| `PlantedMoveBug`, `elsewhere_stored` | The search begins at seed 71 | The same 2,000 seeds |
| `PeriodTest` | It runs for bundles and rows, and looks for the forgotten key in place of counting | As strict for callers |
| `gateway.examples_test` | Python's and TypeScript's examples moved to `tests/clients` | As strict, but no longer under the sanitizers |
| `payload_damaged` is 500, new routes may be repeats, `ignore=note`, renamed calls, steps that moved into functions | They follow the code | As strict |

`ByHand.AGroupBeginsOnceAllHaveStarted` failed once under TSan on a crowded machine: one founder had rejoined. The test restarted replica 0 and started replica 4 at once. The other three had heard the first run of replica 0, so they could elect a leader before the second was up, and it then rightly rejoins.
That cause is from reading, since the logs were gone. The test now waits for replica 0 before it starts the last, and asserts the same.

### After 702469bb

A second reader (a model), which made none of the changes, read the diff of the tests and the checker up to 155d8363. It ran nothing.

| Test | Verdict |
|---|---|
| `AGroupBeginsOnceAllHaveStarted` | As strict, with one more assertion. The cause fits `founders.cpp`: a founder that was heard once stays heard, the three are a majority, and one that sees a later term while it still waits must rejoin |
| `a_refusal_names_the_date_that_cannot_be_found` | The new code is the manual's, and all three refusals must name their event. Slightly weaker: the archived date is now sent by ID, so it no longer asserts that the refusal names one that was sent by name. The test of a repeated package checks only that refusal's code |
| `old_data`'s `WithoutEndBlock`, and a scenario each of `keys` and `zones` | They run alone, with the same assertions, load and limits. The two scenarios no longer meet crowded cores by chance |
| The importer's `Headings`, `Neighbours` and `Wordings` | As strict. They expect the same runs once the column is ignored, as the manual now requires. `Unread` asserts the new refusal, though only for `Block` and `X` |
| `called_off_events_test` | As strict. The cluster file now keeps the copies' other changes, which the new test of a retired group needs. A new expected failure belongs to issue 75 |
| `page_truth_test` | Weaker, as judged above. It is now issue 82, with a test |
| `warehouse_test` | Stricter. A reference has a zero character, and only that is replaced before the comparison |
| The checker | Stricter. Both excuses are narrower, and have wrong histories |
| `switch_test`, `outcomes_test` and its drivers, `enrolment_test`, `stays_test`, `codec_test` | Cases were added, and some steps moved unchanged into a function |

Each known issue from 75 on (75 to 82, and 84) has its row in `docs/tests.md`, and each test named there exists.

`Heir.ABequestOfArchivesDoesNotGoThroughTheKeysForEach` failed once under TSan, with 59 ms against 58. It held 1,000 events to 200 times the cost of one, which used to be a pass through 100,000 keys.
With keys in bundles one event takes 0.3 ms, so the test compared only the events' own cost with itself. It now allows for that cost, measured before there are keys. A pass for each event would still take five times the limit's other part.
A second reader (a model) found that such a pass still fails it, and that a cheap look at each bundle would not.

## After 39c81843: replace, recover, pace and lost datagrams

A second reader (a model), which made none of the changes, read the diff of the tests and of CI from 39c81843 to 2702a8b4, against the authors' lists. It built and ran nothing.
Of the deleted unit tests of `vouch` and of stays it read only the names. The verdicts are as of 2702a8b4.

### Weaker

| Test | Change | Verdict |
|---|---|---|
| `Firewalls.RecoverBringsBackAGroup...` | Its load ends before the power cut | Weaker. The load failed it, since the benchmark's model does not know that numbers leap after an accepted loss. The model should learn that. Only the runbooks have this fault under load |
| `readiness.a_waiting_founder_joins...` | The fifth replica now runs | Needlessly weaker. The last sale no longer needs the fourth's vote. It should stop the fifth too |
| `runbooks_test` | The same four seeds, with other weights and draws | Not on a list. They may play other stories now, and no record shows that they still follow every runbook. One old host may stay unfenced, where two could, as `recover` promises less |
| `ByHand.RootDoesNotVouch...` | Deleted | It has lost its story. The guard is now in `recover --lend`, with no test |
| Storage's `Vouch.*` | `Examine.*`, `Copies.*`, `HalfMoved.*` | Cuts, changed bits and power cuts are kept. No named test has a last write that only the mark holds reach a recovery, or a choice between two set-aside logs. Stray files and changed budgets are rightly dropped, since no copy counts |
| `ReplierAfterAStall.ReachesNoClientUnderLoss` | After 850 ms it goes on with 12 owed entries of 16 | Weaker for such seeds, which meet no full queue. The set-up was changed after seed 17 failed. The faults and the 250 ms stand |
| The gateway's `AtTwiceItsCapacityHttp1...` | At least 10% of the answers, where it was 80% | Weaker, because the product now gives up answers there. The other tests of overload are as strict |
| `MixedSeeds.PassWithCopies...` | A copy counts as a lost disk, so only a minority moves | Weaker, as copies no longer vote. A copied majority has `RecoveredCopies` and the recovery's seeds. Fewer faults, the same seeds |
| `LeftBehind`, on a power cut around a copy | They assert only readiness | The old ones also asserted the vote that is now gone. Neither sold a seat |
| `Histories.ThatWereRecorded...` | One scenario, for several seeds | Slightly weaker. It records only after the stops, and one datagram is enough |
| `WithoutEndBlock` | It repeats `recover` until that succeeds | Slightly weaker. A first try that fails for any reason goes unseen |
| `going_back_events`, an event that came to the lost machines | It may be archived | It was an expected failure, and now passes by a smaller promise: the loss is reported, and no seat is sold twice |
| `ARushOnSlowLinksIsExpectedToFailToEnd...` | It searches 16 seeds for the miss | Acceptable for an expected failure |

These tests are new, and were eased after they were first written:

| Test | Change | Verdict |
|---|---|---|
| `LossSeeds` | No groups of one. Old machines stop once every group has had a loss. Group 0 waits for the clock. The ledger excuses orders that unbarred old machines lack | All four followed failures. The second and third are known issues 15 and 76. The first was not traced, so it may hide a bug |
| `PlantedSettlementBug`, `no_rule` | Any violation counts | Weaker. A seed that fails without the bug would pass it |
| `RecoverySeeds.Pass` | 40 seeds, for 100. Newcomers get the present file at the end | Not on a list. The journal of the recovery reports 5,600 seeds that pass |
| The benchmark's `LosesWhatReplicasSend...` | It asserts drops, and no share of the stage `resend` | Right, since a slow disk could hide that share. But no test asserts the stage now |

### As strict, stricter, or rightly dropped

| Test | Verdict |
|---|---|
| `moved`, `going_back`, `lost_marks`, `short_copies`, `whose_vote`, `rollback`, `left_behind`, `previous_hosts`, `previous_moves`, `vouch` | They keep the stories of `vacate` and the offline `vouch`. Where that refused, they assert no vote, a refusal without `--accept-loss`, and the sale or no second sale. Several expected failures now must pass |
| `Rollbacks`, the other `ByHand`, `Firewalls.ACopy...` | As strict, with `recover`. Three founders can no longer begin alone, and the test says so |
| `Stays` on deeds and overruling, `can_elect`, `Waits.OfACopy`, `ACopyAsksNoWitness...` | Rightly dropped with their mechanisms. Callers saw none of them |
| `AReplicaThatStillReplaysIsNoStandby` | Nudges had made it weaker with no change of its text. It now drops them |
| `NarrowLeader`, `TimedDisks.Hiccups...`, `SlowCheckpoints` | Stricter. Three expected failures are turned round, with the same faults and loads |
| The nemesis, and random seeds | Harsher replacements, by the real command. Stopped machines refuse datagrams in odd seeds only, so both paths run |
| `senders_test`, `MadeUpIds`, `DivideLoad`, `Consensus`, `Chaos`, `slips_test`, the fixtures of results and logs | They follow the code, with the same assertions |

`WithoutEndBlock` saved a later generation for a cluster ID that other tests share, in a folder that outlasts the run. Each test of old data now has its own.

These could fail by chance on a busy machine. None was seen to.

- `replace_test` takes an image of a running replica, allows no shed call though it does not run alone, and gives new machines only the command's 10 s to start.
- `previous_moves` kills replicas as soon as they log what it then needs on their disks.
- `rollback`, `vouch` and `lost_marks` do not wait for some replicas to start. `vouch` waits 5 s for them, and `recover` 2 s.

### Mended after that reading

Another reader (a model), who wrote none of these changes, went over them.

| Test | Verdict |
|---|---|
| The three chance failures above, and `whose_vote` | They wait for named events, and assert the same |
| `readiness`, the runbooks' seeds 1 and 25, `RecoverySeeds.MorePass`, `RootDoesNotLend`, `RecoverTwoCopies` | They give back what had been lost |
| `Firewalls.RecoverBringsBack...` | A load runs through the fault again. **Still weaker:** its wrong answers are excused, because the checker does not know that numbers leap (known issue 84) |
| The simulator's fault "wipe" | It spares a group of one, which has no peer to come back from. No earlier test had such a group |

Nobody else has read these: the gateway's metrics now count ten stages, the search for `elsewhere_stored` begins at seed 44, and ASan leaves out recovery's seeds 41 to 100.
`a_silent_group_leaves_room` now waits for the line of each batch's last hold, since an item that needs no group is answered before the holds start. Its assertions are the same.

## After a5724fcb: waiting lists, tails, rest and capacities

A second reader (a model), who wrote none of these changes, read the diff of `tests/` and `.ci/run` up to 6a0319a4, and ran nothing.
No fault test lost a fault, a limit or a seed.

| Test | Verdict |
|---|---|
| The checker, in runs that begin before format 6 | **A little weaker.** It takes either format's `sold_out` and `Extend` for the whole run, so it would miss the new answer before the switch. It had to change, but could go by each entry's format. `MayReturn` pins format 5's `sold_out` |
| `clients/installed.py` | **A little weaker.** The environment now sees the system's packages, for `h11`. An import that the wheel does not declare would go unseen |
| `MovingDemand`'s model | Same seeds and limits, and two expected failures must now pass. **Its load is easier:** a full group takes 4/54 of its bytes from a mover, not 1/50. That follows `Mover::kWindows`, but as a literal, so these two would pass without the product's change |
| `Balancing.TroubleThatMostGroupsShare...` | Rightly turned round, with the same faults: it demanded that four groups shed beside one with room. The old limit stays for trouble that all five share |
| `Firewalls.RecoverBringsBack...`, `Leaps` | Stricter. No wrong answer is excused any more, which mends the weakness noted above |
| `World::settle`, `Backups::restore`, the inventory's model | Stricter. `settle` could end between two batches of retries, and has the same time limit |
| `AnEventThatIsUsedAgain...` | As strict. The newest counters are now bits, so it needs twice the gaps to reach a forgotten one |
| `KeyIndex.IsExpectedToFailToLevelOff` | Rightly dropped. `SmallBounds.MemoryLevelsOff...` asserts the bound and the retries, across a restart |
| `AClientsPagesAreWrittenInKeyOrder` | Keeps its five pages for format 5, and adds format 6 |
| `MadeUpIds`, `Sale.ARetryRunsOnce...` | They first make the event busy, as a strand now needs. The assertions are the same |
| `Agreement` | Demands all that it did, and `SoldOut`. The new exception for flipped bits covers only answers about lists |
| `Seeds`, `LossSeeds` | Split, with the same seeds. Rest and tails shift their timing, so a seed that once failed may no longer tell its story |
| `Meter`, `BacklogTest`, `Movers`, the gateway's harness and browser, the fixture of results | They follow the code, with the same assertions |

ASan leaves out the new `UnequalGroups` scripts, and no older test.

## After 66795804: witnesses, awaited places, a swamped gateway and a shorter CI

A second reader (a model), who wrote none of these changes, read the diff of the tests, the checker, CI and the product up to 04991f62.
No test lost a fault, a limit or a seed. Each new test asserts something.

| Test | Verdict |
|---|---|
| `RecoverySeeds` | The same seeds and limits, with three more checks, but each seed plays another history. **Gossip is thinner:** other groups pass it on in 15% of the seeds, where it was 50%. The new check of rank excuses any seed in which an `--accept-loss` was refused or cut short |
| `ListSeeds` | Harsher, with a bot. **The pinned seeds 7468 and 16715 may no longer tell their story.** `AMoveTakesATail...` scripts that bug |
| `CommitWatch.IsExpectedToFlag...`, deleted | Its story is kept in `HoldTime`, with the same 7 s, and now asserts the deadline that a caller reads |
| `LossSeeds`, the checker's excuse for older formats | Stricter. Old machines are stopped less often, and an event that has answered in format 6 may not go back |
| Known issues 87 to 90 and 101 | Rightly turned round, with the same faults. The fixture of 87 now logs the claim itself, so only the scenarios show that `add-group` does |
| `Overload` | Stricter: the floor is 80% again. Its model never has more than one unread connection for HTTP/2 or batches, so no test swamps a thread with those |
| Calls of `recover --accept-loss` | They gain the true `--group-count`, and assert the same. Its absence has tests of its own |
| CI | It runs and lints all that it did. TSan had never run the three programs that it no longer builds. ASan's programs now contain the idle hooks, so only the stages `test` and `tsan` run the program without them. Under ASan the gateway recycles no memory, so only TSan watches its spares |

### Earlier changes that had no second reader

| Test | Verdict |
|---|---|
| `unfinished_move_test`, `blind_guards_test`, deleted with `vacate` | Their stories are in `moved`, `going_back`, `short_copies`, `vouch` and `wrong_directory`, and three expected failures now must pass. **Slightly weaker:** no scenario has a lone copy join a leader while a peer is dead, which only `LeftBehind` does. The advice to a vacated copy went with the command |
| `previous_imports_test` | As strict. Eight stories moved to `older_imports_test` with their assertions, and start from folders that 0.3.0 left. Only retries through a running 0.3.0 are gone |
| The simulator's `node.cpp` | It calls the real `vouch`, and only the newest proof counts. The check that a vouch falls only for a missing stay went with that rule. A move now counts as a lost disk, as judged above |
| `sim/left_behind_test.cpp` | The faults and the promise that no seat is sold twice are kept, here or in `RecoveredCopies`. Its tests of power cuts still assert only readiness |
| The runbooks' `moves.py` and `manual.py` | Retold with `recover`, which must report no loss after a move and may be cut short. The buyers' check is the same. **Fewer faults in one place:** `vouch` was killed after a counted number of syncs, and `recover` is killed only after a drawn time. Starts still are, by count |
| From 64ae7174 to 66795804 | Only additions, and `installed.py` is strict again: the client sees `h11` and no other package of the system |

### Chance failures in `going_back_events`

The same reader mended these, and nobody else has read the changes. Faults, limits and assertions are the same.

| Cause | Mend |
|---|---|
| `a_group_does_not_settle...` failed 4 times in 121 on crowded cores: the last replica to start exited with 1. `Machine.copy` rewrote the cluster file in place. With that write held open for 50 ms, the same replica found the file empty and exited so | The file is replaced in one step. It then passed 66 times of 66 |
| A group that group 0 has yet to accept is no witness, and the scenarios did not wait for that. One run found group 1 still waiting, though none failed | They wait for it |
| A repeated `recover` that meets an election would ask for `--group-count`. That is from reading | It passes the true count |

The checker took a read's answer as proof that its event was in format 6. Seeds 5041 and 18536 of 20,000 then failed, since a read goes by its replica's format, which can be ahead of the state that it reads.
Now only a write is proof, and both seeds are pinned. That change had no second reader. The three mends to `going_back_events_test` and `machines.py` had one, as did the count of fences for vacancies.
