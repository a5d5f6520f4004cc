# Fitting the checks into one run

**Problem.** Five stages build the tree four times, and the aim is 15 minutes on 32 cores. All times
here are from a busy machine, with 14 compilers.

| Choice | Before | After |
|---|---|---|
| Tests at once: 8, then 16, so two fault tests run side by side | 212 s | 119 s |
| Fault tests under TSan: all 40 passed once, and about half are kept | 120 s, alone | 119 s, with the rest |
| The three fuzzers one after another, then at once | 3 x 20 s | 21 s |

**Reports that nobody saw.** A sanitizer stops the process that it catches, and a fault test is built
to outlive a stopped replica. So reports now go to files, and any file fails the stage. With GCC's
shared runtimes UBSan ignored `log_path`, as a one-line overflow showed. The static ones honour it.

**The RocksDB suppression.** Without it, the store, RocksDB, service, backup and server tests gave 28
reports. In each, RocksDB made both accesses: in its memtable, its range tombstones or its first
start. Several of those frames have no symbol, so it cannot be narrowed by function.

**A bare system.** In a minimal Debian 12 with only `make`, on 2 cores and with no compiler cache,
`make demo` took 537 s and `make tests` another 528 s. The largest process took 577 MiB. The 577
tests then took 582 s, and their largest process 1.8 GiB.

## From 50 minutes towards 25

**Problem.** By 620845a a cold run took 46 to 55 minutes on 32 cores. The stages ran in turn, each
ended on a few long jobs, and cluster tests ran two at a time. The limit is 30 minutes, with no test
left out or loosened. The figures below were taken piece by piece, with every core busy.

| Work | Processor minutes before | After |
|---|---|---|
| The plain build | 70 | 31 by units alone |
| The ASan build | not measured | 71 |
| The TSan build | not measured | 33 |
| The previous release | none | about 30 |
| clang-tidy's pattern checks | about 100 | 20 |
| Its analyser | about 140, by samples | the same |
| The simulator's tests | 30 | the same |
| Those that ASan runs | about 125: 20, times the 6 of three samples | the same |

That is about 500 minutes, or 16 on 32 cores. Cluster tests are different: they mostly wait.

| Tests, run one after another | Seconds | Cores used | Cores claimed |
|---|---|---|---|
| 108 under load (`faults`, `hosts`, `bench`) | 468 | 1.0 | 8 |
| 50 of those under TSan | 324 | 3.1, and at most 4.8 | 8 |
| 128 scenarios | 572 | 0.2 | 2 |
| 4 in a browser | 310, and 116 for the longest | 1.0 | 2 |

**Units.** A dozen private names clashed. The simulator replaces `check_failed` by linking its own
first, which works only while that function has an object to itself, so its file stays out of the unit.
The codecs of `Command` and `Result` are now compiled once, and ten modules without hooks have no
hooked twin, which saves about two minutes of each build. We had expected much of the codecs, but
after units they were 4% of all object code. Under ASan the inventory's unit took 334 s and 2.5 GB,
because `[[gnu::flatten]]` inlines a whole codec with every check. Without that it takes 144 s.
Units change what is inlined, so we timed the on-sale in `inventory_benchmark`, in turns: 550 and 570 ns
a request before, and 506 and 518 after.

**The lint.** The analyser looks only at the file that it is given, and so do the checks for unused
declarations, so those still read each file alone. To see that nothing is lost, we planted the same
mistakes in a module, a test, an example and two files that are in no unit, and one in a
header. The old way and the new gave the same 287 findings, of 56 checks.

**The schedule.** Three ways were weighed, by sums from the tables above.

| Way | Minutes | Verdict |
|---|---|---|
| Three sets of eight cores for clusters, and one for the rest | about 30 | A set is mostly idle, and nobody else may use it |
| All computing first, then all clusters | about 30 | The same waste, in time and not in space |
| Computing at idle priority, beside the plain and ASan clusters | about 24 | Chosen |

TSan's tests and those that allow no shed call have failed beside other work before, so they keep the
whole machine. All builds end, and their files are synced, before any cluster starts. CTest now hands
out 32 cores and not 16.

**A trap.** The replicas of `sale_cli`, `moves` and `backup` warm 1.8 GB of heap each. With twice the
slots, eleven such tests at once could have asked for 99 GB. They now take turns.

**What did not help.** Huge pages for clang-tidy's heap: 7.9 s against 7.6. Keeping no stack for each
allocation under ASan: 55 s against 51, for three of the simulator's tests. Two CTests that start at
once in a new build folder broke each other's lists of tests, so each build now writes those first.

## The first whole run side by side

A cold run of ec54fa2 on 32 cores took 1,558 s, with some other work on the machine for its first ten minutes. The builds ended at 370 s, the lint at 1,009 s and the simulator under ASan at
1,200 s. TSan's tests took the last 294 s. No test missed a deadline. One simulated test took 561 s of its 600 at idle priority, so those are now limited to 600 s of processor time.

A second cold run, of ee31553 on a quiet machine, took 1,544 s. Under ASan, `NarrowPaths.ThroughARouter...` shed 10 calls of 1,600, beside three other clusters, the simulator and the lint.
It is short of processor time there: of six runs each, it shed in none under ASan on eight cores and in one on two. Without ASan, both releases had the same waits on four cores, and 620845a shed once on one core.
So ASan's clusters under load run as they used to, two at a time with nothing beside them.

