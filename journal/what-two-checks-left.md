# What the fifteenth and seventeenth checks left

| Find | Now |
|---|---|
| A request ran twice across a restore and a second switch | [Mended](bugs/strand-id-runs-twice-after-a-restore.md) |
| A spare that 0.2.0 restored gave out a lost cursor | [Mended](bugs/older-spare-takes-a-lost-cursor.md) |
| 0.2.0 disowned the retry of an addition, or of a file with two sides | [The first is mended](bugs/older-program-disowns-a-retry.md) |
| `group open` said that a waiting group takes events | It says what the group waits for |
| `group retire` did not end on a waiting group that 0.2.0's had closed | Such a group still answers that it waits, so it is written off |
| 9 and 10 adjoined in 1 3 9 10 4 2 | A row that changes once between odd and even is split there, if it turns or goes in twos. The first rule also split the 101 102 of 5 3 1 101 102 2 4 6, which a test caught |
| Before the switch, `bench` took an outage of over 5 s for a flaw | It reads such a group's gaps from the feeds. It still misses one if the group switches, or the event is archived, before the run ends |

## Seed 352 of the newcomers: the check was wrong

It reported that group 3 had answered entry 61 before entry 57 was sent. The trace shows that entry 57 was group 0's. An event was reserved in group 3, which retired before the creation
got through, so its heir created the event. No move brought it, and the checker took the group from the event's ID. The simulator now tells the checker whose log it is, so those answers are
checked against group 0's. It also requires that no other group sells an event that never came to it. `bench` could raise the same false alarm, if a group retires in the middle of a creation.

## A hold that ran out in an idle group of 0.2.0: no answer is wrong

Such a hold can be bought after the upgrade, because the idle spell counts as an outage. But reads go through the log too. Had any answer shown the hold ended or its seat free, that entry would have ended it for good.
So nobody was told anything that the purchase contradicts, the seat is sold once, and `expires_at` is only a hold's earliest end. A shop that goes by its own clock is told by the changelog to release the hold.
`a_hold_that_it_left_to_run_out_ends_late_but_only_once` has both cases, from the real 0.2.0.

## A group that 0.2.0 wrote off, and that cannot reach group 0: no rule can stop it

Its files, and all that it hears, are those of a healthy group of format 3 that is cut off from group 0. That one must go on selling, and may run 0.2.0. So any rule that stops the first stops the second.
`one_that_is_written_off_before_the_switch_and_cannot_reach_group_0_stops_selling` is expected to fail.

## Were the testers' own changes to tests as strict?

Someone who wrote none of them read these.

| Change | Verdict |
|---|---|
| `ClockSteps` sums an outage's parts | Stricter. Hung disks keep the 5 s that they had |
| The expected failure of a written-off group, and the new tests of enrolment, labels, lengths and spills | They only add. `ClaimGroup` names its format, with the same assertions |
| `--host-changes` and `--spills` | As strict as 620845a, whose runs are back. But the suite no longer has either with `--upgrade`, nor spills with `--clocks` or narrow links. Only sweeps do |
| `FarSiteMisses` searches 150 seeds, where it named one | As strict. The fault, the load and the 3 s are the same, and each run is checked. Neither form notices if the miss gets more common |
| `Lifecycle.ALateAnswerShowsTheMomentOfItsRead` restarts before its read | As strict. It still requires a deferred read, with the same assertions |
| The datagram fuzzer lets a client take a new run | As strict as 620845a, which lacked that check. The flag turns off no other |
| `the_proofs_of_deleted_clusters_do_not_pile_up` expects one file | As strict. The count is still exact, so a lost proof fails it |
| A simulated test may take 600 s of processor time and 1,800 s in all, where it had 600 s in all | As strict for the product, whose limits are in simulated time. A loop is stopped after as much work. A test that hangs idle is stopped later, and so is any outside CI |
| The simulated operator counts a volume from before a rejoin as a lost voter | As strict. It counts only a harmed disk that a good one's newer membership excludes, and vouches only for good disks, as the runbook says. But that replica still calls itself a voter, so a real operator has less to go by |
