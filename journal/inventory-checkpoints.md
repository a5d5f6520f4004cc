# Saving the inventory

## The problem

A checkpoint comes every second or two and may hold the apply thread for about a millisecond. By then
hundreds of thousands of holds have begun or ended, and each key written costs the checkpoint's
thread over a microsecond.

## Options

Only the last was built. The first two were ruled out by arithmetic, not by measurement.

| Option | Why not |
|---|---|
| A key for each hold and order | Hundreds of thousands of keys a checkpoint, most of them soon deleted |
| An image of each changed event at each checkpoint | Every live hold is visited inside the pause |
| A journal of decided changes, plus an image when the journal outgrows the state | Chosen. The change feed needs the same records anyway, and the sale and the replay share one `apply` |

The image is due after six records for each item in it, which trades the apply thread's time against
the replay after a restart. Six is a first choice, and no other value was measured.

## Measured

`build/bin/inventory_benchmark`, CPU time, on a busy 32-core EPYC VM. A restart follows 7.5 million
requests, and includes the stored results' share.

| Events | Median pause for a checkpoint | Restart |
|---|---|---|
| 1 | 0.008 ms | 0.1 s |
| 80 | 0.045 ms | 1.3 s |
| 600 | 0.27 ms | 4.9 s |
| 10,000 | 4.0 ms | 7.2 s |

With 10,000 busy events the pause misses its aim, since each has a page to copy. Replay does not look
ahead, and loads one event at a time.
