# `vouch` refused intact logs after `log_bytes` was lowered

`record7-3-vouch-refuses-intact-logs-after-log-bytes-was-lowered`. An outside tester (a model) found it on real processes.

**How it showed.** After a smaller `log_bytes`, a restart and one trim, `vouch` said that each log had only 15 of its 16 files, and asked for `--accept-loss`.

**Cause.** A trim deleted the files of the old size, and only the next start made up their number. `vouch` counts them, since a copy that lacks one may lack the
newest.

**Fix.** The trim replaces each such file at once. That holds up the log's writes for as long as it takes to write them, once. Laying out the new files at the
start, beside the old ones, would cost no wait, but the surplus would then hide a missing file from `vouch`.

**Tests.** `storage.Vouch.CountsTheFilesOfALogWhoseBudgetWasLowered`.
