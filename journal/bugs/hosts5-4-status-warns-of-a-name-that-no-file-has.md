# After a rename, `status` warned of the old name

`hosts5-4-status-warns-of-a-name-that-no-file-has`. An outside tester (a model) found it on real processes.

**How it showed.** It exited with 2 once the old name was deleted, until a restart.

**Cause.** A replica had two names: the one that it listened by, which followed a rename, and the one from its start, which its peers and `status` saw.

**Fix.** It has one, and the header of its messages follows it.

**Tests.** `scenarios.names.status_forgets_the_name_from_before_a_rename`.
