# A chaos run answered 37% of its load

Known issue h, from the ninth independent check. **Explained: the machine was starved.**

**How it showed.** `tessera chaos --seed 9303` had a silence of 5.8 s at a load average over 90. Its check passed.

**Tried.** The same seed on today's build, with all ten replicas and the load kept to a few cores.

| Cores | Answers a second, of 10,000 | Answered | Longest silence (s) | Check |
|---|---|---|---|---|
| 4 | 9,979 | All 598,741 | 3.1 | Passed |
| 1, shared | 4,859 | 94% of the half that was sent | 4.8 | Passed |

The replicas need 2.8 cores for this load. With one, the generator itself fell 30 s behind and called the run void. The seed stops whole groups, for about 2 s at a time, and the silence counts that.
The other remark, a check that failed on an incomplete record, did not come again.

**Test.** None.
