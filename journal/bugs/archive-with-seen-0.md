# A forced archive took `seen` 0 for none

A tester (a model) found it.

**How it showed.** An export with no orders printed `seen: 0`. After a purchase, `archive --force --seen 0` deleted that order, which no export had.

**Cause.** 0 meant both "the export was empty" and "no export was made".

**Fix.** `seen` is absent unless it is given, and from format 3 one that is given is always checked.

**Cost.** A caller that sent 0 with `force` to skip the check must leave it out.

**Test.** `Guards.AnExportWithoutOrdersDoesNotCoverALaterOne`.
