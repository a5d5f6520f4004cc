# Set-aside files that could not be read stopped a healthy replica

A developer (a model) noted it.

**How it showed.** The replica exited each time that it became ready, with only the file system's words.

**Cause.** It reads those files in the background, to see whether they can go, and any error there is fatal. They are the likeliest to lie on bad blocks.

**Fix.** It keeps that folder, logs the error and what the folder may hold, and goes on.

**Test.** `scenarios.disks.set_aside_files_that_cannot_be_read_stay_and_stop_nothing`.
