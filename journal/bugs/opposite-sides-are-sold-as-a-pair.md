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

## Other digits

[A later check](../independent-check-15.md) found that the fix read only 0 to 9. A row in full-width or Arabic-Indic digits stayed one run, across its sides and its missing seats.

**Fix.** The import cuts a copy of the row in which ICU's `u_charDigitValue` has made every decimal digit ASCII, and then puts the written labels back. So no rule of adjacency knows of scripts.

| Rejected | Why |
|---|---|
| Teaching `number_in` the digits | It also expands ranges and refuses cells that look like several seats. A file that 0.2.0 took could then be refused, or get other labels |
| `folded`, which is NFKC | It leaves Arabic-Indic digits alone, and makes 22 of 2² |
| `compare::likeness` | It lists only five scripts, and drops the marks that show a label's form |

**The older reading** is the search for gaps alone, on the labels as written. The import used to give it only for a file with a change of side, which is no longer enough.
A missing seat now cuts １ ２ ４ ５, and ３ 1 2 4 loses a cut that 0.2.0 made. So `compat/manifest` always makes that reading, and gives it if the runs differ.
Such a file waits for the switch, like one with two sides.

| Tried beside the real 620845a | Result |
|---|---|
| 20,000 random rows, in many scripts and mixed | The same 47,789 runs as in ASCII, with the labels as written |
| 200 creations and 200 additions of such rows by 620845a, retried through this release: on its three replicas, on upgraded ones, and after the switch under load with the leader killed | All 1,200 retries got the first answer. Each event then took its whole file again, and one with more seats |
| A dry run of 250,000 single seats, alternately | 0.62, 0.44 and 0.49 s for 620845a, and 0.68, 0.47 and 0.50 s now |

**Left.** Numerals that are no decimal digits, such as 三 or ③, and letters beyond A to Z, are still not counted. Nor are digits that are newer than the host's ICU.

**Tests.** `Meaning.DigitsOfEveryScriptCutARowAlike` replaces the expected failure. `Meaning.TheOlderReadingHasTheRunsOfRelease020` holds runs that 620845a printed.
`its_imports_in_other_digits_get_their_first_answers_and_take_more_seats`, in `scenarios.previous_release`, runs both programs.
Its first draft wrongly expected the first position from a repeat of `event create`, which takes no key.
