# Inherited archives stalled group 0

A reviewer (a model) found it by reading.

**How it showed.** A retiring group's bequest lists up to 1,024 archived events in one entry. For each, group 0 went through every free-form key since its last checkpoint.

**Fix.** The first pass notes which events have keys, and the others are skipped until a key is added. A keyed write pays one store of a flag.

**Tests.** `Heir.ABequestOfArchivesDoesNotGoThroughTheKeysForEach`.
