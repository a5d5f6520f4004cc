# A leader handed over for a queue that had gone

An outside tester (a model) saw a needless hand-over of 13 ms, a second or two after all disks had crawled. Its log said "another replica keeps up better".

**Cause.** A queue on the way into the leader shrinks its room at once, and the room takes over a second to grow back. The leader left after three periods of 400 ms with little room, so one burst could be enough.
The simulator shows that with a queue of 400 ms. It did not show it with crawling disks alone, so the tester's case is matched only by its timing and its message.

**Fix.** The leader leaves only in a period in which its room has shrunk.

**Rejected.** Asking that of all three periods was tried. A leader behind a narrow link then stayed, since its queue comes and goes as it is given fewer payloads to keep.

**Limit.** The script below still hands over on 1 seed of 16, which is not traced.

**Test.** `LightLoad.CausesNoHandOverForAQueueThatHasGone`.
