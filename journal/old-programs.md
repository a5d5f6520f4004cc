# What is kept for releases before 0.4.0

**The problem.** A release runs only beside the one before it, but the data of every release must open. Four mechanisms still named 0.2.0 or 0.3.0.
For each we asked whether a program of 0.4.0 or a stored byte depends on it.

| Mechanism | What it did | Verdict |
|---|---|---|
| The sequence leap | A client skipped up to 2^24 sequence numbers until an answer showed format 4, because answers of 0.2.0 did not name their body | **Deleted.** Replicas of 0.4.0 name the body in every format. Every new client leapt until its first answer, so gaps among its first bodies now show a loss too |
| The delayed `Locate` | A replica held its answer back for 100 ms, because a client of 0.3.0 repeated a call that was put off as soon as it had that answer | **Deleted,** with the courier's queue of paused errands and two constants. The router of 0.4.0 pauses by itself: `scenarios.previous_hosts.its_client_pauses...` passes unchanged with the real 0.4.0 |
| Origins, with `previous_reading` and `is_read_otherwise` | They let the retry of an import find its first try, whichever release read the file | **Kept.** Programs of 0.4.0 send them, and entries of format 5 derive a request's stored identity from them. A key that 0.3.0 used is stored data too, and only the older reading finds its answer |
| Asking whether a group takes origins | A client leaves the origin out in formats 3 and 4 | **Kept.** 0.4.0 runs those formats, and a restored backup has them. Its gateways store a refusal under some keys there, and a retry through this release must repeat those bytes |
| Bans | After a write-off in format 3, the other groups refuse that group's events | **Kept.** They are in stored states and logged entries, a backup checks them, and `upgrade finish` from format 3 still needs them for a group that never started |

The leap of the seal's counter (`compat/net/unsalted.h`) is another thing. It keeps nonces apart in format 3, which has no salt, so it stays as long as that format runs.
