# A restore had two live events of one name

`backup4-3-restore-has-two-live-events-of-one-name`. An outside tester (a model) found it on real processes.

**How it showed.** Two events had a name in turn, and each was archived after its group was copied. Both came back to life.

**Cause.** Each was ruled on alone, against the names that were live in the catalogue's copy.

**Fix.** Events come back newest first, and each takes its names. It costs nothing.

**Tests.** `Settlement.ANameHasOneLiveEvent`.
