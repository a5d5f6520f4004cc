# With every state damaged, an export with payloads gives nothing

An outside tester (a model) found it, by following the manual. Its script was `damage-3`.

**How it showed.** Each replica had another payload damaged. `event export --json` printed no order, and the group sold almost nothing while it ran.

**Cause.** One replica reads a whole page of payloads, so each met its damage in turn. A read that meets damage leaves the replica [without a state](every-state-is-damaged.md) for some seconds.

**Still open.** No fix in the code was tried. The manual now advises what the tester found to work: the CSV export, and then each payload by itself.
A fix would let a read fail without ending the replica's life, and have the export ask for smaller pages.

**Test.** `scenarios.damaged_footholds.an_export_has_every_payload_if_each_replica_has_another_damaged` is expected to fail.
