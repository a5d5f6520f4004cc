# A new leader whose file lacked the target left events frozen

`backup2-6-new-leader-without-the-target-leaves-events-frozen`. An outside tester (a model) found it on real processes.

**How it showed.** A leader crashed at a freeze, while a new cluster file had reached only that replica. The events sold nowhere until its successor got the file.

**Cause.** The mover knew only its own file, though the `Claim` had stored the target's addresses.

**Fix.** It falls back on the stored addresses. If the target is silent or retired it asks every other group with a new step, `Inquire`, since any that knows of a later start
proves the arrival. So a stuck copy, with payloads that erasure misses, goes even while its target is down, and a file from before a retirement is enough.
Group 0 now refuses in another group's name only if it has that group's whole bequest. Before, a file that wrongly said `retired` made it thaw the copy.

**Tests.** `MoveScripts.AGroupWhoseFileLacksTheTargetSettlesAFrozenEvent`, and the three that follow it.
