# How an addition avoids selling a seat twice

**The problem.** `add-seats` adds what a file has and the event lacks. A spreadsheet that changes `3-4` into a date, or `Süd` into `SÃ¼d`, makes old seats look new.
Outside testers (models) found this [again](bugs/clients9-5-dates-in-other-languages-sell-twice.md) and [again](bugs/groups10-2-rarer-spoilings-sell-twice.md). Each fix guessed at one more
kind of spoiling, and the guesses then [refused true venues](bugs/groups10-3-true-venues-are-refused-as-spoilt.md). Five spoilings were still known at 620845a. One, `1.1` for `1.10`, is also a good new label, so no guess can end the list.

| Option | Verdict |
|---|---|
| More guesses | Over 600 lines already, and wrong in both directions |
| Only whole venues | Ends the kind: spoiling removes the old label. But no spreadsheet can spell an event's `1.0`, and one more row should not need a file of 250,000 lines |
| Whole venues, or new places with a flag | The flag becomes a habit in scripts, and nobody reads anything |
| **Whole venues, or new places with the digest of their dry run** | Chosen. The guesses at code pages, lone accents and dates are gone |

Only the last was built. What remains is a person who confirms a wrong list, or lists both spellings. The look-alike rule stays for the commonest of those, and because logged entries depend on it.
So do the refusals that protect a new event, which has no labels to compare with: a seat that is a date was a range, and a file may have two readings.

**Details, and why.**

- A file of new places may not repeat a seat. Otherwise the operator whose whole venue was refused would add `--only-new`, and confirm the spoilt rows.
- The confirmation is 64 bits of a SHA-256 of the event's sections and pools and of the file's manifest. It guards against slips, not against the operator. It leaves out the revision, so a change of price does not void it,
  and the event's ID, since the same file does the same to an equal layout.
- The absent places are a stored result, `Unlisted`. My first plan was to word them in the gateway. But a keyed refusal must repeat byte for byte, and the event can grow between tries. Seats keep their numbers, so stored numbers always give the same labels.
- The command states its listing even for a whole venue. With the old bytes, a group that has not switched would apply the old rule, and the new front ends no longer have the guesses. A check in the front end alone would race with another addition.
  With the new field such a group answers `invalid`, as 620845a does. The cost is that a retry of an older program's addition has other bytes. So on `id_reused` the client sends the old bytes, which can add nothing under a used ID.
  The reverse has no cure: an older program that retries a newer one's addition gets `id_reused`.

**Tests.** `Corrections.ASpoiltLabelIsMissingFromTheWholeVenue`, `Corrections.AConfirmationIsForOneLayoutAndOneFile`, and `gateway.corrections_test`.
