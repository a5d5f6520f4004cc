# `vouch` called a whole copy of a growing segment cut short

`record9-3-vouch-overwrites-the-filler-and-calls-the-log-cut-short`. An outside tester (a model) found it on real processes.

**How it showed.** After `log_bytes` was raised and all five were killed, `vouch` refused up to 8 copies of 20.

**Cause.** A growing file ends with a block of filler, [so that it can be told from a cut one](far8-2-vouch-refuses-intact-logs-after-log-bytes-was-raised.md).
The frame that a mark carries was put back without it. And a kill could come between a frame's write and the filler's.

**Fix.** One function writes every frame, with its filler in the same write. A power cut that tears that write between the two is still refused.

**Tests.** `storage.Vouch.TakesAGrowingFileThatTheMarkHasMadeWhole`.
