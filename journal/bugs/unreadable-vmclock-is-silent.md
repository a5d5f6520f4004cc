# An unreadable `/dev/vmclock0` was ignored

An outside tester (a model) found it. Its script is `hosts-14`.

**How it showed.** A replica ran as a user who could not read the device. It missed a restore with memory, and stayed ready.

**Cause.** Every failure to open or map the device was taken to mean that there is none.

**Fix.** `serve` refuses to start, and names the device. Our first fix only warned, which left the operator relying on a guard that was off. A group of one is exempt, and `cluster up` passes `--without-vmclock`, since neither has a peer that a restore would spare.
The cost is that an operator who does not use the package must open the device or add that flag. That holds even on a kernel whose device has no counter, since the replica cannot tell.

**Test.** `scenarios.left_behind.a_vmclock_that_cannot_be_read_is_refused`.
