# The record of where a log ends

**Problem.** `vouch` judged a copy without its mark by the count and sizes of its files, and by remains of later frames. Each patch of those guesses left another bad copy that passed, and a seat then sold twice.

| Where to record the end | Verdict |
|---|---|
| `vacate` writes it | No. The copy may be made first, and the old host may be gone |
| The replica writes it when it stops | No. A killed replica would always need `--accept-loss`, and operators would learn to add it |
| A file in the data directory, rewritten at each sync but not synced | No. After a power cut it is seconds old, and nothing says so |
| The same, synced | No. That is a third sync for every sale |
| **A block behind each frame, in the same write** | Chosen. It is exactly as durable as the frame, and whatever loses the last frames loses it too |

The block has the last frame's checksum, so a stale one in a recycled file never fits. The next frame overwrites it.

At a new segment, the old segment's block must go, or a copy without the new file would pass. Erasing it first would leave no block at all after a kill. So the writer syncs the new frame, then erases and syncs the old block, and only then reports. A start finishes that step.

**Cost.** Each write of the log is 4 KiB longer, and each segment takes one more sync. After a power cut that tore the last write, `vouch` asks for `--accept-loss` unless the replica has started since.

**Earlier releases.** They stop reading at the block, and overwrite it, so a replica can go back. They write none. For a directory that has not pledged format 5, a mark that ends exactly where the log does serves instead.

**What it cannot show.** A whole copy from an earlier time has its own block. That is what the operator vouches for. A second copy over a first, broken off before it reached any newer frame, is such a copy, [unless it brought `log-end` along](bugs/vouch-takes-a-broken-off-second-copy.md).

`storage.Vouch.*` has the cuts, budgets and power cuts. The search for remains of later frames stays, since it can only add refusals.

## Details that the manual leaves out

As they stood at 66795804.

- *Format.* Each write puts an **end block** behind its frame, with that frame's checksum, and the next frame overwrites it. When a segment
  begins, the end block in the one before is erased and synced before anything more is reported. So a copy that has lost its last frames has
  no end block, and `dump-log` says so. A write that a power cut tore looks the same, until a start with its mark has mended it. Logs before
  format 5 may have no end block.
