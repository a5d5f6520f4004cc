# A creation after half an archiving was unknown for ever

An outside tester (a model) found it, with the script `clock-6`.

**How it showed.** An archiving ended before group 0 had freed the name. The next creation of that name got `event_archived` and "unknown", however often it was repeated under its key.

**Cause.** The catalogue took it for a repeat of the old event's creation, and stored that answer under the new key.

**Fix.** A creation first looks its name up. If the event that has it turns out to be archived, the creation finishes the archiving before it uses its key. That costs one read, or two if the name is taken.
Reserving again after `event_archived` was rejected: the client cannot tell this case from the retry of a creation whose event was archived since, which would then take effect twice.

**Test.** `scenarios.creations.a_creation_finishes_the_archiving_of_the_last_event_of_its_name`, and the simulator's `--seasons`.
