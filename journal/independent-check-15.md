# The fifteenth independent check

An outside tester (a model), which wrote none of the code, tried to break four new rules on real processes at 428fc4a, beside the real 620845a.
Each replica's wall clock was set through a preloaded library. The tester made the fixes below itself, but for the second.

| Rule | Tried, without a find |
|---|---|
| Added seats | Eight ways to spoil a label, through the gateway and the command line. 125 ways to save two files. Confirmations that were rounded, stale, for another file or layout, or sent three at once. Keyed retries after a move, a new price, a restore and the upgrade. Partial files from a new gateway and command line, under leaders of both releases |
| Sides | 47 rows, some across tiers |
| Numbers and lengths | 13 forms of a buyer, and 14 ways to frame a partial refund |
| New groups | 12 races of a first start against a write-off, of which each won six. A waiting group through a wiped replica, restarts, backups and a restore |
| Holds | Steps of 6 s to 50 years both ways, on minorities and majorities, and steps among mixed releases. Pauses and outages. 24 steps during moves, and moves between clocks that differ. Extensions and a closing time across a pause |
| Under load | 42,599 requests with holds of 2 s and 68 moves, amid pauses, kills and steps. The checker found no flaw |

The page and the C++ library's additions were not tried, nor hung disks. After the fixes, the load, the races and the extensions were run again, with no find.

## Finds

| Find | Now |
|---|---|
| After the switch, 0.2.0's `add-group` founded a group that sold unaccepted. A write-off lost its order | [Fixed](bugs/older-add-group-founds-a-group-that-does-not-wait.md) |
| After a backup of format 3 was restored, the gap's `returned` took a lost cursor, so a viewer kept a wrong map | Its author had found it too. The fix passes the tester's script |
| A body after `Content-Length: 0` made a partial refund whole. 0.2.0 refused that if both came together | Refused again. A body that comes later still cannot be seen |
| A gateway's dry run said that `Süd` was missing from a file that encoded its accent otherwise, and not why | It gives the `errors` too |

These remained, and [most were mended later](what-two-checks-left.md):

- A group that was written off before the switch, and cannot reach group 0, goes on selling. The manual says so.
- The lost cursor is still taken if 0.2.0's `restore` made the directories, and this release is the first to start them. The manual says to restore again.
- A hold that ran out while a group of 0.2.0 was idle can be bought after the upgrade. The changelog says so.
- 0.2.0's gateway answers `id_reused` and `not_done` to the retry of an addition that this release has made. The same goes for a creation from a file whose sides are now apart, which gets `name_taken` without a key.
- Sides are not seen in full-width or Arabic digits. Nor are they where seats are left out on both hands of the change, as in 1 3 9 10 4 2, whose 9 and 10 adjoin.
- A confirmation also holds for another event with the same places.
- 0.2.0's `group retire` does not end on a waiting group that cannot reach group 0. After that, neither does this release's, until the group is stopped.
- `group open` says that a waiting group takes events. While a creation and a move waited for one, it logged about 4,000 entries.

## Were the changed tests kept as strict?

The tester read the changes since 620845a to the tests of manifests, additions, wording, groups, clocks and holds. [Their authors' reasons](changed-tests.md) are listed apart.

| Weaker, and mended | How |
|---|---|
| `ClockSteps` let a hold lose 5 s for each part of every outage | It may lose none of an outage of over 5 s, unless the clocks stepped back or the disks hung. All pass |
| The four seeds of `ALateStepOfARetiredGroupBeginsNoArrival` no longer replay their runs | A test of that name in `Enrolment` takes the steps itself |
| Both expected failures of written-off groups became tests of format 4, though the bug remains at format 3 | The first is back, in `older_groups_test.py`. The second has the same cause |
| No test added true labels beyond ASCII any more | `test_true_labels_that_a_wrong_code_page_could_make_are_added` |

| Still weaker | Why |
|---|---|
| `ClockSteps` lets a hold gain 1 s for a step and 2 s for an election, and `steps_test.cpp` is gone | The rule gives that time, and the looks are gone |
| d131133's answers are compared without `title` and `detail`, and as JSON | So is the promise |
| Seed 7903 of the moves is another run | The journal does not name what it once found |

| As strict, or stricter | Why |
|---|---|
| The scenarios that moved to `older_groups_test.py`, and `a_host_does_not_deny_an_event...` | Only the founding format differs |
| `a_retirement_that_cannot_end...`, and the tests that now confirm an addition | The same assertions, after another set-up |
| `clock_test.py`, `FrozenHolds`, and the feed of a moved event | They bound the hold's gain on both sides |
| The expected failures of `ClockSteps` | Each asserts the right result under the same fault |
| The oracle's check of `stepped`, and the checker's standstills | The model takes gaps from the times alone, so it does not trust the flag |
| The seeds of moves, and their restores | The limits are the same, and enrolment is checked too |
| The tests of guesses at dates and code pages | The rule that replaces them refuses a spoilt label in a whole venue without a guess |
