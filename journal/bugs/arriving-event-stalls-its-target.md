# A large event that arrived stalled its target for a second

An outside tester (a model) found it in 0.3.0. Its script was `stress-6`.

**How it showed.** While an event with a million orders arrived, the target's own event answered nothing for up to 1.35 s.

**Cause.** The target loads the image on another thread, and the source paused for a guess at that time. The guess was short, so the target's apply thread waited for the rest.

**Fix.** The target answers the last piece of an image over 256 KiB only once it has loaded it, and the source waits for that. The answer's content is the same, so no format changes. Rejected: a longer guess. Only the replier's load is awaited, so a slower replica still waits for the difference. The source still saves the image on its apply thread.

**Test.** `MoveScripts.ALargeEventsSourceWaitsUntilTheTargetHasLoadedIt`.
