# `group retire` gave up during a backup

A reviewer (a model) found it by reading.

**How it showed.** A drain or a retirement failed after 30 s if a backup was being taken, though nothing was wrong.

**Cause.** A backup has each group keep the events that leave it. The command took that for a lack of progress.

**Fix.** A group says whether a backup is under way, and the command says so and waits. A backup that dies lets go within 60 s. It costs nothing.

**Tests.** `Heir.AGroupSaysWhileABackupKeepsItsEvents`. No test waits out the command's 30 s.
