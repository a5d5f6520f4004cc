# The retry of a refused import in yen created the event

`sale4-6-refused-yen-import-is-created-by-its-retry`

**Found by.** An outside tester (a model), in this release's own fixes.

**How it showed.** Once the name was free, it gave 201, with assumed decimals.

**Cause.** The second reservation, which is to match an entry of format 1, is a real write.

**Fix.** It is sent only after a look has found a live event of that name and that manifest. If it is refused too, the first refusal is the answer.

**Test.** `scenarios.answers.a_refused_creation_stays_refused_in_any_currency`.
