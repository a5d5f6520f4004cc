# What the mark costs, and which thread moves it

The mark adds a second sync to every acknowledgement. We measured three builds with `storage_speed`,
taking turns, on a 32-core VM where others were compiling. Median microseconds from append to report:

| Load | Own thread (kept) | Writer's thread when idle | No mark (unsafe) |
|---|---|---|---|
| 200 x 1 KB/s | 838, 1183, 1044 | 1178, 1264, 880 | 818, 927, 1061 |
| 1,000 x 1 KB/s | 550, 689, 594 | 606, 619, 520 | 465, 434, 428 |
| 10,000 x 10 KB/s | 709, 813, 671 | 814, 810, 765 | 342, 459, 372 |
| 50,000 x 10 KB/s | 992, 1041, 808 | 957, 864, 999 | 373, 376, 452 |

The mark costs about 0.15 ms for a lone record and 0.6 ms at 500 MB/s, where its write queues behind
the log's on the same device. All three kept up with every load.

I expected that letting an idle writer move the mark itself would save a lone record one wake-up
(commit c6770d1). The gain was lost in the noise, and the p99 at 1,000 records/s was worse in all three
runs (2.5 to 4.1 ms against 1.0 to 1.1), so it was removed. The build with no mark was the kept one
without its call to `Mark::move_to`.

The mark cannot simply share the log's sync. If it reached the disk first, a power cut of the whole group
would leave every mark ahead of its log, and every replica would rejoin. But it can if it carries a copy of the
frame, which recovery then puts back (feda5e0). That is cheap only for a frame that fits its block, which a lone request's does. With the other changes of that
time, a lone request's median fell from 1.64, 1.69 and 1.91 ms to 1.27, 1.49 and 1.34, in turn. Its price is payloads in the marks folder.
