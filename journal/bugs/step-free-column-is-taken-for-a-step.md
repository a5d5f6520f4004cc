# A "Step-free access" column was taken for the seats' step

An outside tester (a model) found it while trying the fixes for 0.4.0. Its script was `venues-5`.

**How it showed.** A file of runs with that column was refused. 0.3.0 took it.

**Cause.** Any heading with the word "step" was held against the runs.

**Fix.** Not if it also has a word such as "free", "access" or "height". A list of the headings that do count was rejected, because one that it lacked would sell seats that do not exist.

**Test.** `manifest.Rivals.AStepToClimbIsNoStepBetweenSeats`.
