# Alerts, and the metrics that they lacked

| Question | Rejected | Chosen |
|---|---|---|
| Eight names that `promtool` refuses | Renaming them in `status --json` too, which would break scripts for no gain | The metrics' page converts by the name's ending, so a new figure in milliseconds needs no code |
| Sales | Counters on the path of a write. They would count a replayed log twice, and miss a snapshot | Sums of the totals that events keep anyway, for at most 256 events at each sample |
| A backup's age | A file for the node exporter, which a container's job does not have. Or the end of the backup's lease, which comes before the backup is verified | `backup` tells group 0's replicas once it has verified, and each keeps the time in a file |
| A group that is wholly down | `up == 0`, which needs the job's name, and misses pods that are gone | Any group that was open within a day, and has no leader now |
| The rules' test | Series written by hand, which would pass after a metric was renamed | Series scraped from a running cluster. Each case changes some, and exactly its alert must fire |

The alerts read only what a caller or an operator would notice, and none of flow control's own gauges. The test's faults are changed values, not real faults, and it evaluates every five minutes, so it does not check how soon an alert fires.

## Details that the manual leaves out

As they stood at 66795804.

- *The status command.* It warns of whatever needs you, such as a clock that is over 5 s off, an outdated cluster file or a damaged
  checkpoint.
- *The status command.* A replica logs to standard error, and gives the reason for each change of role. If 1 MiB of lines goes unread, it
  drops further lines so that the sale never waits.
- *Health checks.* A long start stays live for as long as it computes, uses the disk or asks for its peers.
- *Health checks.* A replica is not ready once it has waited 5 s in vain to sync a write, to apply an entry or for room in its log.
  `status`, `/readyz`, `/v1/cluster` and its log say which. A disk that hangs in an idle group shows only after the next request. Nor is it
  ready if its `sale.key` lacks the key that most of its group uses, or once the group has been unable to tell the time for a second.
  `status` also names a replica whose `replica.key` differs.
- *Alerts (alert, after `tessera`; what you do).* `CallsFail`: Over 1% get 429 or 5xx. If no group has an alert, add gateways or check their
  network.
