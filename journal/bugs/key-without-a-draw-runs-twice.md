# An ID without a draw ran twice across the switch from format 3

An outside tester (a model) found it.

**How it showed.** A caller of the library made up an ID that had a strand's mark and ended in 64 zero bits. It got one seat in format 3, and its retry got another after the switch. The library's own IDs are not affected.

**Cause.** An event knows the IDs that [format 3 filed](strand-id-runs-twice-after-a-restore.md) by their draw. One without a draw is filed in the very place of its strand, so its result was taken for a clone's.

**Fix.** From format 5, such a request is also compared with the result as format 3 would have stored it. Taking these IDs off strands altogether was rejected, since the results that format 4 has stored would no longer match.

**Test.** `Tenancy.ATargetThatRestartsAfterAnyPairKnowsEveryKindOfId` has such an ID from each format.
