# `restore` ignored `--log-format`, and `verify-backup` passed a longer `contents`

An outside tester (a model) found it in 0.3.0.

**How it showed.** `restore --log-format 3` succeeded, and wrote a cluster in the backup's format. A backup with a byte added to `contents` was called intact.

**Cause.** `restore` shares its flags with `init`, and never read that one. The checksum of `contents` ends before the zeros that fill its last block.

**Fix.** `restore` refuses a format that is not the backup's, since a state cannot go back. `contents` must end with those zeros and nothing else.

**Test.** `scenarios.backup_tools.a_restore_refuses_another_format` and `bytes_after_the_contents_are_damage`.
