# An exchange that took effect was called not done

Found by an outside tester (a model). No release had it.

**How it showed.** An order on one date is exchanged for a hold on another, which is then archived. The caller retries under the same key, through a gateway that has not cached that date.
It got `event_archived`, beside the ID of an event that was live and had the stored answer. If a new date had taken the name, it got `name_reused` with `not_done`, although the exchange had been made.

**Cause.** Reading a body fetched the labels of every event that it named, even where the ID would do. And the gateway called every fault in a body `not_done`, though a reused name proves nothing.

**Fix.** `hold_event` and `replaces` need only the ID. A reused name in a body is `unknown`, as it is in a path. A failed look-up says which event it was for.

**Packages.** A package's request and answer do need each date's labels, so its retry stayed `unknown`. A series that has held a package now keeps each archived date's last manifest, which names no buyer, as one row of its own.
So moves and backups carry it, and it goes with the series. In the series' image it would have been written again and again. Gateways read it outside their cache, where it would pass for a live event.

**Tests.** In `gateway.series_test`: `an_exchange_can_be_retried_after`, `a_retry_is_not_called_not_done`, `a_refusal_names_the_date` and `a_package_can_be_retried_after` failed before. `ArrivesWholeThoughItsDatesChange` moves the row.
