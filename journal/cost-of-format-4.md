# What the rules of format 4 cost

`onsale.toml` for 8 s with 1,472-byte datagrams, on an idle 32-core AMD EPYC whose one disk all replicas share. 620845a and ee31553 ran in turn.
Every check that ended passed; one run of 620845a was cut off before its check.

| | 620845a | ee31553 |
|---|---|---|
| One group, 48 clients, 400,000 a second: p99, ms | 30, 43, 25, 23 | 28, 37, 37, 45 |
| The busiest replica's time for a request, µs | 4.0, 3.9, 3.9, 3.9 | 4.2, 4.2, 4.1, 4.0 |
| The clients' and the generator's cores | 6.1, 5.7, 5.8, 5.7 | 6.3, 6.2, 6.2, 6.1 |
| Offered 800,000: thousands answered a second | 615, 595, 590, 563 | 565, 562, 544, 570 |
| Five groups, 300,000 a second: p99, ms | 33, 41, 31, 42 | 34, 47, 38, shed |
| The same on a second machine | shed, 455, 38, 39, 36, 31 | shed, 45, 31, 31, 33, 37 |

**The on-sale is about 5% dearer**, for replicas and for clients. The changes were not timed apart on this machine. The likely cause is
[the random IDs and salts](copies-of-a-process.md), which cost clients 7% and apply 0.2 µs on a busy one. [One owner](one-owner.md) took 2% off apply's instructions.

An earlier pair of builds, with 8d17d05, gave p99s of 17, 25 and 25 ms against 28, 25 and shed. The host kept that last run waiting for 72 s of processor time.

Five groups on one disk sometimes stall for seconds, with elections, in both releases. In the one such run whose stages were kept, the log's sync was the largest part of the median. That was not traced further.
