# The fourth checks for 0.4.0

Outside testers (models) worked on real processes, after [the third checks](independent-check-23.md). Their finds are in [bugs/](bugs).

| Part | Build | Finds | The worst |
|---|---|---|---|
| The core: 15 records, 3.3 million tries, 1,010 faults | 9a0e4313 | 1 | A new leader that could not commit aged holds |
| The clients | 9a0e4313 | 4 | Creations that timed out shared an ID |
| The operator's tools: 710 faults and procedures | 9a0e4313 | 3 | A call-off after the peers' upgrade sold a seat again |
| The fixes to moves | 9109023a | 5 | Four more call-offs sold a seat again |
| The fixes to imports and retries | 9109023a | 5 | A stated aisle was sold across |
| The fixes to holds and groups | 9109023a | 2 | A leader's death as a hang ended aged holds |
| The fix to the disk's pace | b98b9341 | 3 | It brought elections back, and was undone |
| The second fixes to imports | b98b9341 | 7 | An odd row sold every number |
| The one rule for call-offs | 3276b48b | 5 | Overruling dropped a running peer's sale |
| The last fixes to call-offs and imports | ad2de530 | 4 | Pairs of the tier `Aisle` were cut apart |
| The fixes to hand-overs and holds | ad2de530 | 0 | |
| The fixes to those imports | db181403 | 5 | A missing label passed for a block's end |
| 10 records, 513 faults | ad2de530 | 0 | Eight held. Two shed calls: see the leads |

No record lost or doubled a sale. The fixes themselves caused 18 of these finds. Three fixes were undone for that: [the disk's](bugs/hiccups-pass-for-a-full-disk.md), [`replace`'s](bugs/replace-takes-a-freed-spare-for-a-repeat.md), and most of db181403.
The rest that stay are breaks in the changelog. A copy that takes its original's path before `vacate` needs `--accept-loss`, and the importer refuses or parts [some sound files](bugs/killed-seats-and-ditto-marks-go-on-sale.md) that it cannot tell from bad ones.

No tester has tried 34f30320, which takes most of db181403 back.

Seeds 1 to 200 of the runbooks passed in one run on a9bcd4b8. Seed 1 with `--only move-majority` diverged once after ce55a34a.
Its steps fit [a second copy that broke off at once](bugs/vouch-takes-a-broken-off-second-copy.md), which is known issue 73. Nobody inspected its files, and de294fe3 passed that seed six times, so it is not shown to be older than these fixes.

Of the 151 scripts for 0.3.0's bugs, 143 held on a9bcd4b8, six at a time on twelve cores. Two of the others held when they ran alone: `gateway-8` and `slow-syncs-starve-a-gateway-among-thin-clients`.
`history-known-24` and `stress-known-H7` are known issues 8 and 32. `backup-3`, `hosts-7`, `upgrade-4` and `votes-known-L5` expect steps or answers that earlier fixes changed.

## Near the machine's limits

One group at 400,000 a second shed nothing in nine runs of 9a0e4313 on a quiet host, and 0.01% in two of nine of 2fcc67e3. So the earlier shedding needs a noisy host.
Busy loops supplied the noise for seven pairs. Beside 28 of them on 32 cores, both releases failed about 82% of the calls. Beside 16:

| | Failed, % |
|---|---|
| 0.3.0 | 0.8, 0, 0.8, 6.2, 10.3, 8.5, 0.01 |
| 9a0e4313 | 5.7, 2.5, 15.2, 12.5, 12.6, 1.9, 0 |

The fix that was undone helped five groups on one throttled disk: b98b9341 failed 0, 0, 0.6, 9 and 0% of the calls, against 0, 0.7, 38, 63 and 47% for 0.3.0. So a rule that keeps both gains is worth finding.

## Leads

- In one of the last records, 180 calls that had waited for a frozen event were shed as it thawed, 0.15 s after an election. Ten aimed thaws with smaller backlogs shed nothing.
- In another, calls were shed or waited over 3 s with 1% loss, slow syncs and a delay line that lagged. Some were shed when it lagged little, which is not traced.
- As a pause of all five replicas ended, 150 and 16 calls were shed in two records. Both had clients of 0.3.0. Aimed pauses shed once in 33 with that library, and never with this one.
- After a whole copy is laid over an original that `vouch` has refused, `vouch` still calls it damaged.
- If lost copies were vouched for with `--vacated`, the second `vouch` for their originals needs no flag.
- After a backlog of 16 MB on an experimental build, the lead went round with "clients are not heard". That may be the pause of 6.9 s from the third checks, which did not show again.
- `an_overloaded_disk_causes_no_silence` has seen gaps of 0.47 s, against its limit of 0.5 s. It has not failed.
- `add-seats` does not mention that an existing pool has another price, or other shares.
- Of 396 drawn rows with a tier `Aisle`, 42 have a false pair in 34f30320, against 358 in 9a0e4313. Of those, 23 are numbered from the centre and listed in another order. Nearly all the rest have blocks of one or two seats (known issue 63).
- Nobody has gone back to 0.3.0 in the middle of an overruling.
