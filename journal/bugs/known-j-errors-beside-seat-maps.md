# Two runs of seat maps had error answers of unknown status

Known issue j, from the manual's timings. **Reproduced, most likely.**

**How it showed.** Two runs of `scripts/bench-gateway 5 512 --maps 0,8,64,512` had 273 and 160 errors among 1.5 million answers. The script keeps no statuses.

**Tried.** A copy that notes each error, kept to four cores. The whole series had none. With six busy loops on the replicas' two cores it had 200, and all were holds that got 429 `overloaded`.
That is the documented answer of a group that is past its capacity, and no map failed. The first runs' statuses are gone, so this is no proof that they were the same.

**Test.** None.
