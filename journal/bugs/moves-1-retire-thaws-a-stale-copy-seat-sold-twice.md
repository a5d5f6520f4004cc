# After a retirement a stale frozen copy thawed, and two groups sold one event

`moves-1-retire-thaws-a-stale-copy-seat-sold-twice`. An outside tester (a model) found it on real processes.

**How it showed.** An event toured four groups during a backup. One was down while its target retired. When it came back it thawed its
copy, and a seat was sold twice.

**Cause.** A frozen source asks group 0 in a retired target's name, and group 0 goes by `entered`, the highest epoch at which it knows
the event to have started. The bequest raised that. Group 0's own late `Leave` then wrote a fresh record with a lower value.

**Fix.** `Residences::put`, through which every record goes, keeps the highest `entered` and checks that the epoch does not fall. Entries
that d131133 logged keep their old effect. A frozen heir also takes the place that a bequest names, so that its trail does not end in the retired group.
There is no cost. A value that d131133 has already lowered cannot be recovered, so let moves and retirements end before the upgrade.

**Why the simulator missed it.** Its backups were short, and it never kept a group down through a retirement. `--moves --tours` does. Of its
first 300 seeds:

| Code | Two sellers | Lost trail |
|---|---|---|
| d131133 | 45 | |
| Only `Open` mended | 42 | |
| Only `Leave` mended | 3 | 1 |

**Tests.** `MoveScripts.TheHeirsOwnDepartureLeavesWhatItInherited`, `MoveSeeds.ToursAmidBackupsAndRetirementsPass`, and the planted bug `record_runs_backwards`.
