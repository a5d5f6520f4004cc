# A move after a restore leapt an event's numbers a day ahead

An outside tester (a model) found it in 0.3.0. Its script was `clock-10`.

**How it showed.** An event moved to a restored group whose clocks were 0.7 s behind, and sold there. The next restore of that backup gave lower order numbers, and called the lost cursor `invalid`.

**Cause.** The target stayed a spare. Its first write leapt the event again, by a clock that had not passed the source's leap, which looks like a wrong clock.

**Fix.** From format 5 an arrival ends the target's time as a spare, before the event is there. Only a group that has had a write sends events, so the cluster is in use. Skipping events that have only just leapt would be one more guess, and would leave the arrived event's holds standing still.

**Test.** `scenarios.backup_tools.an_event_that_moves_to_a_spare_leaps_only_once`, and `service.Standby.BeginsToSellWhenAnEventArrives`.
