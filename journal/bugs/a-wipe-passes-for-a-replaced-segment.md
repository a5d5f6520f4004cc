# Erasing a payload under load made replicas exit

An outside tester (a model) found it while trying the fixes for 0.4.0.

**How it showed.** One `erase-payload` during a busy sale stopped two replicas of three, with "was deleted or replaced while in use".

**Cause.** The [new watch](a-replaced-file-goes-unnoticed.md) notes each finished segment's time of writing. A segment could fill before the wipe had reached its unused tail, and the wipe then changed that time.

**Fix.** The wipe checks the stamps before it writes, and renews its file's stamp afterwards. The simulator missed it because its disk has no such times.

**Test.** `storage.OnRealDisk.DoesNotTakeItsOwnWipeForAnotherProgramsWrite`.
