# Archiving empty events shed another event's holds

An outside tester (a model) found it in 0.3.0. Its script was `stress-3`.

**How it showed.** Archiving 3,000 empty events took 8 s beside 60,000 keyed holds a second, of which up to 185,000 were shed.

**Cause.** All events share one table of the keys since the last checkpoint. Each archiving, and each start of a move, walked all of it on the apply thread.

**Fix.** A period also lists each event's first 16,384 keys, and walks the table only for an event with more. Rejected: a table for each event, which could not be sized ahead; and a mere set of the events that have keys, which one key each would defeat. A keyed write costs one more look-up in a small table, and up to 16 bytes until the checkpoint.

**Test.** `PeriodTest.*`.
