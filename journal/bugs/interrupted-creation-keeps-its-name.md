# A creation that was cut short kept its name for good

An outside tester (a model) found it, with the script `sale-18`, and another with `clock-5`.

**How it showed.** After Ctrl-C or an outage between a creation's two steps, the list showed a live event. Archiving it gave `unknown_event`, and a corrected creation gave `name_taken`.

**Cause.** An archiving retires the catalogue's entry only after the group has archived the event, and the group had none.

**Fix.** On `unknown_event` the client looks the ID up in the catalogue. If it is listed, the client sends `Archive` again with `listed`, which archives the ID whether or not it has seats. A late `CreateEvent` then finds it archived.
The field needs format 5. Retiring only the entry was rejected, because a late `CreateEvent` would put an unlisted event on sale. So was archiving any unknown ID, because a typing error could spoil one that is yet to be given out.

**Test.** `scenarios.creations.a_creation_that_was_cut_short_is_undone_by_archiving`, and the simulator's `--seasons`.
