# An import that was refused was done at its retry

An outside tester (a model) found it, with the script `estate-3`.

**How it showed.** An import got `name_taken`. The name's event was archived, and the same file was imported under another key. The first key's retry then got 201, with that event. No second event was made.

**Cause.** After `name_taken`, the client looks whether an earlier release made the name's event from the same file, and then reserves again under a derived key. It did so also for an event of the very manifest that it had sent.

**First fix.** It reserved again only with an older reading. That left the case in which a program of 0.3.0 imports the file in between, since its event has just such a reading.
The same mistake worked the other way round: a repeat that had got 201 got `name_taken` and "not done" once that event was archived.

**Fix.** The verdict came from a look at the catalogue, and nothing stored it. Now the derived key always stores it. If the look finds no repeat, the client uses that key up with a reservation that is invalid.
A retry that finds the key used tries each reading under it. None of those takes effect, and the one that was sent first gives its answer.

0.3.0 uses up no key when it refuses. But from format 5 the group itself has compared 0.3.0's reading, unless the entry is of format 1 and has no digest. So the second reservation states that reading in a way that only such an entry matches.

| Rejected | Why |
|---|---|
| The catalogue records when each event got its name | It would wait for the switch, and mend only the first direction |
| The first reservation lists all readings | The same, and the second reservations that are stored must still be found |

**Cost.** One more small write when a file that earlier releases read otherwise gets `name_taken`. It acts at once. A retry that goes through 0.3.0 has that release's fault.

**Tests.** `scenarios.creations.a_refused_import_stays_refused_when_the_same_file_gets_the_name`, and in `scenarios.previous_imports`: `a_refused_import_stays_refused`, `its_own_refusal_stands` and `the_first_answer_stands`.
