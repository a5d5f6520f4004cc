# `touch` on an older segment stopped its replica

An outside tester (a model) found it while trying the fixes for 0.4.0. A job that touches every file would have stopped a whole group. Nothing was lost.

**Cause.** The replica took a new time on a segment for another program's write.

**Fix.** If only the time has changed, it syncs and reads that segment, and goes on if its frames are intact, chained, and end with the one that it wrote last. To ignore the time would miss a copy over the file.

**Cost.** The log's writes wait for that read, of up to 64 MiB for each segment that was touched.

**A deleted `log-end`,** which the same tester noticed, still stops nothing, and should not. No start relies on it, and the next one makes it anew.
Until then, `vouch` cannot see a second copy of this directory that broke off over a first. That also takes a copy into a folder that is not empty, against the runbook.

**Tests.** In `scenarios.replaced_files`: `touching_the_segments_stops_no_replica` and `a_write_into_an_older_segment_stops_its_replica`.
