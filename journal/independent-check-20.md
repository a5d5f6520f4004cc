# The twentieth independent check

An outside tester (a model), which wrote none of the code, repeated [the nineteenth check](independent-check-19.md) with what no record had yet: series and packages, changes to orders, cancelling,
the feed of orders, the following backup, rotation of keys, and scoped tokens. **It found two faults in the feed, both now mended.** No record showed a lost or doubled sale.

Its changes (`journal/independent-check-20.patch` at fc98a52f) apply to that check's recorder. `family.py` is the model of a series. Many bodies now have shuffled fields, white space and escapes, anew for each retry.

```sh
export TESSERA_PREVIOUS=/path/to/620845a/tessera
./repeat /path/to/tree out               # the last two of "The runs", on the tree's build, in 5 minutes
python3 check.py out/minority feed_last  # a forgery, which must give BROKEN
```

## The promises

The figures are from `repeat` on 4522c1cf: 304,158 tries under 140 faults and upgrade steps, and 12 restores. The earlier checks of single events ran too.

| Promise | Evidence |
|---|---|
| A series is linearizable across its dates. A package or a change is all or nothing, within both limits, with the right money, and a seat's version rises | 60,895 answers replayed in one order for each series or lone event, while these moved. Every final export equals the model |
| Cancelling releases every hold, whole packages too, and refunds exactly what it says | In the same model. Dates were cancelled in mid-sale, and most were then archived |
| A retry gets its first answer, also after another date is archived, a rotation or a restore | The keys of all live events were retried at the end, and in the restored clusters |
| A backup has all dates of a series from one moment | 53 restored series and lone events each equal one state of the model |
| A point has all that was confirmed before its first time, and nothing that was asked for after its second or after `--at` | 8 restores to random times, with 48 plain events. The command was killed 15 times, and one run kept only 15 s |
| The feed has a record for each purchase, refund and change, as the client was told, in order and without a gap. Archiving waits for it | 80,080 records matched to answers, for two consumers that forget pages and repeat old receipts |
| A warehouse that follows the manual equals the exports, also after restores in any order | 572 comparisons, after 49,596 voided records |
| The sale goes on through a rotation, and a retired key is refused | 6 rotations, in which each host got its files at its own time. 7 calls with a retired key failed |
| A token has only its scopes, also in a batch, and a revoked one gets 401 after 3 s | 337 calls |
| With a majority, answers resume within 3 s | The longest wait that was judged was 346 ms |

In seed 12, none of 393 erased or archived payloads was on a replica's disk after 135 s, while 1,077 live ones were.
`two_parsers.py` sent 7,119 requests, three quarters of them invalid, to gateways from before and after the new parser. Every write got the same bytes from both, and every read the same content.

## Finds

| Find | What became of it |
|---|---|
| A change that both gave up and passed on seats had two records for the old order. The first showed half of the change | It has one, and a package's record of it is `changed` too |
| A restored cluster accepted a receipt of the lost one, and skipped records that it should repeat. A warehouse that had followed an earlier point meanwhile lacked orders for good | [Such a receipt acknowledges nothing](order-feed.md). `old_receipt.py` failed before, and passes now |

## The runs

All had `retained_bytes=1048576`. Threads race, so a seed does not repeat a run exactly. Most builds were merges of work that had not yet landed, and the first rows each lacked some features.

| Seed | Seconds | Options | Tries | Faults | Verdict |
|---|---|---|---|---|---|
| 2 | 30 | | 82,449 | 18 | The model's mistake: it refused an exchange without a net gain |
| 1 | 30 | | 71,907 | 30 | Held |
| 3 | 30 | | 88,011 | 22 | **The first find.** One of the recorder's threads also failed |
| 4 | 40 | `upgrade void inside again` | 187,202 | 107 | The first find, and a lost refund from before the switch that stayed in its purchase's record. The checker also took the wrong export for one event |
| 5 | 40 | `upgrade inside` | 149,022 | 88 | A gap after a second restore. [Another tester had found it](order-feed.md), and the lost refund too. This build lacked the fix |
| 6 | 45 | `minority loss` | 115,105 | 32 | Held, without the feed |
| 5 | 40 | `upgrade inside` | 141,137 | 82 | **The second find** |
| 9 | 60 | `damage move_bytes_per_s=1048576` | 74,636 | 50 | Held, without the feed |
| 10 | 60 | `library minority` | 84,011 | 45 | The recorder's mistake: it archived a date whose cancelling was `NotDone` |
| 5 | 40 | `upgrade void inside` | 168,513 | 88 | Held |
| 6 | 70 | `minority loss` | 126,074 | 48 | The second find again, before its fix |
| 6 | 70 | `minority loss` | 129,504 | 52 | Held, with the fix |
| 12 | 40 | `leak shape` | 60,388 | 34 | Held |
| 5 | 40 | `upgrade void inside` | 137,632 | 80 | Held, on 4522c1cf |
| 6 | 70 | `minority loss` | 166,526 | 60 | Held, on 4522c1cf |

Three more runs left no whole record, by the recorder's mistakes. It gave a gateway of 0.2.0 two keys, gave scopes to a build without them, and kept opening a restored group that had closed for good.

