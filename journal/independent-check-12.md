# The twelfth independent check

An outside tester (a model), which wrote none of the code, recorded what clients sent and got at 54cb30c3, through gateways and relays, and checked each record against a model of the manual.
It started from the recorder of the earlier checks. Its changes (`journal/independent-check-12.patch` at cd0e6771) have a reason each. They follow the documented changes to the feed, drop every excuse,
add archives, renames, drains and retirements, and check rolling restarts in rushes again. The checker still catches all 21 forged records.

| Runs | Tries | Replayed against the model | Faults | Moves | Drains | Retirements | Archives |
|---|---|---|---|---|---|---|---|
| 18, in groups of 3, 5 and 7 | 2.76 million | 1.83 million | 614 | 1,250 | 114 | 3 | 1,166 |

No record showed a lost sale, a double sale, a stale read or a changed answer to a retry. By a script it found [record5-1](bugs/record5-1-two-clocks-under-5-s-ahead-decide-after-a-restart.md).

Five runs raised an alarm, and a nineteenth stopped where the manual asks for `vouch`, so its record went unchecked. The machine was busy.

| Alarm | Verdict |
|---|---|
| Waits of 1.3 s and shed calls after a follower paused (one run) | Not seen again in a run aimed at it |
| Calls were shed in rushes over the tester's delay line of 10 ms, also with no fault (two) | Not explained. The same rushes passed without the line |
| A 429 or 504 under a reused name named the archived event (three) | The gateway's cache of names is documented, so the check now allows it |

Backups, restores, `vouch`, imports and the page were left to other testers.
