# The on-sale of 0.4.0 beside 0.3.0's

Builds 6748e4c6 (0.3.0) and ad2de530 (0.4.0) ran in turn on a 32-core AMD EPYC whose disk all replicas share, four times each. Every check passed.
Each run was `tessera bench workloads/onsale.toml --set duration_s=8 --set network.max_datagram_bytes=1472`, and at 400,000 a second also `--set inventory.events=80 --set users=8000000 --set clients=48`.

| Load | | 0.3.0 | 0.4.0 |
|---|---|---|---|
| One group, 400,000 a second | p50, ms | 11.8, 10.8, 11.2, 13.9 | 10.6, 11.3, 11.6, 12.6 |
| | p99, ms | 34, 34, 33, 38 | 25, 32, 35, 37 |
| | Failed, % | 0, 0, 0, 0.002 | 0 in all |
| | The replicas' cores | 8.7, 7.9, 7.9, 8.3 | 7.8, 8.1, 8.0, 8.3 |
| Five groups, 200,000 a second | p50, ms | 15, 3,793, 4,620, 4,964 | 2,449, 4,014, 3,842, 17 |
| | Failed, % | 0, 26, 45, 49 | 17, 37, 38, 0 |
| One gateway, 60,000 a second | p50, ms | 3.7, 3.9, 3.9, 4.0 | 4.0, 4.2, 5.0, 4.1 |
| | p99, ms | 100, 104, 92, 12 | 42, 47, 73, 47 |
| | The gateway's cores | 3.9, 4.0, 4.0, 4.1 | 4.0, 4.2, 4.2, 4.1 |

Five groups write about 1 GB/s in either release. In runs that also sampled the disk, each release fell behind only while the disk took about 500 MB/s.

Near its capacity, 0.4.0 [sheds more](../docs/known-issues.md#time-limits-and-overload). With the one group's load beside 16 busy loops, build 9a0e4313 failed 0 to 15% of its calls in seven runs, with a median of 5.7%. 0.3.0 failed 0 to 10%, with a median of 0.8%.
On two noisy hosts, builds c1f23d54 and de294fe3 shed 0.01 to 6.4% in four runs of six, and 0.3.0 shed nothing.
