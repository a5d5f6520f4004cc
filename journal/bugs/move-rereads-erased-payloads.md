# A move read all erased payloads again for every piece

An outside tester (a model) found it in 0.3.0. Its script was `stress-1`.

**How it showed.** An event with 0.8 GB of erased payloads had not moved after 60 s, and its source had read 345 GB.

**Cause.** Each piece starts a scan. A scan looked for the first live payload before it visited any key, even one that sorts earlier, and read every erased run on the way.

**Fix.** A scan first visits the keys before the payloads' table, and reads a run only from its first live value. Rejected: keeping one scan open for a round, which would mend only moves.

**Test.** `VolumesTest.AScanReadsNoVolumeForEarlierTablesOrErasedValues`.
