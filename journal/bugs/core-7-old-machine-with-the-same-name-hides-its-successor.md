# An old machine with the same name hid its successor

`core-7-old-machine-with-the-same-name-hides-its-successor`. An outside tester (a model) found it on real processes.

**How it showed.** A machine was replaced under its name, and ran on. A peer began 1,500 snapshots from the successor, and finished none.

**Cause.** The roster told two machines apart only by name, so the two took turns, and each turn looked like a restart.

**Fix.** Only the machine that has the name gets a replica's statuses, so only it can echo them. Another incarnation that does not echo no
longer displaces a live one that does, or that votes. A replica that restarts on an empty directory within three heartbeats is heard one
round trip later.

**Test.** `protocol.RosterTest.AnOldMachineOfTheSameNameDoesNotTakeTurnsWithItsSuccessor`.
