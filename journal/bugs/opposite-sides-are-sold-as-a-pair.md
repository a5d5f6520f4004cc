# Seats on opposite sides were sold as a pair

An outside tester (a model) found it at 620845a, in a real opera house's list, which had nine false pairs.

**How it showed.** In a row listed 1 3 2 4, a couple got 3 and 2. In 2 4 6 7 9, the only pair was 6 and 7.

**Cause.** The import took any row with one step of 1 and steps of both signs for two sides that meet. A row without both signs was a count in ones, with seats missing.

**Fix.** A row is first cut wherever it changes sides, and the old search for gaps runs on the parts. Sides meet only where the numbers fall to 1 and rise again.
The whole row is read for this, because a tier may hold only the 6 and the 7. The cost is that 1 3 5 6 4 2 loses its middle pair unless the file has a `run` column.
Asking only that the steps of 2 change their sign was rejected: it joins 9 7 5 6 8, whose centre is missing.

**What the fix nearly broke.** Runs are part of a manifest's digest. The retry of a creation by 620845a would have got `id_reused`, or `name_taken`, and "not done".
So the import also gives the file's reading without the cuts, and a creation or an addition tries that after such a refusal. An event that exists keeps its false pairs.

**Tests.** `Meaning.OddAndEvenSidesMeetOnlyWhereTheNumbersStart` and `test_a_file_still_matches_the_event_that_joined_its_sides`.
