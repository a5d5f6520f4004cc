# Where the features of 0.5.0 meet the fixes of 0.4.0

An outside tester (a model), who wrote none of the code, worked on real processes of build 2e8c82ec, beside the real 0.4.0. This entry says what that build did; later commits may have mended it.

## Finds

| | What happened | Likely cause |
|---|---|---|
| 1 | **A sold seat could be held again.** During a move of group 0's replicas, an event went to group 1, went on to group 2 and sold there. Group 1 retired. `vouch --accept-loss` then took the originals | It skips retired groups, and looks only at arrivals that came straight from its own group |
| 2 | An event came to the copies, and the move was called off. The event was then in no group and could not be archived, and **every backup failed** | `vouch` looks only at events that left |
| 3 | A zero character in a package's reference crashed `examples/warehouse.py`. The record is never acknowledged, so the feed sticks | It cleans `reference`, but not `package_reference` |
| 4 | The retry of a refused package got `event_archived`, once its date was archived and a gateway lacked the labels | A series keeps them only if it has granted a package |
| 5 | The TypeScript client refunded a whole order when `seats` was a function | Its guard runs before `JSON.stringify` drops the field |
| 6 | An import sold a seat whose column `Block` said `yes`. It paired two seats that were marked in different columns about aisles | Some headings pass whatever their cells say. The hint compares cells without their headings |
| 7 | With only group 0 switched, a series for another group was not done, but had been given its ID | The catalogue reserves before the group refuses |

### What was mended

Each has a test that failed first.

- **3.** The example cleans every string in an order. `warehouse_test` buys its package with such a reference.
- **4.** A series keeps the labels of every archived date, since refusals are stored too. That costs one manifest for each, until the series is archived.
- **5.** The guard judges the text that is sent, which also covers `toJSON` and `__proto__`. A function or symbol is refused in any field, at any depth. Python's encoder already refused what it cannot write, and now has the test too.
- **7.** The outcome is `unknown`, and the detail says that the name is reserved. The same key finishes the creation after the switch.

## What held

Seven runs of random calls through a gateway made about 44,000 keyed writes, alone and in batches, with random and counted keys. They had packages, changes, refunds into channels, cancellations, erasures, amendments and archivings.
Between the calls came over 150 faults and procedures: restarts, killed leaders, wiped disks, moves, retirements and restores. Three runs began on 0.4.0, swapped releases, and switched halfway. Groups had one or three replicas.

After each fault, the feed equalled the exports and had no gap, no seat was in two orders, and packages' sums equalled their dates'. Sampled retries got the same bytes, except where a gateway of 0.4.0 lacked the operation.
In the runs that checked it, a map that followed the changes equalled a fresh one. No replica crashed or diverged. An eighth run ended early, because the tester's script gave a replica a port that was in use.

These held too, each tried once:

- An encrypted following backup through a key rotation, a move and a retirement. Four restores with `--at` had the right orders, and up to 14,400 random keys kept their answers.
- Erased and archived payloads of packages, changes and dates left the replicas and the following backup.
- All nine scopes on every operation, alone and in batches. A keyed retry with a narrowed token was `unknown`.
- Empty, blank and odd bodies refunded nothing, over HTTP/1.1, HTTP/2 and in batches.
- Counted keys with extreme numbers, across a restart and moves.
- Half-created dates across a retirement and a restore, reused names, and a package of 128 dates.
- `seen` after each kind of change, limits in exchanges, and the escaping of packages' references in exports.
- With only group 0 switched, moves between formats were undone, and archiving did not bypass a consumer.
- `vouch` refused when an event had left through groups that still run.

Not tried: heavy load, lost packets, wrong clocks, TLS, zones, the library's own interface, and the web clients' failover. The Python client was only read.
