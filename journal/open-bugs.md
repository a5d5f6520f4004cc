# What was still open before 0.3.0

An outside tester (a model) read this release's journal for finds that were neither mended nor among the [known issues](../docs/known-issues.md), and checked them against 34e6362b.

| Find | Now |
|---|---|
| The bare commands could give a date other decimals than its series | Mended: the group refuses the `CreateEvent`. Series are new in format 4, so no release has logged such a date. The random histories draw assumed decimals for half of their manifests, so they meet this refusal too |
| [Sides are not seen in full-width or Arabic digits](independent-check-15.md), and nor are missing seats | [Mended](bugs/opposite-sides-are-sold-as-a-pair.md). The file's digest changes, so a retry across the upgrade sends 0.2.0's reading too |
| An event that 0.2.0 imported [keeps its false pairs](bugs/opposite-sides-are-sold-as-a-pair.md) | Issue 15. Only the changelog had said so |
| [curl with `--parallel` may lose a refusal](independent-check-18.md) | Listed. The test shows the early reset, without curl |
| [Two false alarms of `bench`](what-two-checks-left.md) | Listed. The tests give the checker what the benchmark would, so a fix in the benchmark alone would not fail them |
| The gateway at twice its capacity had no test | `gateway.Overload` runs the real rule on a fake clock, with [the estimated costs](gateway-cost.md#twice-the-capacity). It would not notice a cheaper refusal |
| [A replica that begins empty in a spare of 0.2.0](bugs/older-spare-takes-a-lost-cursor.md) could mark the first gap | Reproduced and mended |

## Not listed

| Find | Why not |
|---|---|
| `status` does not warn of hand-written zones, `can-stop` takes no commas, a batch takes no byte-order mark, and an answer's seats cannot be sent back | The manual promises none of these |
| A restart begins the wait for an erasure again, caches ignore a memory limit, and a copy's "not done" speaks only for itself | The manual gives each as a limit |
| [`bench` did not end a run across machines against 0.2.0](five-groups.md) | It was seen once, and [did not recur on loopback](#bench-against-020). Its cause is unknown, so no test can show it |

## `bench` against 0.2.0

Each run was 20 s of `onsale.toml` with smaller venues and `replace_at_sold = 0.5`, against replicas of 620845a. All processes shared three cores, so the generators fell behind, and the runs say nothing of speed.
Every share ended by itself with 0, and every check passed.

| Groups, replicas in each | Shares | Offered a second | Shed | What happened | Ended after |
|---|---|---|---|---|---|
| 5, 5 | 5 | 3,000 | None | 14 events replaced | 22 s |
| 3, 3 | 4 | 200,000 | 65% | 14 moves | 31 s |
| 3, 3 | 4 | 100,000 | 35% | 47 moves, 20 events replaced, 2 elections | 23 s |
| 5, 5, with an MTU of 1,500 | 50 | 20,000 | 95% | 7 elections | 31 s |

One mistake in setting up does stop such a run: if this release's `init` founds the cluster, 0.2.0 refuses the files. Nothing records whether that happened. Separate machines and the full rate were not tried again.

## The scripts of 0.2.0's bugs

Each of the 18 ran once, and 16 found no fault. The two for issues 7 and 8 could not tell, since their recorder needs a value for every field of a hold, and aborts for lack of `replaces`.
Copies that give that field ran once each. The stall shed none of 20,991 calls, on eight idle cores. The rush still showed issue 8: 1,033 answers in its worst second, and 2,026 later.
