# A date's refusals were lost (never released)

A reviewer (a model) found it when series, which were written against 0.3.0, met the fixes of 0.4.0.

**How it showed.** A hold that was refused because its date did not exist yet succeeded at its retry, after a restart. Simulated backups lost such answers in many seeds.

**Cause.** Since 0.4.0 the refusals of an event that does not exist leave memory, and are loaded again when its tenant is made. A date has no tenant of its own, so nothing loaded them.

**Fix.** A date loads them when it is first looked up, and a move or a drop brings back all such dates first. An heir files them under the date.

The same meeting had four more faults, each with a test in `tests/tickets/inventory/series_test.cpp` or `service/doubt_test.cpp`:

- Archiving a date whose creation was cut short crashed every replica.
- A key that had reserved a date passed as a retry for another series.
- A package was granted or refused while the clocks left in doubt whether its sale was open.
- A move's target did not await the load of a large date.
