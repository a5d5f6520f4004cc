# Alerts, and the metrics that they lacked

| Question | Rejected | Chosen |
|---|---|---|
| Eight names that `promtool` refuses | Renaming them in `status --json` too, which would break scripts for no gain | The metrics' page converts by the name's ending, so a new figure in milliseconds needs no code |
| Sales | Counters on the path of a write. They would count a replayed log twice, and miss a snapshot | Sums of the totals that events keep anyway, for at most 256 events at each sample |
| A backup's age | A file for the node exporter, which a container's job does not have. Or the end of the backup's lease, which comes before the backup is verified | `backup` tells group 0's replicas once it has verified, and each keeps the time in a file |
| A group that is wholly down | `up == 0`, which needs the job's name, and misses pods that are gone | Any group that was open within a day, and has no leader now |
| The rules' test | Series written by hand, which would pass after a metric was renamed | Series scraped from a running cluster. Each case changes some, and exactly its alert must fire |

The alerts read only what a caller or an operator would notice, and none of flow control's own gauges. The test's faults are changed values, not real faults, and it evaluates every five minutes, so it does not check how soon an alert fires.
