# The end block put one more sync in a row

A fault test found it in the fixes for 0.4.0.

**How it showed.** `faults.Clients.TwiceTheCapacityWithImpatientRetries` once had a second without an answer. With syncs of 200 ms, its longest silence was 600 to 1,010 ms in 40 runs, against 400 to 620 in 0.3.0.

**Cause.** At each new segment, the erasure of the previous one's end block was synced after the frames and before the mark.

**Fix.** The erasure is written but not synced, which gave 400 to 610 ms in 24 runs. It is a direct write, so the log's next sync flushes the disk's cache for it too, and a start erases it again.
A power cut before that sync can leave the old end block. `vouch` is then misled only by a copy that lacks both the newest segment and the mark.
Syncing it beside the mark was tried first. That still held up the next frames, and gave 600 to 1,200 ms.

**Test.** That test, unchanged.
