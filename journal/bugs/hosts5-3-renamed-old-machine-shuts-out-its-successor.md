# An old machine that had been renamed shut its successor out

`hosts5-3-renamed-old-machine-shuts-out-its-successor`. An outside tester (a model) found it on real processes.

**How it showed.** Its new name was pointed at an empty machine while it ran on with `--listen 0.0.0.0`. The successor stayed a learner.

**Cause.** A replica had two names: the one that it listened by, which followed a rename, and the one from its start, which its peers and `status` saw.

**Fix.** It has one, and the header of its messages follows it.

**Tests.** That of hosts5-2, which has the same cause. This case needs machines with networks of their own, and the finder's script for it passes.
