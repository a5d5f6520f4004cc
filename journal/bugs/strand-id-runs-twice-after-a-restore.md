# A request ran twice across a restore and a second switch

An outside tester (a model) found this by reading. No release had it.

**Problem.** A caller keeps an ID that lies on a [strand](../copies-of-a-process.md). A backup from before the switch is restored, and the caller retries there.
After the restored cluster's own switch it retries again, and the request runs a second time.

**Cause.** Format 3 files the result under the ID's whole client. Format 4 looked only under the strand.

| Option | Verdict |
|---|---|
| The library holds such an ID back from a group of format 3 | No. A program of 0.2.0 can retry it too |
| `restore` switches at once | No. 0.2.0 can restore that backup, and a spare may have been restored long before |
| Ask the caller filter for the whole client at each new ID | No. One request in 800 would have the apply thread read the store |
| Each event knows its clients that were filed whole, and goes on filing them so | **Chosen.** A write pays for a null pointer and a comparison |

Nothing new is stored, since replicas of 0.2.0 would not store it. The stored clients' names tell: a strand has no draw. So a start now reads those names,
and a move notes them as they pass. Only the chosen option was built.
`service_speed 3000000 50 80` applied a request in 0.64 to 0.67 µs before, and 0.66 to 0.73 after, in three runs each on a busy machine. The start was not timed.

**Tests.** The two `ResultsTest.AnIdOnAStrandThatThePreviousFormatTook...` failed before. They cover eviction, a restart and a move.