Two checks changed after an alarm. One expected `--at` to take the last point that had begun, where it takes the last that was complete, so it now also forbids any call from after `--at`.
The other let no record differ between clusters. The manual now says to overwrite repeats, so a plain event's purchase may differ after a restore, in `refunded` alone.

## The checker can fail

It caught all twelve forgeries of the first record with the fix: half a package, a wrong difference, a version that did not rise, a wrong count for a cancelling, a restored date that lacks an order,
points that are 3 s too old or too new, an archived date's last record missing, a record with another buyer, no `restored` records, a retired key that was served, and a call beyond a token's scopes.

## Not shown

Two runs at a time shared five cores of a very busy machine, with files in memory. So rates were about a thousand calls a second, states were small, and the new rules for the lead and the balancer were judged only by right answers.
Series had no standing places, channels or changes of price, and only cancelled dates were archived. A retired replica key, streams under a revoked token, TLS, erasure from the following backup and wrong clocks were not tried.

## Repeated before the release

An outside tester (a model) repeated the check on 3c37f7bd, and added trials for the promises that the changes since 4522c1cf touch.
**No record showed a lost or doubled sale or a wrong answer. It found one gap in `vouch`'s guard, which is open at that commit, and one in the recorder.**

| Promise | Trial | Result |
|---|---|---|
| All those above | `repeat`, before and after the recorder's fix | Both held: 267,238 tries under 124 faults, then 247,984 under 122. The second's longest judged wait was 569 ms |
| Cancelling equals releasing each hold and refunding each order, and lasts | `cancel_twins.py SEED`, with 1, 2 and 3 | Held for 21 cancellations of 400 orders: 206 with standing places, 55 in packages, 97 partly refunded and 45 partly passed on. `--control` fails, as it must |
| A date has its series' decimals | `last_changes.py decimals` | Held for 16 pairs. A refused date's name stays free |
| An overdue HTTP/2 call that is `not_done` has no effect, and purchases are spared | `last_changes.py refusals` | Held for 2,855 holds in a flood, with a leader killed. It refused 2,329 of them, and no purchase |
| A stalling leader hands over, and thinned payloads lose nothing | `last_changes.py stalls` | Two hand-overs and a kill at 10,000 calls a second. The benchmark's own checker passed 300,600 answers. The longest silence was 245 ms |
| `vouch` ends a wait that an uncommitted admission hides | `last_changes.py vouch_stuck` | Held: the fix (`journal/bugs/vouch-counts-an-unconfirmed-voter.md` at fc98a52f) works on real processes |
| `vouch` refuses if the others might elect a leader | `last_changes.py vouch_needless 1400` | **Broken** with syncs of 1.4 s. It refused with 0 and 300 ms, and with `--control`, where all know of the admission |

Twin events get the same calls, with channels, blocks and changes of price, while replicas are killed and wiped. Some begin under 0.2.0. One twin is cancelled, and the other is refunded call by call. Refunds, changes and erasures follow.
Their answers, exports, maps, buyers and both feeds must agree, also after restarts, moves and two restores.

**The gap in `vouch`.** `can_elect` wants a majority that all count each other, but an election needs only the candidate to count its voters.
Let the old leader and a new disk have that disk's admission, and a third replica lack it. If their election outlasts four timeouts, `vouch` accepts a fourth, and the three then elect a leader without it.
By reading, the commit before refused this. A sale is at risk only if the operator vouches for an old disk, which the manual forbids, and none was shown lost.

**The gap in the recorder.** Its reboots deleted no proof, because it looked for the cluster's ID in the cluster file's byte order. So they were plain kills, and its rolled-back machines kept their proofs.
That line is in the sixteenth check's patch already, so the reboots of the checks since then should be read as kills. The second `repeat` deleted proofs 33 times.

Two checks of the twins changed after an alarm, and seed 1 then ran again with the same calls. One compared an export's `payload_base64` with the feed, which has no payloads.
The other let no purchase succeed after a cancellation. But if some of an order was passed on, not all of it is refunded, so buying its hold again still names it, as the manual says. Such an order must now have no place left.
The trials of `vouch` first failed to stage their faults. Nobody else has reviewed these changes.

## After the last fix

Another outside tester (a model) ran `repeat` on the program of 6c2a3b0a, which mends `vouch`. **It held:** 264,047 tries under 135 faults. So did `vouch_stuck` and `vouch_needless 1400`.
By reading, it suspected that `vouch` could still misjudge in two cases: replicas of 0.2.0 report no last term, and a voter on probation is counted.
The first was a bug and is mended, and the second is right (`journal/bugs/vouch-counts-an-unconfirmed-voter.md` at fc98a52f).

A third ran `repeat` on 8cb96589, after the fixes to `vouch`, to digits and to the first gap. **It held:** 274,213 tries under 130 faults, and so did both trials of `vouch`. None of those runs stages the three fixes, which rest on their own tests.
Nor does this record show damaged disks, wrong clocks, erasure from disk or overload. By reading, it found that larger pieces had left a test of the pacer blind to its least rate. The test now has the line that it proposed.
