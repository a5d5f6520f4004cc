# Small wrong details in answers

An outside tester (a model) noted them.

**How it showed.** `Tessera-Group` on a retried creation named the event's birthplace. And the hint to run `upgrade finish` came with any `invalid` for a new command, also after the switch.

**Cause.** The header came from the stored reservation. The hint did not look at the format of the entry that answered.

**Fix.** The header names the group that has just answered for the event. The body stays as it was stored, as a retry's must. A first try gets the hint only if its entry's format lacks the command. A retry still gets it, since a stored refusal does not say its format.

Two others stay. An error's `title` and `detail` are made by the gateway, so a new release may word them anew. And a block from before 0.2.0 shows today's prices in the feed, since its record never had a revision.

**Test.** `scenarios.creations.a_retried_creation_names_the_group_that_has_the_event`, and `PreviousRelease.HasTheFieldsThatFormat4Added`.
