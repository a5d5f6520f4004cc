# An event's own manifest was refused for a total

An outside tester (a model) found it while trying the fixes for 0.4.0.

**How it showed.** A spreadsheet had 20 seats in `Floor`, and `Floor,20 more` as a pool. The gateway's JSON of that event could not create another. Seats that are added until they equal a pool do the same.

**Cause.** JSON refuses a pool with a section's name and size, and had no way to say `more`.

**Fix.** A pool may have `"more": true`, and the manifest of an event has it on each such pool. A pool that is called a total is refused with it too, as in a spreadsheet.

Storing the word with the event was rejected: it would not cover a pool that an addition made equal, nor an older event. So the mark says only that the event sells those places.
If a program put such a total on sale through 0.3.0's JSON or through the library, a copy of that event has it too. 0.3.0 refused it in a spreadsheet, below its section.

**Test.** `scenarios.imports.an_events_own_manifest_loads_again`.
