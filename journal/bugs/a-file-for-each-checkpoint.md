# A slow sale left one more file every 10 s

An outside tester (a model) found it. Its script is `guards-1`.

**How it showed.** 4,000 slow sales left 4,033 files, and a backup of 13 MB took 33 s.

**Cause.** Each checkpoint made a blob file, and only garbage caused a rewrite.

**Fix.** A rewrite is also due at 256 blob files, and one more for each 4 MiB of state. So at a checkpoint every 10 s it costs the disk under 0.4 MiB a second. Keeping payloads in tables would have every compaction copy them.

**Test.** `Space.ASlowSaleDoesNotLeaveAFileForEachCheckpoint`.
