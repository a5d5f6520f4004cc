# The checks for 0.4.0

Seven outside testers (models) worked on real processes. Each find has a file in [bugs/](bugs).

Commit fc98a52f keeps the unreleased work that followed 6748e4c6, with its features, its speed work, and the eighteenth to twentieth checks. CI had refused it. Commit 95b18697 returned the tree to 6748e4c6, and only fixes were taken from it.

| Part | Build | Finds | The worst |
|---|---|---|---|
| The core, with a record of 629,529 tries and 205 faults | 6748e4c6 | 2 | A queued call ran twice in a clone |
| The clients | 6748e4c6 | 6 | A dry run became real |
| The operator's tools | 6748e4c6 | 2 | No backup passed a short queue |
| The fixes to the importer and the gateway | 0a8497d5 | 6, four of them regressions | `All areas` sold the house twice |
| The fixes to files and votes | 2c62a2cb | 7 | Three double sales after a move without `vacate` |
| The fixes to groups and restores | About 7d250443 | 3, all regressions | A creation's key took effect twice |
| Records of 205,991 tries and 47 faults, with a restore and an upgrade | a655e258 | None that stood | See below |

## The records after the fixes

They showed no lost or doubled sale, but the checker has 0.3.0's rules, and passed none of them.
It expected a pool to grow although the file left out its channels, which is now refused. That may have cut short its checking of those events. It also saw holds stand still for 0.5 s after the restore, which is probably the new rule for standbys.

One more record, of 60 s and 19 faults on 00cba692's source, used the new rule for pools. Its only flaw was that one event's holds stood still for 2.3 s, where gaps under 5 s should count as time. That errs towards the buyer, and was not traced.

No tester has tried the fixes to clocks, shedding, stalls, the library's lifetime or the page, nor those of the later finds.

## Scripts that the fixes made wrong

| Script | Why it cannot tell now |
|---|---|
| `votes-known-L5` | It requires the very sale that the fix prevents |
| `hosts-7` | It moves two of three replicas and starts only those, which now takes `--vacated`. With that flag it holds |
| `upgrade-1` | It vouches for a log of 0.2.0 without its mark, which now takes `--accept-loss`. With that flag and `--vacated` the replicas of 0.2.0 then sold nothing, which was not traced. It held at 27934403 |
| `upgrade-4` | It needs the replicas' code for a gateway of 0.2.0, which is gone. Retries of refused additions get 422 and 500 |
| `backup-3` | Its second check compares positions of two groups' logs |

## Leads

- A replica with another cluster's `sale.key` is shown as ready. Seen once.
- A pool that was imported with `more`, and has its section's name and size, is refused when the manifest is posted back as JSON. Seen once.
- A copy that was vouched for, reboots and starts without a second vouch needs three witnesses, not all four. By reading.
- After one failed move, a drain that is making progress could fail after 30 s. Backups' leases can be shed. By reading.
- A parcel is served without a look at the asker's role. The asker must already know its digest. By reading.
- fc98a52f also lists a balancer that takes stalls for demand, and gives a group that was added in an overload no share.
- `KnownIssues.BehindSlowLinksAnswersResumeButPurchasesWaitOver3s` fails its last assertion on 5 seeds of 8, in 0.3.0 too. Its own seed failed on some builds between, and passes now only because timing shifted again.
  So do `Hollow.ASnapshotThatNeverEndsFillsNobodysMemory`, `Rush.FromThousandsOfClientsCostsOnlyTheExcess` and `CrawlingDisks.AFailoverTakesNineSyncs` on about 1 seed of 24. Any change to the protocol may fail them.
