# The eleventh independent check

Two outside testers (models), neither of whom wrote the code, recorded what clients sent and got while replicas were killed, paused, cut off, wiped, rebooted and
given wrong clocks, and checked each record against a model of the manual. The machine was busy, so no figure about time was trusted.

| Build | Runs | Found |
|---|---|---|
| d131133 | 15, with about 1.2 million answers; archives, renames, drains and restores too | `history3-1` to `history3-4`, and four bugs that were known |
| b521142 | 7 (seeds 9101 to 9103 and 9201 to 9204), through gateways and relays, with nothing excused | Nothing in the records. By reading and by scripts, `history4-1` and `history4-2` |

The model of d131133 raised alarms at b521142. The second tester traced each to a fix that the manual describes, or to the harness, and changed the model:

| Alarm | Change of the model |
|---|---|
| A channel's standing hold has an `unblocked` change before it | It adds that change |
| A block keeps the prices of its time | It notes the revision |
| The kind `returned` | It moves holds forward |
| A new channel with no place gives `unknown_channel` | It refuses that |
| 234 writes, none a purchase, were in only two logs | The harness had rolled the third back. It allows for lost disks, except for purchases |

The changed checker still caught all 21 forged records. A third model found two of those changes too lenient: `returned` is taken from the feed with no bound, and the allowance for lost disks
counts too many, also for writes after the loss. The next check must tighten both. The fixes after b521142 have not had this check.