## After the merge of the shelved features

A cold run of 512b9551 on 32 quiet cores was far over the aim of 40 minutes. The builds ended at 734 s, the plain tests at 1,404 s and the lint at 1,990 s, and the simulator under ASan after that.
One test of the checker took 450 s of its 600 under TSan and held up the rest, so TSan leaves it out. Three simulated tests took 600 to 800 s of wall time under ASan at idle priority. Their processor time was not measured, and the guard against a runaway is now 900 s.

## Caches

clang-tidy takes a third of a run's processor time, so a run that passes leaves a stamp, named after the contents of everything that it read. `clang-scan-deps` lists those files in about a tenth of a second.
The builds go through ccache. Neither shortens a cold run.

## The simulator's longest tests

Under ASan, `LossSeeds.TheFixedSetPasses` and `Seeds.SomePassWithSlowSnapshots` each take over 450 s of processor time, and twice that in wall time at idle priority.
The guards against a runaway are therefore 1,500 s of processor time and 3,000 s of wall time. Splitting those tests would shorten the run, since the tests that need the whole machine wait for them.

## From 43 minutes towards 35

**Problem.** A cold run of 66795804 took 43 minutes on 32 cores, and the limit is 40. The machine is full for about 1,950 s, and the tests that need it alone then take 515 s.
The builds' figures are from Ninja's logs. Those of the lint and the simulator come from their shares of the idle time, and agree with samples.

| Work | Processor seconds |
|---|---|
| The lint. Two thirds are the analyser | about 18,000 |
| The simulator under ASan, which slows it 6 to 9 times | about 14,500 |
| The ASan build | 11,500 |
| The plain and the TSan build | 4,500 each |
| The simulator | about 4,000 |
| The fuzzers' build, and the previous release | 2,000 each |
| Idle, while 24 jobs of the simulator finished alone | about 2,000 |

| Change | Saves, in processor seconds | How we know |
|---|---|---|
| The lint's malloc takes huge pages and a larger cache of freed nodes | 2,250 | Two files, each run both ways at once on one core: 19.1 to 17.0 s, and 26.3 to 22.7 s |
| Tests' own files at -O1, unless they load a cluster | 2,150 | `storage_test` under ASan: 54 to 32 s. Such files took 5,240 s |
| The simulator gets 27 jobs and the lint 21, in place of 24 and 32, so that they end together | up to 2,000 | By sums only |
| Under ASan each module is built once, with its hooks | 1,790 | Ninja's log |
| TSan does not build the three test programs that it never ran | 1,440 | Ninja's log |

That is 15%, or 5 minutes, so the aim of 35 is missed. No whole run had been made when this was written.
A constant differed between the twins, by `#ifdef`, and would have changed the sanitized replicas. It is now a hook, `TESSERA_SIMULATED`.

| Tried | Result |
|---|---|
| The product at -O1 under ASan | It compiles 30% sooner, but two modules at -O1 slowed the whole simulator by 6% |
| More early inlining, or -O3, under ASan | Within 2% at run time, and up to 60% longer to compile |
| Clang's ASan for the simulator, tried with the fuzzers' objects | No faster, and some seeds take another course, so we would run seeds that nobody has tried |
| Huge pages for ASan's shadow | 4 to 15% slower |
| Two frames for each allocation's stack | 2 to 6% faster, which is not worth the poorer reports |
| The lint's malloc for GCC or the simulator | 2% faster, and 8% slower |
| The analyser without reclaiming nodes | 1% |
| No check for use after scope | A module's code shrinks by 42%, but that is a check less |

**What is left** needs a decision about risk. ASan's clusters run two at a time for 237 s on an otherwise idle machine, and three at a time would save about 65 s.

## Details that the manual leaves out

As they stood at 66795804.

- *Tests and CI (rig; how).* C++: `LocalCluster::await_exit`, or `Child::wait`. Scenarios: The process's `wait` or `may_exit`. An end by a
  signal needs `may_exit(SIGNAL)`. The gateway's scripts: Remove the process's file in the cluster's `run/`.
- *Tests and CI.* A scenario marked `@known_issue` is expected to break its promise. If it does not, it says so and passes, since its bug
  may depend on timing.
- *Tests and CI.* The lint remembers in `~/.cache/tessera/tidy` what has passed, and checks only what has changed since. CI compiles through
  ccache.
- *Tests and CI.* The lint and the simulator run alongside at idle priority. The sanitizer stages leave out the slowest tests, and a report
  from any process fails the stage. Of the scenarios, ASan runs only those that `.ci/run` names, because many limit, trace or preload their
  processes.
- *Promises and their tests.* `service.Format5` shows that a sale in format 5 gives that release's answers and stores its bytes, and
  `PreviousWire` that it sends only its fields. `scenarios.keys` rotates every key under load, and `scenarios.following` restores a
  following backup. The `clients.` tests install the TypeScript and Python clients, and kill gateways under them. `clients.warehouse_test`
  copies the feed of orders into PostgreSQL under kills, moves and a restore. `sim.OneLoss` drops one datagram of each kind in turn.
  `Refusals` kills leaders, `Rest` strikes idle groups, `Stutters` keeps stopping replicas, and `UnequalGroups` overloads groups of
  different capacities. The simulator also runs the real code of `replace`, `recover` and the settlement after a loss: see `Replacements`,
  `Recover`, `RecoverySeeds` and `LossSeeds`.
