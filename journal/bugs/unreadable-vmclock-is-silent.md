# An unreadable `/dev/vmclock0` was ignored in silence

**How it showed.** An outside tester (a model) ran a replica as an ordinary user beside a device of mode 600. It missed a restore, and had said nothing (script `hosts-14`).

**Cause.** Every failure to open or map the device counted as its absence.

**Fix.** The replica logs the error, what it risks and the remedy. Refusing to start was rejected: the device is root's by default, and such a replica is as safe as one on a machine without it.

**Test.** `scenarios.left_behind.a_vmclock_that_cannot_be_read_is_reported`.
