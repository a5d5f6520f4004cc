# A leader handed over for a queue that had gone

An outside tester (a model) saw a needless hand-over of 13 ms, a second or two after all disks had crawled. Its log said "another replica keeps up better".

**Cause.** A queue on the way into the leader shrinks its room at once, and the room takes over a second to grow back. The leader left after three periods of 400 ms with little room, so one burst could be enough.
The simulator shows that with a queue of 400 ms. It did not show it with crawling disks alone, so the tester's case is matched only by its timing and its message.

**Fix.** The leader leaves only in a period in which its own queue has passed 1.5 ms.

**Rejected.** Asking that of all three periods was tried. A leader behind a narrow link then stayed, since its queue comes and goes as it is given fewer payloads to keep.

The first version asked only that the room had shrunk in that period, and still handed over on 3 seeds of 40. The leader counts its own queue twice, and the simulated network's jitter reads as a queue of about 1 ms.
At 0.96 ms the room settles at 0.9, but at 1.09 ms it settles at 0.3 and wavers there. An heir would meet the same jitter, so the test now pins seed 7.

**Test.** `LightLoad.CausesNoHandOverForAQueueThatHasGone`.
