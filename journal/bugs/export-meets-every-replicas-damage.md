# With every state damaged, an export with payloads gives nothing

An outside tester (a model) found it, by following the manual. Its script was `damage-3`.

**How it showed.** Each replica had another payload damaged. `event export --json` printed no order, and the group sold almost nothing while it ran.

**Cause.** One replica reads a whole page of payloads, so each met its damage in turn. A read that meets damage leaves the replica [without a state](every-state-is-damaged.md) for some seconds.

**Fix.** A page ends before a payload that is damaged on its replica. If that is its first, the replica refuses the read as if its disk were busy, and the client asks the next. So it works for the gateway and for clients of 0.3.0 too.
The replica keeps its state, and reports the damage as its background pass would. It rejoins once a sound peer can spare it.

| Rejected | Why |
|---|---|
| The command asks for smaller pages after a timeout | Each try would still cost replicas their states, and stop the sale |
| Only end the page early | Three replicas could still lose their states within one timeout |
| No read ever costs a replica its state | A single order's read is shed at its third refusal, where it now waits for another replica |

A payload that is damaged on every replica made the export fail as `overloaded`. Now the refusal says that it is for damage, and the front ends report `payload_damaged`. It stays a shed read, with HTTP's 429, since three tries may all miss a sound replica and callers should try again. A backup still fails, since it [copies one replica's files](every-state-is-damaged.md).

`dump-log --orders` runs the same read, and at first could not decode the refusal (an outside tester, a model, with the script `estate-2-dump-log-orders-blames-a-variant-for-a-damaged-payload`). It now names the damage again. The command first checks 64 MiB, so `scenarios.stored_orders` damages its copy after that check.

**Tests.** `scenarios.damaged_footholds.an_export_has_every_payload_if_each_replica_has_another_damaged`, `damage_that_an_export_meets_is_mended` and `an_export_names_a_payload_that_is_damaged_on_every_replica`.
