# Where the time goes at 26fe230d (after the reader)

Two rounds so far, in turn with a5724fcb, on an idle 32-core machine with a quiet host. Every run passed its check. Waits are in ms. [The manual](../docs/performance.md#one-machine) has the commands.

| | a5724fcb | 26fe230d | Target |
|---|---|---|---|
| 400,000 a second on disk: p50; p99 | 7.1, 7.4; 24, 18 | 6.2, 5.9; 16, 13 | 5.5; 11 |
| A replica's µs for a request; the benchmark's | 3.5, 3.4; 8.1, 7.8 | 3.7, 3.8; 9.2, 9.6 | 2; 5 |
| 600,000: p50; p99 | 10.6, 12.6; 49, 40 | 8.7, 10.7; 32, 29 | 20 |
| Thousands answered of 1,300,000, in memory | 883, 880 | 1,090, 1,079 | 1,200 |
| `one-show.toml`, of 1,500,000 | 1,021, 1,000 | 1,493, 1,462 | 1,500 |
| Five groups, of 1,000,000 | | 940, void | 2,000 |
| A gateway's core, of 100,000 in batches; of 45,000 over HTTP/1.1 | 77; 28 | 76; 24 | 100; 45 |
| 400,000 through ten gateways: p99 | 31 | 28 | 20 |
