# A proof under another name proved an old disk

**How it showed.** An outside tester (a model) upgraded and went back on a machine whose vmclock generation was 1. A rollback then lost a sale, and `vacate` and `vouch` had no effect (script `upgrade-1`).

**Cause.** 0.3.0 put the generation in the proof's name, and never touched the file that 0.2.0 reads. The same goes for a start that cannot read the device.

**Fix.** The plain name is a hard link to the generation's file. A start that finds two different records deletes both, and `vacate` deletes all.
Putting the generation inside the file was rejected, since earlier releases could not read it. The cost is that one start on such a machine counts as a reboot.

**Test.** `scenarios.left_behind.a_machine_has_one_proof_whatever_its_generation`.
