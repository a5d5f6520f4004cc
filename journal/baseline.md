# The baseline

The tag `baseline` is commit a58044affec690f0e1ad53607e095a43b5f00ac3. `make build` fails there, on the
layer check alone, so build it with `cmake -S . -B build -G Ninja && ninja -C build tessera`.

One group on one 32-core AMD EPYC virtual machine, for 10 s, with
`scripts/sweep --tessera BASELINE/build/bin/tessera onsale@RATE`. Every run passed the check.

| Requests/s | p50 (ms) | p99 (ms) | Cores, busiest replica | Memory (GB) |
|---|---|---|---|---|
| 200,000 | 4.9 | 22.8 | 1.62 | 0.63 |
| 300,000 | 5.2 | 67.3 | 1.91 | 0.74 |
| 400,000, three runs | 14.3, 8.2, 9.3 | 256, 48.9, 61.1 | 2.05, 2.11, 2.08 | 0.82 |
| 400,000, commit 8f04f1c, in turn with those | 12.8, 5.6, 5.1 | 47.5, 28.5, 19.6 | 1.64, 1.81, 1.86 | 1.93 |

The host was busiest during the first pair and the run at 200,000, which may understate the baseline.
