# `vouch` refused intact logs after `log_bytes` was raised

`far8-2-vouch-refuses-intact-logs-after-log-bytes-was-raised`. An outside tester (a model) found it on real processes.

**How it showed.** Once the log had outgrown a file of the old size, `vouch` said that the file was cut short. And if the setting was raised while the replica
was stopped, it said that files were missing.

**Cause.** A growing file ended with its last frame, as a copy does that was cut between two frames. A log that is over its budget has such files too. The
number of files to expect comes from the setting.

**Fix.** A growing file gets one block of filler after each frame, as a file that was laid out has. That costs a copy of each frame, only in such
files. Nothing on the disk says how many files there were, so the second case is still refused. Its message now names the setting, and `vouch` passes with the
earlier value.

**Tests.** `storage.Vouch.TellsAGrowingFileFromOneThatWasCutShort`.
