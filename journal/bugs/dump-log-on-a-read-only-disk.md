# `dump-log` failed on a read-only disk

An outside tester (a model) found it. Its script is `disk-4`.

**How it showed.** It printed nothing, and exited as for damage.

**Cause.** It opened every file for writing too.

**Fix.** It opens them for reading.

**Test.** `scenarios.vanished_files.a_log_is_dumped_from_a_read_only_disk`.
