# A mark from an earlier stay made `vouch` take a cut copy

An outside tester (a model) found it. Its script is `votes-1`.

**How it showed.** A replica moved back to a host where it had lived, without its newest segment. A seat sold twice.

**Cause.** `vouch` guessed that any original mark covers the whole log.

**Fix.** [The end block](../end-block.md) replaces that guess. The options and the cost are there.

**Test.** `scenarios.short_copies.a_mark_from_an_earlier_stay_excuses_nothing`.
