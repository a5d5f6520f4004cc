# The third checks for 0.4.0

Nine outside testers (models) worked on real processes, after [the second checks](independent-check-22.md). Their finds are in [bugs/](bugs).

| Part | Build | Finds | The worst |
|---|---|---|---|
| The core: 27 records, 3.4 million tries, 1,356 faults | 1d063316 | 2 | A mark that was rolled back passed for a move |
| The clients and the importer | 1d063316 | 6 | The repeat of a creation was called not done |
| The operator's tools: 654 random steps and 7 records | 1d063316 | 2 | A damaged replica that started first gave up its state |
| The fixes to imports | dc79dd78 | 5 | Aisle columns cut plain rows apart |
| The fixes to moves | 1008cdcb | 4 | Originals that overruled their copies sold a seat again |
| The fixes to disks and shedding | 9f1d2096 | 3 | A throttled disk fell silent again |
| The fixes to standbys, write-offs and exports | 2a948754 | 2 | Reading a standby aborted its replicas of 0.3.0 |
| The fixes to those finds | cc300316 | 5 | A call-off in format 3 beside 0.3.0 sold a seat again |
| 10 records, 848 faults | de294fe3 | 0 | See below |

No record lost or doubled a sale. Fixes again caused many of the later finds. One of those regressions stays, as known issue 53, since the bug that its fix mends sold twice.
Only the last records have run edc75282, 4786fb88, 230c8ca6 and de294fe3. Nobody has aimed at them.

## The last records

Eight of the ten held at once. One held after the checker learnt that a backup may straddle the switch. In the other a leader handed over, in 16 ms, about a second after slow syncs had ended.
Seven of that group's calls timed out around then, which is not traced.

The same tester read three changes to tests that nobody else had read. 4786fb88 and 1e595424 are as strict, but for `get_ready`, where one look now suffices.
1498d972 is as strict on the bench's logic, but no longer shows that a real stuck replica's digest times out.

## Chance failures

CI refused 1d063316 for [a race in the product](bugs/vouch-refuses-the-history-that-stands.md). The ordinary tests then ran in random order on a quarter of the cores, beside builds.

| Build | Whole rounds | Failures |
|---|---|---|
| 1d063316 | 3, most of a fourth, and most of one under ASan | A random byte that a test took for filler, [a race in a test](bugs/tests-that-could-fail-by-chance.md), and [a light load that was shed](bugs/busy-machine-sheds-a-light-load.md), twice. `Replier.ReachesItsPeersButNoClient` shed one call under ASan, without the machine to itself that CI gives it |
| 9f1d2096 | 1, and most of a second | None |

## Near the machine's limits

[The on-sale](figures-of-0.4.0.md) on five groups fell behind in seven runs of nine, against four for 0.3.0, and one group shed a little in four runs of six, against none.
At 2fcc67e3 the two releases had each fallen behind in two runs of six without a writer beside them, and one group had shed nothing. The hosts differ, so that does not date the cause.
Five more pairs, in the other order, also sampled the disk's counters. The machine's disk was often held to about 500 MB/s, already while the logs were laid out, and five groups write twice that.
Each release fell behind in the two runs where that limit met the sale, and kept up in its other three. So that looks like the machine, and no regression. The one group's shedding is not traced, and is known issue 61.

## Leads

- With three disks of five overloaded, answers once paused for 6.9 s, on an overloaded machine.
- A written-off group of format 4 that returns can stay open, and backups fail until `group retire` is repeated.
- Amid restarts, holds lasted about 2.5 s longer in two records. In another they aged 5.3 s in a silence with brief majorities.
- `tessera-sim --vouched-moves` lost nothing in about 2,800 seeds. With `--rollbacks --host-changes`, seed 612 stalls, and with `--upgrade` too, seeds 216, 292 and 569 make a good disk rejoin.
- `add-seats` refuses the own file of an event of 0.3.0 if it has a column that is now refused.
- `LightLoad.CausesNoHandOver` misses on seed 7, which CI does not run.
- The page's seat search ignores Arabic digits, and drops a picked seat that is searched for.
