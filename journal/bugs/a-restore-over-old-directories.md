# A restore that was copied over old directories gave out an order number again

An outside tester (a model) found it. Its script is `hosts-11`.

**How it showed.** The group ran the old cluster's last checkpoint, whose folder had a higher number than the backup's.

**Cause.** Nothing checked that an unused identity had only its own files beside it.

**Fix.** A start and `vouch` refuse an unused identity beside a log, another's spare identity or a second state, before they open anything. Recording the checkpoint's hash in the identity was rejected, since opening the state to compare it already deletes files.

**Test.** `scenarios.wrong_directory.a_restore_over_an_old_directory_is_refused`.
