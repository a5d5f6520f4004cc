# What the fixes of 0.2.0 cost a sale

d131133 and 9cf1010 ran in turn, three times each, on an otherwise idle machine with 32 AMD EPYC cores:
`tessera bench workloads/onsale.toml --groups 1 --rate RATE --set duration_s=12`. Every request was answered, and every check passed.

| Rate | Figure | d131133 | 9cf1010 |
|---|---|---|---|
| 100,000 | p50 (ms) | 4.70, 4.58, 4.69 | 4.83, 4.86, 5.26 |
| | p99 (ms) | 8.35, 8.54, 8.48 | 8.64, 9.09, 9.89 |
| | p99.9 (ms) | 15.8, 19.9, 19.1 | 35.1, 19.7, 22.6 |
| | Replicas' cores | 5.09, 5.02, 4.94 | 4.99, 4.98, 5.08 |
| 300,000 | p50 (ms) | 8.96, 8.99, 9.02 | 8.80, 9.21, 9.38 |
| | p99 (ms) | 14.11, 14.37, 14.37 | 14.02, 14.88, 14.72 |
| | p99.9 (ms) | 15.6, 16.4, 16.2 | 15.6, 17.9, 18.2 |
| | Replicas' cores | 5.67, 5.70, 5.61 | 5.61, 5.74, 5.75 |

At 100,000 a second the median wait is 0.2 ms longer and the p99 0.6 ms, each outside the old range. At 300,000 the ranges overlap, and so do those of the cores.
The fixes were timed together, so this does not say which one costs that. The likeliest is the proof's two writes beside each write of the mark. The gateway was not timed.
